package squall.cli.host;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.grpc.Status;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.security.KeyPair;
import java.security.PublicKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.AdminGrpc;
import squall.api.JoinReply;
import squall.api.JoinRequest;
import squall.api.MemberQuestion;
import squall.cli.CliException;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.ServerUrl;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.platform.real.Credentials;
import squall.platform.real.PeerSettings;
import squall.platform.real.PemReader;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.config.ServerConfig;
import squall.server.host.config.SpareFolder;
import squall.server.host.security.Authority;

/** A blank machine, from its start until the cluster has admitted it and its folder is written. */
final class Spare {
  private static final int USUAL_PORT = 7400;
  private static final Duration ASK_EVERY = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final JoinOptions join;
  private final ConfigOptions options;
  private final SpareFolder folder;

  Spare(JoinOptions join, ConfigOptions options, SpareFolder folder) {
    this.join = join;
    this.options = options;
    this.folder = folder;
  }

  /** The settings of the server that this folder is, or becomes. It waits for a vacancy. */
  ServerConfig becomeServer() throws IOException, InterruptedException {
    if (folder.hasJoined()) {
      ServerConfig config = options.over(folder.settings(), folder.root());
      ServerCommand.startLog(config);
      checkStillAt(Addresses.ofUrl(config.self()));
      return config;
    }
    ConnectionSettings connection = join.connection(folder.knownUrls());
    Server self = describe();
    // Whatever could stop the start comes first, so that no vacancy is taken in vain.
    ServerConfig trial = options.over(folder.trialSettings(self), folder.root());
    ServerCommand.startLog(trial);
    try (FileChannel lock =
            FileChannel.open(
                folder.root().resolve(".lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        SquallClient client = connect(connection)) {
      if (lock.tryLock() == null) {
        throw CliException.usage("Another spare is using %s. Stop that one first.", folder.root());
      }
      checkFree(trial.listen());
      checkFree(trial.peerListen());
      awaitVacancy(client, self, trial, connection.token().secret());
    }
    return options.over(folder.settings(), folder.root());
  }

  /** Asks at the URLs of --join, which may outlive all the peers that its folder knows. */
  boolean wasSuperseded(MemberQuestion member) {
    try (SquallClient client = connect(join.connection(List.of()))) {
      JoinRequest request = JoinRequest.newBuilder().setMember(member).build();
      return client.call(AdminGrpc.getJoinMethod(), request).getSuperseded();
    } catch (IOException | RuntimeException e) {
      // A member needs no token, so none that is missing, garbled or revoked may end it.
      LoggerFactory.getLogger(Spare.class).debug("Cannot ask at the URLs of --join.", e);
      return false;
    }
  }

  private static SquallClient connect(ConnectionSettings connection) {
    return SquallClient.connect(connection, ClientOptions.defaults().withGiveUpAfter(PATIENCE));
  }

  private void awaitVacancy(SquallClient client, Server self, ServerConfig trial, String secret)
      throws IOException, InterruptedException {
    Logger log = LoggerFactory.getLogger(Spare.class);
    PeerSettings.Tls files = trial.tls();
    Optional<PublicKey> brought =
        files != null && options.given("tls_certificate").isPresent()
            ? Optional.of(PemReader.certificates(files.certificate()).getFirst().getPublicKey())
            : Optional.empty();
    KeyPair keys = Authority.newKeys();
    String repeatKey = UUID.randomUUID().toString();
    String logged = "";
    while (true) {
      long roomBytes = awaitRoom(trial.diskReserveBytes(), log);
      JoinRequest request =
          JoinRequest.newBuilder()
              .setUrl(self.url())
              .setPeerAddress(self.peerAddress())
              .setZone(self.zone())
              .setMemberKey(Credentials.hash(brought.orElse(keys.getPublic())))
              .setHasCertificate(brought.isPresent())
              .setKey(repeatKey)
              .setRoomBytes(roomBytes)
              .setPeerProtocol(ServerConfig.PEER_PROTOCOL)
              .build();
      try {
        JoinReply reply = client.call(AdminGrpc.getJoinMethod(), request);
        Server admitted = new Server(reply.getName(), self.url(), self.peerAddress(), self.zone());
        if (files != null && brought.isEmpty()) {
          folder.certify(admitted, keys, reply, secret);
        }
        folder.join(admitted, reply);
        log.info("Joined the cluster as server {}", admitted.name());
        return;
      } catch (SquallException e) {
        if (e.code() == Status.Code.FAILED_PRECONDITION) {
          // An admission whose answer was lost may since have been taken back, with its key.
          keys = Authority.newKeys();
        } else if (!e.isTemporary()) {
          throw e;
        }
        if (!e.code().name().equals(logged)) {
          logged = e.code().name();
          log.info("Waiting as a spare at {}. {}", self.url(), e.getMessage());
        }
        Thread.sleep(ASK_EVERY);
      }
    }
  }

  /** Below its reserve it would take no replica, and keep the place from a spare that could. */
  private long awaitRoom(long reserveBytes, Logger log) throws IOException, InterruptedException {
    FileStore disk = Files.getFileStore(folder.root());
    if (disk.getUsableSpace() < reserveBytes) {
      log.warn(
          "Asking for no vacancy until the disk of {} has its reserve of {} MiB free.",
          folder.root(),
          reserveBytes >> 20);
    }
    while (disk.getUsableSpace() < reserveBytes) {
      Thread.sleep(ASK_EVERY);
    }
    return disk.getUsableSpace() - reserveBytes;
  }

  private Server describe() throws IOException {
    HostAndPort address = advertised(givenAddress());
    Optional<String> peers = join.peer().or(() -> options.given("peer_listen"));
    return Addresses.server(
        "spare=" + address + (join.zone().isEmpty() ? "" : "@" + join.zone()),
        peers.isPresent() ? advertised(peers).toString() : null,
        join.servers().getFirst().tls());
  }

  private Optional<String> givenAddress() {
    return join.address().or(() -> options.given("listen"));
  }

  /** Where it listens, or if that is everywhere, the address from which it reaches the cluster. */
  private HostAndPort advertised(Optional<String> listen) throws IOException {
    Optional<HostAndPort> given = listen.map(Addresses::hostAndPort);
    return given.isPresent() && !Addresses.isWildcard(given.get())
        ? given.get()
        : HostAndPort.fromParts(
            routeTo(join.servers()), given.map(HostAndPort::getPort).orElse(USUAL_PORT));
  }

  /** Connecting a datagram socket sends nothing. */
  private static String routeTo(List<ServerUrl> servers) throws IOException {
    for (ServerUrl server : servers) {
      try (DatagramSocket socket = new DatagramSocket()) {
        socket.connect(new InetSocketAddress(InetAddress.getByName(server.host()), server.port()));
        return InetAddresses.toAddrString(socket.getLocalAddress());
      } catch (UnknownHostException _) {
        // The name of a server that is gone.
      }
    }
    throw CliException.usage("No host of %s is known. Check --join.", servers);
  }

  /** Its data may be needed, so it does not join anew by itself. */
  private void checkStillAt(HostAndPort address) throws IOException {
    if (join.address().isEmpty() && InetAddresses.isInetAddress(address.getHost())) {
      InetAddress host = InetAddresses.forString(address.getHost());
      if (!host.isLoopbackAddress() && NetworkInterface.getByInetAddress(host) == null) {
        throw CliException.usage(
            "%s is the folder of the server at %s, an address that this machine lacks. Give it that"
                + " address, or empty the folder to join anew.",
            folder.root(), address);
      }
    }
  }

  private static void checkFree(HostAndPort address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address.getHost(), address.getPort()));
    } catch (IOException e) {
      throw CliException.usage("Cannot listen on %s: %s", address, e.getMessage());
    }
  }
}
