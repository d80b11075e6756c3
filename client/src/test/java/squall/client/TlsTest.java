package squall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.server.host.security.Authority;
import squall.server.host.security.TlsFiles;

@Timeout(30)
class TlsTest {
  private record Identity(KeyPair keys, X509Certificate certificate) {}

  private final Identity ca = identity(null, KeyPurposeId.anyExtendedKeyUsage, "ca.invalid");
  private final Identity otherCa = identity(null, KeyPurposeId.anyExtendedKeyUsage, "ca.invalid");

  TlsTest() throws Exception {}

  @Test
  void pinAloneIsEnoughUnderAnyHostName() throws Exception {
    assertThat(callWithPin(server(ca, "elsewhere.invalid"))).isEqualTo("j1-0");
  }

  @Test
  void serverThatOnlyShowsThePinnedCaIsRefused() throws Exception {
    assertUntrusted(() -> callWithPin(server(otherCa, "127.0.0.1")));
  }

  @Test
  void certificateThatIsNotAServersIsRefused() throws Exception {
    assertUntrusted(() -> callWithPin(identity(ca, KeyPurposeId.id_kp_clientAuth, "127.0.0.1")));
  }

  @Test
  void caFileChecksTheHostName(@TempDir Path dir) throws Exception {
    String pem = Base64.getMimeEncoder().encodeToString(ca.certificate().getEncoded());
    Path file = dir.resolve("ca.pem");
    Files.writeString(
        file, "-----BEGIN CERTIFICATE-----\n" + pem + "\n-----END CERTIFICATE-----\n");
    assertThat(call(server(ca, "127.0.0.1"), "secret", file)).isEqualTo("j1-0");
    assertUntrusted(() -> call(server(ca, "elsewhere.invalid"), "secret", file));
  }

  @Test
  void aClustersOwnCaFileHoldsUnderAnyHostName(@TempDir Path dir) throws Exception {
    Authority own = Authority.create("1", List.of("a.invalid"));
    String pem = Base64.getMimeEncoder().encodeToString(own.certificate().getEncoded());
    Path file = dir.resolve("ca.pem");
    Files.writeString(
        file, "-----BEGIN CERTIFICATE-----\n" + pem + "\n-----END CERTIFICATE-----\n");
    List<String> hosts = List.of("b.invalid");
    Authority.Issued added = own.permitting(hosts).issue("b", hosts);
    Authority.Issued forged = Authority.create("1", hosts).issue("b", hosts);

    try (FakeServer real = new FakeServer(new TlsFiles(added.chain(), added.key(), Instant.MAX));
        FakeServer fake = new FakeServer(new TlsFiles(forged.chain(), forged.key(), Instant.MAX))) {
      assertThat(call(real, "secret", file)).isEqualTo("j1-0");
      assertUntrusted(() -> call(fake, "secret", file));
      assertThatExceptionOfType(SquallException.class)
          .isThrownBy(new LoginCalls(List.of(real.url()), file)::begin)
          .withMessageNotContaining("trusted");
      assertThatExceptionOfType(SquallException.class)
          .isThrownBy(new LoginCalls(List.of(fake.url()), file)::begin)
          .withMessageContaining("trusted");
    }
  }

  @Test
  void pinnedTokenIsNeverSentWithoutTls() throws Exception {
    String token = pinnedToken();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ConnectionSettings.of("http://127.0.0.1:1", token))
        .withMessageContaining("https://");
  }

  @Test
  void aStrangerAtTheOnlyGivenAddressIsPassedOver() throws Exception {
    assertThat(callOnceTheAddressIsReused(server(ca, "127.0.0.1"))).isEqualTo("j1-0");
  }

  @Test
  void strangersAtEveryKnownAddressAreRefused() {
    assertUntrusted(() -> callOnceTheAddressIsReused(server(otherCa, "127.0.0.1")));
  }

  /** The spare answers only after the stranger has. */
  private String callOnceTheAddressIsReused(Identity ofSpare) throws Exception {
    CountDownLatch metStranger = new CountDownLatch(1);
    AttemptListener listener =
        (_, _, failure) -> {
          if (Failures.isUntrusted(failure)) {
            metStranger.countDown();
          }
        };
    try (FakeServer first = new FakeServer(tls(server(ca, "127.0.0.1")));
        FakeServer second = new FakeServer(tls(ofSpare));
        FakeServer stranger = new FakeServer(tls(server(otherCa, "127.0.0.1")));
        MovingAddress given = new MovingAddress();
        MovingAddress spare = new MovingAddress();
        SquallClient client =
            SquallClient.connect(
                ConnectionSettings.of(given.url().toString(), pinnedToken()),
                ClientOptions.defaults().withListener(listener))) {
      for (FakeServer server : List.of(first, second)) {
        server.advertise(given.url(), spare.url());
        server.on(JobsGrpc.getGetJobMethod(), job -> Job.newBuilder().setId(job.getId()).build());
      }
      given.moveTo(first.url());
      client.job("j1-0");
      given.moveTo(stranger.url());
      var job = client.jobAsync("j1-0");
      metStranger.await();
      spare.moveTo(second.url());
      return SquallClient.await(job).getId();
    }
  }

  private TlsFiles tls(Identity identity) {
    return new TlsFiles(
        List.of(identity.certificate(), ca.certificate()),
        identity.keys().getPrivate(),
        Instant.MAX);
  }

  private static void assertUntrusted(ThrowingCallable call) {
    assertThatExceptionOfType(SquallException.class)
        .isThrownBy(call)
        .withMessageContaining("not trusted")
        .matches(failure -> !failure.isTemporary());
  }

  private String pinnedToken() throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(ca.certificate().getEncoded());
    return "secret." + Base64.getUrlEncoder().withoutPadding().encodeToString(digest);
  }

  private String callWithPin(Identity server) throws Exception {
    return call(server, pinnedToken(), null);
  }

  private String call(Identity identity, String token, @Nullable Path caFile) throws Exception {
    try (FakeServer server = new FakeServer(tls(identity))) {
      return call(server, token, caFile);
    }
  }

  private static String call(FakeServer server, String token, @Nullable Path caFile) {
    try (SquallClient client =
        SquallClient.connect(
            ConnectionSettings.of(server.url().toString(), token).withCaFile(caFile))) {
      server.on(JobsGrpc.getGetJobMethod(), job -> Job.newBuilder().setId(job.getId()).build());
      return client.job("j1-0").getId();
    }
  }

  private static Identity server(Identity issuer, String host) throws Exception {
    return identity(issuer, KeyPurposeId.id_kp_serverAuth, host);
  }

  /** Without an issuer, a CA. Every CA has the same name, so only signatures tell them apart. */
  private static Identity identity(@Nullable Identity issuer, KeyPurposeId purpose, String host)
      throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    var builder =
        new JcaX509v3CertificateBuilder(
            new X500Name("CN=ca"),
            BigInteger.ONE,
            Date.from(Instant.now().minusSeconds(3600)),
            Date.from(Instant.now().plusSeconds(3600)),
            new X500Name(issuer == null ? "CN=ca" : "CN=server"),
            keys.getPublic());
    int kind = host.endsWith(".invalid") ? GeneralName.dNSName : GeneralName.iPAddress;
    builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null));
    builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose));
    builder.addExtension(
        Extension.subjectAlternativeName, false, new GeneralNames(new GeneralName(kind, host)));
    KeyPair signer = issuer == null ? keys : issuer.keys();
    var signed =
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate()));
    return new Identity(keys, new JcaX509CertificateConverter().getCertificate(signed));
  }
}
