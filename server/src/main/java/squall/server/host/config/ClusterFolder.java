package squall.server.host.config;

import static com.google.common.base.Preconditions.checkArgument;
import static squall.server.host.config.ServerFolder.hosts;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.api.FileTrees;
import squall.api.Role;
import squall.api.SealedAuthority;
import squall.api.Token;
import squall.platform.real.Credentials;
import squall.platform.real.FileDisk;
import squall.platform.real.PemReader;
import squall.replication.Node;
import squall.replication.Server;
import squall.server.host.security.Authority;
import squall.server.host.security.Pem;
import squall.server.host.security.TokenTable;

/** The operator's folder: a cluster's secrets, and a folder to hand to each of its servers. */
public record ClusterFolder(Path root) {
  private static final String CLUSTER = "cluster.toml";
  private static final String CA = SealedAuthority.CERTIFICATE;
  private static final String CA_KEY = SealedAuthority.KEY;
  private static final String CA_PINNED = SealedAuthority.PINNED;

  /**
   * Each server's own certificate, for tools that cannot read the authority's limits on addresses.
   */
  private static final String SERVERS = "servers.pem";

  private static final Set<String> OWN_FILES =
      Set.of(
          CLUSTER, CA, CA_KEY, CA_PINNED, SERVERS, "admin.token", "worker.token", "cluster.json");

  public ClusterFolder {
    root = root.toAbsolutePath().normalize();
  }

  public boolean exists() {
    return Files.exists(root.resolve(CLUSTER));
  }

  /** What all servers share. */
  public Path sharedConfig() {
    return root.resolve(CLUSTER);
  }

  public Path adminToken() {
    return root.resolve("admin.token");
  }

  public Path workerToken() {
    return root.resolve("worker.token");
  }

  public Path authority() {
    return root.resolve(CA);
  }

  public Path serverConfig(String name) {
    return folderOf(name).config();
  }

  public Path data(String name) {
    return folderOf(name).data();
  }

  /** Whether certificates come from the operator, rather than from the cluster's own authority. */
  public boolean hasOutsideAuthority() {
    return Files.exists(authority()) && !Files.exists(root.resolve(CA_KEY));
  }

  public ClusterConfig config() throws IOException {
    checkArgument(exists(), "%s holds no cluster. Name the folder of 'squall cluster init'.", root);
    return ClusterConfig.read(NamedValues.read(root.resolve(CLUSTER)));
  }

  public void checkHoldsNoCluster() {
    checkArgument(!exists(), "%s holds a cluster already. Choose another folder.", root);
  }

  /**
   * Makes a cluster, once: an empty one, or one that holds what a backup does.
   *
   * @param outsideAuthority the operator's CA certificate, or null to make an authority if needed
   */
  public void found(ClusterConfig config, @Nullable Path outsideAuthority, Optional<Backup> backup)
      throws IOException {
    checkHoldsNoCluster();
    boolean authorityIsHere = isAuthority(outsideAuthority);
    checkReplacesNothing(authorityIsHere);
    config.servers().forEach(server -> checkFree(server.name()));
    String trusted =
        outsideAuthority == null ? null : Pem.write(PemReader.certificates(outsideAuthority));
    Map<String, ByteString> settings = new TreeMap<>();
    if (backup.isPresent()) {
      restore(backup.get(), config);
      settings.putAll(backup.get().settings());
    }
    PrivateFiles.createFolder(root);
    String pin = "";
    if (trusted != null && !authorityIsHere) {
      PrivateFiles.write(authority(), trusted);
    } else if (trusted == null && config.tls()) {
      pin = "." + createAuthority(config).pin();
    }
    settings.put(TokenTable.SETTING, createTokens(pin));
    for (Server server : config.servers()) {
      writeServer(config, server);
      Node.found(
          new FileDisk(data(server.name())),
          config.node(server.name()),
          settings,
          backup.isPresent());
    }
    save(config);
  }

  /**
   * Writes the folder of a server that will join with an empty disk. Returns the hash of its key,
   * or nothing if its certificate is not made here.
   */
  public String issue(ClusterConfig config, Server server) throws IOException {
    checkFree(server.name());
    PrivateFiles.createFolder(root.resolve(server.name()));
    try {
      return writeServer(config, server);
    } catch (IOException e) {
      withdraw(server);
      throw e;
    }
  }

  /** Takes back what {@link #issue} wrote. */
  public void withdraw(Server server) throws IOException {
    FileTrees.delete(root.resolve(server.name()));
  }

  public void save(ClusterConfig config) throws IOException {
    PrivateFiles.write(
        root.resolve(CLUSTER),
        "# What 'squall cluster add' gives to new servers. It holds a secret.\n\n"
            + config.toToml());
  }

  /** Saves a new lease and backlog limit in the servers' files too, and keeps all else in them. */
  public void saveLimits(ClusterConfig config) throws IOException {
    for (Server server : presentServers()) {
      Path file = serverConfig(server.name());
      String text = Files.readString(file);
      for (String line : config.limitsToToml()) {
        text = text.replaceFirst("(?m)^" + line.substring(0, line.indexOf('=')) + "=.*$", line);
      }
      PrivateFiles.write(file, text);
    }
    save(config);
  }

  /** The servers whose folders are here. */
  public List<Server> presentServers() throws IOException {
    return config().servers().stream()
        .filter(server -> Files.exists(serverConfig(server.name())))
        .toList();
  }

  private void restore(Backup backup, ClusterConfig config) throws IOException {
    backup.checkFits(config);
    PrivateFiles.createFolder(root);
    try {
      for (Server server : config.servers()) {
        PrivateFiles.createFolder(root.resolve(server.name()));
      }
      backup.fillStores(config, this::data);
    } catch (IOException e) {
      for (Server server : config.servers()) {
        withdraw(server);
      }
      throw e;
    }
  }

  private boolean isAuthority(@Nullable Path file) throws IOException {
    return file != null && Files.exists(authority()) && Files.isSameFile(file, authority());
  }

  /** Even a file that would not be written now would later be taken for the cluster's own. */
  private void checkReplacesNothing(boolean authorityIsHere) {
    List<String> taken =
        OWN_FILES.stream()
            .filter(name -> Files.exists(root.resolve(name), LinkOption.NOFOLLOW_LINKS))
            .filter(name -> !(authorityIsHere && name.equals(CA)))
            .sorted()
            .toList();
    checkArgument(
        taken.isEmpty(),
        "%s holds %s, and a cluster needs such names for its own files. Move them away, or choose"
            + " another folder.",
        root,
        String.join(", ", taken));
  }

  private void checkFree(String name) {
    checkArgument(
        !Files.exists(root.resolve(name)) && !OWN_FILES.contains(name),
        "%s is taken. Move it away, or give the server another name.",
        root.resolve(name));
  }

  private Authority createAuthority(ClusterConfig config) throws IOException {
    List<String> hosts = config.servers().stream().flatMap(it -> hosts(it).stream()).toList();
    Authority authority = Authority.create(config.id(), hosts);
    PrivateFiles.write(root.resolve(CA_KEY), Pem.write(authority.key()));
    PrivateFiles.write(authority(), Pem.write(List.of(authority.certificate())));
    return authority;
  }

  private ByteString createTokens(String pin) throws IOException {
    String admin = TokenTable.newSecret();
    String worker = TokenTable.newSecret();
    PrivateFiles.write(adminToken(), admin + pin + "\n");
    PrivateFiles.write(workerToken(), worker + pin + "\n");
    Token.Builder token = Token.newBuilder().setCreatedMs(System.currentTimeMillis());
    ByteString sealed =
        pin.isEmpty() ? ByteString.EMPTY : SealedAuthority.seal(SealedAuthority.read(root), admin);
    TokenTable table =
        TokenTable.EMPTY
            .with(
                token
                    .clone()
                    .setName("admin")
                    .setRole(Role.ROLE_ADMIN)
                    .setSecret(admin)
                    .setSealedAuthority(sealed)
                    .build())
            .with(token.setName("worker").setRole(Role.ROLE_WORKER).setSecret(worker).build());
    return table.stored();
  }

  /** Returns the hash of its key, or nothing if its certificate is not made here. */
  private String writeServer(ClusterConfig config, Server server) throws IOException {
    ServerFolder folder = folderOf(server.name());
    PrivateFiles.createFolder(folder.root());
    String key = "";
    if (config.tls() && !hasOutsideAuthority()) {
      Authority.Issued issued = authorityFor(hosts(server)).issue(server.name(), hosts(server));
      folder.writeCertificate(issued);
      Path all = root.resolve(SERVERS);
      String earlier = Files.exists(all) ? Files.readString(all) : "";
      PrivateFiles.write(all, earlier + Pem.write(List.of(issued.chain().getFirst())));
      key = Credentials.hash(issued.chain().getFirst().getPublicKey());
    }
    if (config.tls()) {
      folder.writeTrusted(Files.readString(authority()));
    }
    folder.writeSettings(server, config.toToml());
    return key;
  }

  private ServerFolder folderOf(String server) {
    return new ServerFolder(root.resolve(server));
  }

  /** Replaces the authority's certificate if that does not permit these hosts. */
  private Authority authorityFor(List<String> hosts) throws IOException {
    Authority before = Authority.parse(SealedAuthority.read(root));
    Authority after = before.permitting(hosts);
    if (!after.equals(before)) {
      PrivateFiles.write(
          root.resolve(CA_PINNED), Pem.write(List.of(before.certificates().getLast())));
      PrivateFiles.write(authority(), Pem.write(List.of(after.certificate())));
    }
    return after;
  }
}
