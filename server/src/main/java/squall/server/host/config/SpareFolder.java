package squall.server.host.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import squall.api.FileTrees;
import squall.api.JoinReply;
import squall.api.SealedAuthority;
import squall.platform.real.FileDisk;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.host.security.Authority;

/** The folder of `server --join`: empty while its machine is a spare, and then a server's. */
public final class SpareFolder {
  /** Says that the server here is to be deleted. */
  private static final String SUPERSEDED = "superseded";

  /** The URLs that a superseded server last knew. */
  private static final String KNOWN = "known-servers";

  /** Certificates stay, since they may be the operator's. A join replaces its own. */
  private static final List<String> WRITTEN =
      List.of(ServerFolder.CONFIG, ServerFolder.DATA, SUPERSEDED);

  /** Signs of data that a join must not bury. */
  private static final Set<String> IN_USE =
      Set.of(ServerFolder.DATA, "identity", "cluster.toml", "cluster.json");

  private final ServerFolder folder;

  /** Makes the folder, and empties that of a server which was superseded. */
  public SpareFolder(Path root) throws IOException {
    folder = new ServerFolder(PrivateFiles.createFolder(root.toAbsolutePath().normalize()));
    if (Files.exists(folder.root().resolve(SUPERSEDED))) {
      for (String name : WRITTEN) {
        FileTrees.delete(folder.root().resolve(name));
        new FileDisk(folder.root()).syncNames();
      }
    }
  }

  public Path root() {
    return folder.root();
  }

  public Path config() {
    return folder.config();
  }

  public boolean hasJoined() {
    return Files.exists(folder.config());
  }

  public NamedValues settings() throws IOException {
    return NamedValues.read(folder.config());
  }

  /** Settings like those that a spare will get, by which its options can be checked beforehand. */
  public NamedValues trialSettings(Server spare) throws IOException {
    try (Stream<Path> files = Files.list(root())) {
      checkArgument(
          files.noneMatch(file -> IN_USE.contains(String.valueOf(file.getFileName()))),
          "%s holds a server or a cluster that did not come by --join. Give --data an empty"
              + " folder.",
          root());
    }
    String shared = ClusterConfig.fresh(List.of(spare), 1, 1).toToml();
    return NamedValues.parse(folder.config(), ServerFolder.settings(spare, shared).getBytes(UTF_8));
  }

  /**
   * Signs a certificate for these keys with the authority that a token carries, which is not kept.
   */
  public void certify(Server server, KeyPair keys, JoinReply reply, String secret)
      throws IOException {
    List<String> hosts = ServerFolder.hosts(server);
    Authority authority = Authority.parse(SealedAuthority.open(reply.getSealedAuthority(), secret));
    folder.writeCertificate(authority.permitting(hosts).issue(server.name(), hosts, keys));
  }

  public void join(Server server, JoinReply reply) throws IOException {
    if (Addresses.usesTls(server)) {
      folder.writeTrusted(reply.getTrusted());
    }
    folder.writeSettings(server, reply.getConfig());
  }

  /** Those that it knew when it was last a server, as --join may name only dead ones by now. */
  public List<String> knownUrls() throws IOException {
    return Files.exists(root().resolve(KNOWN))
        ? Files.readAllLines(root().resolve(KNOWN))
        : List.of();
  }

  /** The next start is that of a spare again. */
  public void supersede(List<String> knownUrls) throws IOException {
    PrivateFiles.write(root().resolve(KNOWN), String.join("\n", knownUrls));
    PrivateFiles.write(folder.root().resolve(SUPERSEDED), "");
  }
}
