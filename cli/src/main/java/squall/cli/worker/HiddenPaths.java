package squall.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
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

  private static final Pattern PATH_OPTION = Pattern.compile("\0--(?:config|data)[\0=]([^\0]+)");

  private static final int LONGEST_SERVER_COMMAND = 32 << 10;

  private final Set<Path> paths = new LinkedHashSet<>();

  /**
   * Folders that may be those of clusters or servers, by their real paths, the outer ones first.
   */
  private final Set<Path> others = new TreeSet<>();

  private final ClusterNotes notes;

  private HiddenPaths(ClusterNotes notes) {
    this.notes = notes;
  }

  static HiddenPaths find(Terminal terminal, ConnectionOptions connection, Path workDir)
      throws IOException {
    HiddenPaths found = new HiddenPaths(new ClusterNotes(terminal));
    found.paths.add(found.notes.createFolder());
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
      if (hasOwnFolder(tokenFile.toAbsolutePath().normalize())) {
        found.paths.add(tokenFile.toAbsolutePath().normalize().resolveSibling(""));
      }
      found.addIfClusterFolder(tokenFile.toRealPath().resolveSibling(""));
    }
    for (Path path : pathsOfRunningServers()) {
      Path folder = path.resolveSibling("");
      found.others.addAll(List.of(path, folder, folder.resolveSibling("")));
    }
    return found;
  }

  /** What a process that starts now must not see. Any thread may ask. */
  synchronized List<Path> now() {
    others.removeIf(Files::notExists);
    List<Path> all = new ArrayList<>(paths);
    all.addAll(notes.whole());
    others.addAll(notes.read());
    for (Path folder : others) {
      if (all.stream().noneMatch(folder::startsWith)) {
        all.addAll(SecretFolders.secretsIn(folder));
      }
    }
    return all;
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
    if (SecretFolders.isOfACluster(folder)) {
      paths.add(folder.toAbsolutePath());
    }
  }

  /** These may be another user's, whose notes this one lacks. */
  private static List<Path> pathsOfRunningServers() {
    List<Path> named = new ArrayList<>();
    String before = String.join("\0", Main.class.getName(), "server", "");
    byte[] start = new byte[LONGEST_SERVER_COMMAND];
    String[] pids = new File("/proc").list((_, name) -> Character.isDigit(name.charAt(0)));
    for (String pid : pids == null ? new String[0] : pids) {
      try (InputStream file = new FileInputStream("/proc/" + pid + "/cmdline")) {
        String line = new String(start, 0, file.readNBytes(start, 0, start.length), UTF_8);
        for (Matcher option = PATH_OPTION.matcher(line); line.contains(before) && option.find(); ) {
          named.add(Path.of("/proc", pid, "cwd").resolve(option.group(1)).toRealPath());
        }
      } catch (IOException _) {
        // It has ended.
      }
    }
    return named;
  }
}
