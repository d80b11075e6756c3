package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;
import squall.platform.Inbox;
import squall.platform.Network;
import squall.platform.Network.Traffic;
import squall.platform.PeerGuard;
import squall.platform.PeerRefusal;

class PeerNetworkTest {
  private final String here = Loopback.freeAddress();
  private final String there = Loopback.freeAddress();
  private final List<RealPlatform> platforms = new ArrayList<>();
  private final List<String> warnings = new CopyOnWriteArrayList<>();
  private final Logger log = (Logger) LoggerFactory.getLogger(PeerNetwork.class);
  private final Path folder;

  PeerNetworkTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @BeforeEach
  void recordWarnings() {
    AppenderBase<ILoggingEvent> recorder =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            warnings.add(event.getFormattedMessage());
          }
        };
    recorder.start();
    log.addAppender(recorder);
  }

  @AfterEach
  void stop() throws IOException {
    log.detachAndStopAllAppenders();
    for (RealPlatform platform : platforms) {
      platform.close();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "other | secret | 1 | its cluster ID is other, not cluster",
        "cluster | secret | 2 | its protocol version is 2, not 1",
        "cluster | guess | 1 | it does not know this cluster's secret"
      })
  void aMismatchIsRefusedByName(String cluster, String secret, int protocol, String reason)
      throws IOException {
    Inbox inbox = Inbox.on(start(settings(there, there, null)));
    RealPlatform stranger = start(new PeerSettings(cluster, secret, protocol, here, here, null));

    sendUntil(stranger, there, () -> warned(reason));
    assertThat(inbox.messages).isEmpty();
  }

  @Test
  void tlsAdmitsOnlyPeersOfTheSameAuthority() throws Exception {
    X509Bundle authority = newAuthority();
    Inbox inbox = Inbox.on(start(settings(there, there, issue(authority, authority))));
    String elsewhere = Loopback.freeAddress();
    RealPlatform stranger = start(settings(elsewhere, elsewhere, issue(newAuthority(), authority)));
    sendUntil(stranger, there, () -> !warnings.isEmpty());

    RealPlatform member = start(settings(here, here, issue(authority, authority)));
    sendUntil(member, there, () -> !inbox.messages.isEmpty());
    assertThat(inbox.senders).containsOnly(here);
  }

  @Test
  void withTlsACallTellsThatItsCallerIsOfAnotherRelease() throws Exception {
    X509Bundle authority = newAuthority();
    RealPlatform older = start(settings(there, there, issue(authority, authority)));
    RealPlatform newer =
        start(new PeerSettings("cluster", "secret", 2, here, here, issue(authority, authority)));
    Inbox.on(newer);

    // The older one does not listen, so it answers no call.
    newer.network().send(there, Traffic.CONTROL, ByteString.copyFromUtf8("hello"));
    sendUntil(older, here, () -> newer.network().refusal(there).isPresent());

    assertThat(newer.network().refusal(there)).contains(new PeerRefusal.OtherProtocol(1, 2));
  }

  @Test
  void aCertificateThatIsNotValidByThisClockIsToldFromAStrangers() throws Exception {
    X509Bundle authority = newAuthority();
    Instant tomorrow = Instant.now().plusSeconds(86_400);
    CertificateBuilder early =
        new CertificateBuilder().notBefore(tomorrow).notAfter(tomorrow.plusSeconds(60));
    Inbox.on(start(settings(there, there, issue(early, authority, authority))));
    RealPlatform caller = start(settings(here, here, issue(authority, authority)));

    sendUntil(caller, there, () -> caller.network().refusal(there).isPresent());

    assertThat(caller.network().refusal(there))
        .containsInstanceOf(PeerRefusal.CertificateDates.class);
  }

  @Test
  void aPeerWhoseKeyIsBarredLosesItsConnectionAndIsToldWhy() throws Exception {
    X509Bundle authority = newAuthority();
    RealPlatform member = start(settings(there, there, issue(authority, authority)));
    RealPlatform leaver = start(settings(here, here, issue(authority, authority)));
    Guard ofMember = new Guard();
    Guard ofLeaver = new Guard();
    member.network().guard(ofMember);
    leaver.network().guard(ofLeaver);
    Inbox inbox = Inbox.on(member);
    sendUntil(leaver, there, () -> !inbox.messages.isEmpty());

    ofMember.barred = leaver.network().key();

    sendUntil(leaver, there, () -> ofLeaver.own == PeerGuard.Standing.REMOVED);
    assertThat(ofLeaver.toldVersion).isEqualTo(2);
    assertThat(ofMember.own).isEqualTo(PeerGuard.Standing.WELCOME);
  }

  private static final class Guard implements PeerGuard {
    volatile String barred = "";
    volatile long toldVersion;
    volatile Standing own = Standing.WELCOME;

    @Override
    public Standing judge(String address, Credential shown) {
      return shown.key().equals(barred) ? Standing.REMOVED : Standing.WELCOME;
    }

    @Override
    public long version() {
      return barred.isEmpty() ? 1 : 2;
    }

    @Override
    public void dismissed(Standing told, long version) {
      toldVersion = version;
      own = told;
    }
  }

  @Test
  void aPeerWithoutTlsIsToldApart() throws Exception {
    X509Bundle authority = newAuthority();
    Inbox inbox = Inbox.on(start(settings(there, there, null)));

    sendUntil(
        start(settings(here, here, issue(authority, authority))),
        there,
        () -> warned("only one side uses TLS"));
    assertThat(inbox.messages).isEmpty();
  }

  @Test
  void aSilentConnectionIsReplacedAndItsPeerIsNotTakenForDead() throws IOException {
    try (Relay relay = new Relay(there)) {
      Inbox inbox = Inbox.on(start(settings(relay.address(), there, null)));
      RealPlatform caller = start(settings(here, here.replace(".1:", ".2:"), null));
      Inbox ofCaller = Inbox.on(caller);
      sendUntil(caller, relay.address(), () -> !inbox.messages.isEmpty());
      assertThat(relay.firstCaller().getHostAddress()).isEqualTo("127.0.0.2");

      relay.silenceOpenConnections();
      ByteString later = ByteString.copyFromUtf8("later");
      Loopback.await(
          () -> {
            caller.network().send(relay.address(), Traffic.CONTROL, later);
            return inbox.messages.contains(later);
          });
      assertThat(ofCaller.disconnected).isEmpty();
    }
  }

  @Test
  void whatWaitsForAPeerThatDoesNotReadIsBounded() throws IOException {
    start(settings(there, there, null));
    PeerNetwork network = start(settings(here, here, null)).network();
    ByteString megabyte = ByteString.copyFrom(new byte[1 << 20]);
    for (int i = 0; i < 1_000; i++) {
      network.send(there, Traffic.BULK, megabyte);
    }

    assertThat(network.droppedMessages()).isGreaterThan(900);
  }

  @Test
  void twoServersCannotShareAFolderOrAPort() throws IOException {
    start(settings(here, here, null));

    assertThatThrownBy(() -> new RealPlatform(folder.resolve("0"), settings(there, there, null)))
        .hasMessageContaining("another server is using");
    assertThatThrownBy(() -> start(settings(here, here, null)))
        .hasMessageContaining("cannot listen for peers on " + here);
  }

  private boolean warned(String text) {
    return warnings.stream().anyMatch(warning -> warning.contains(text));
  }

  @Test
  void silentCallersMakeWayForNewerOnesAndForPeers() throws IOException {
    List<ByteString> received = new CopyOnWriteArrayList<>();
    start(settings(there, there, null))
        .network()
        .listen(
            new Network.Receiver() {
              @Override
              public void receive(String from, ByteString message) {
                received.add(message);
              }

              @Override
              public void disconnected(String address) {}
            });
    List<Socket> silent = new ArrayList<>();
    try {
      for (int i = 0; i < 3 * Strangers.LIMIT; i++) {
        silent.add(
            new Socket(InetAddress.getLoopbackAddress(), HostAndPort.fromString(there).getPort()));
      }
      sendUntil(start(settings(here, here, null)), there, () -> !received.isEmpty());

      assertThat(silent.stream().filter(PeerNetworkTest::isOpen).count())
          .isLessThanOrEqualTo(2 * Strangers.LIMIT);
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  private static boolean isOpen(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().readAllBytes();
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }

  private static void sendUntil(RealPlatform from, String to, BooleanSupplier condition) {
    Loopback.await(
        () -> {
          from.network().send(to, Traffic.CONTROL, ByteString.copyFromUtf8("hello"));
          return condition.getAsBoolean();
        });
  }

  private RealPlatform start(PeerSettings settings) throws IOException {
    platforms.add(new RealPlatform(folder.resolve(Integer.toString(platforms.size())), settings));
    return platforms.getLast();
  }

  private static PeerSettings settings(
      String address, String listen, PeerSettings.@Nullable Tls tls) {
    return new PeerSettings("cluster", "secret", 1, address, listen, tls);
  }

  private static X509Bundle newAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=ca")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  /** For server use only, as public authorities issue them. */
  private PeerSettings.Tls issue(X509Bundle issuer, X509Bundle trusted) throws Exception {
    return issue(new CertificateBuilder(), issuer, trusted);
  }

  private PeerSettings.Tls issue(CertificateBuilder draft, X509Bundle issuer, X509Bundle trusted)
      throws Exception {
    X509Bundle own =
        draft.subject("CN=server").addExtendedKeyUsageServerAuth().buildIssuedBy(issuer);
    return new PeerSettings.Tls(
        save(own.getCertificatePathPEM()),
        save(own.getPrivateKeyPEM()),
        save(trusted.getCertificatePEM()));
  }

  private Path save(String pem) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "tls", ".pem"), pem);
  }
}
