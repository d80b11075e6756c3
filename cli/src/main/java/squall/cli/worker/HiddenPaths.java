package squall.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.cli.ConnectionOptions;
import squall.cli.Main;
import squall.cli.Terminal;
import squall.client.AccessToken;

/** Finds the files and folders on this machine that hold tokens, which jobs must not see. */
final class HiddenPaths {
  /** Where the unit in deploy/systemd keeps the worker's token. */
  private static final Path UNIT_ENVIRONMENT = Path.of("/etc/squall/worker.env");

  /** Other tokens, the authority's certificate, and what Kubernetes keeps in a secret's volume. */
  private static final Pattern BESIDE_A_TOKEN = Pattern.compile(".*\\.token|ca\\.pem|\\.\\..*");

  private static final Pattern OF_A_CLUSTER =
      Pattern.compile("cluster\\.toml|(admin|worker)\\.token|ca(-\\w+)?\\.(key|pem)|servers\\.pem");

  private static final int LONGEST_SERVER_COMMAND = 32 << 10;

  private final Set<Path> paths = new LinkedHashSet<>();

  /** Folders that may be those of clusters which the worker was not pointed to. */
  private final Set<Path> others = new LinkedHashSet<>();

  private final ClusterNotes notes;
  private final Set<Path> tokenFiles = new LinkedHashSet<>();

  private HiddenPaths(ClusterNotes notes) {
    this.notes = notes;
  }

  static HiddenPaths find(Terminal terminal, ConnectionOptions connection, Path workDir)
      throws IOException {
    HiddenPaths found = new HiddenPaths(new ClusterNotes(terminal));
    found.paths.add(found.notes.folder);
    found.paths.add(UNIT_ENVIRONMENT);
    found.paths.add(terminal.localClusterDir().toAbsolutePath());
    found.paths.add(terminal.joinedServerDir().toAbsolutePath());
    String registryKeys = terminal.environment().get("REGISTRY_AUTH_FILE");
    if (registryKeys != null) {
      found.paths.add(Path.of(registryKeys).toAbsolutePath());
    }
    found.addIfClusterFolder(connection.localDir());
    found.addIfClusterFolder(workDir.toAbsolutePath().resolveSibling(""));
    Path tokenFile = connection.tokenFile();
    // It may be a pipe, which has nothing left to give.
    if (tokenFile != null && Files.isRegularFile(tokenFile)) {
      found.paths.add(tokenFile.toAbsolutePath());
      found.tokenFiles.add(tokenFile.toAbsolutePath().normalize());
      found.addIfClusterFolder(tokenFile.toRealPath().resolveSibling(""));
    }
    for (Path config : configsOfRunningServers()) {
      found.others.add(config.toAbsolutePath().resolveSibling("").resolveSibling(""));
    }
    return found;
  }

  /** What a process that starts now must not see. Any thread may ask. */
  synchronized List<Path> now() {
    others.removeIf(Files::notExists);
    others.addAll(notes.read());
    Stream<Path> ofOthers =
        others.stream().filter(HiddenPaths::isClusterFolder).flatMap(HiddenPaths::secretsIn);
    Stream<Path> tokenFolders =
        tokenFiles.stream().filter(HiddenPaths::hasOwnFolder).map(it -> it.resolveSibling(""));
    return Stream.of(paths.stream(), tokenFolders, ofOthers).flatMap(some -> some).toList();
  }

  /** A job must not find a project empty because a cluster was made in it. `up` warns of that. */
  private static Stream<Path> secretsIn(Path cluster) {
    try (Stream<Path> listing = Files.list(cluster)) {
      List<Path> all = listing.toList();
      List<Path> own = all.stream().filter(HiddenPaths::isOfACluster).toList();
      boolean whole = own.size() == all.size() || Files.exists(cluster.resolve("cluster.json"));
      return whole ? Stream.of(cluster) : own.stream();
    } catch (IOException | UncheckedIOException _) {
      return Stream.empty(); // It has gone, or is closed to the worker and so to its jobs.
    }
  }

  private static boolean isOfACluster(Path entry) {
    return OF_A_CLUSTER.matcher(String.valueOf(entry.getFileName())).matches()
        || Files.exists(entry.resolve("server.toml"));
  }

  /**
   * The cover on a file goes when that is replaced, and the one on a folder stays. But jobs may
   * need a home, a folder that all may write to, or one with other things in it.
   */
  private static boolean hasOwnFolder(Path token) {
    Path folder = token.resolveSibling("");
    String name = String.valueOf(token.getFileName());
    try (Stream<Path> files = Files.list(folder)) {
      return files
              .map(file -> String.valueOf(file.getFileName()))
              .allMatch(other -> other.startsWith(name) || BESIDE_A_TOKEN.matcher(other).matches())
          && !Files.getPosixFilePermissions(folder).contains(PosixFilePermission.OTHERS_WRITE)
          && !folder.equals(Path.of(System.getProperty("user.home")));
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /** The file that the worker's token came from, which it must not start without hiding. */
  static Optional<Path> guardedToken(ConnectionOptions connection, AccessToken token)
      throws IOException {
    if (connection.tokenFile() != null) {
      return Optional.of(connection.tokenFile().toAbsolutePath());
    }
    Path local = connection.localDir().toAbsolutePath().resolve("cluster.json");
    return Files.isReadable(local) && Files.readString(local).contains(token.secret())
        ? Optional.of(local)
        : Optional.empty();
  }

  private void addIfClusterFolder(Path folder) {
    if (isClusterFolder(folder)) {
      paths.add(folder.toAbsolutePath());
    }
  }

  private static boolean isClusterFolder(Path folder) {
    try {
      // A stranger's file in /tmp must not hide that from all jobs.
      UserPrincipal owner = Files.getOwner(folder.resolve("cluster.toml"), NOFOLLOW_LINKS);
      boolean ours = owner.getName().equals(System.getProperty("user.name"));
      return (ours || owner.equals(Files.getOwner(folder)))
          && Stream.of("admin.token", "worker.token")
              .anyMatch(name -> Files.exists(folder.resolve(name)));
    } catch (IOException _) {
      return false; // It is no cluster's, or is closed to the worker and so to its jobs.
    }
  }

  /** These may be another user's, whose notes this one lacks. */
  private static List<Path> configsOfRunningServers() {
    List<Path> configs = new ArrayList<>();
    String before = String.join("\0", Main.class.getName(), "server", "--config", "");
    byte[] start = new byte[LONGEST_SERVER_COMMAND];
    String[] pids = new File("/proc").list((_, name) -> Character.isDigit(name.charAt(0)));
    for (String pid : pids == null ? new String[0] : pids) {
      try (InputStream file = new FileInputStream("/proc/" + pid + "/cmdline")) {
        String line = new String(start, 0, file.readNBytes(start, 0, start.length), UTF_8);
        int at = line.indexOf(before);
        if (at >= 0) {
          configs.add(Path.of(line.substring(at + before.length()).split("\0", 2)[0]));
        }
      } catch (IOException _) {
        // It has ended.
      }
    }
    return configs;
  }
}
