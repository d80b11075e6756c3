package squall.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import squall.cli.ConnectionOptions;
import squall.cli.Main;
import squall.cli.Terminal;
import squall.client.AccessToken;
import squall.client.ServerUrl;

/** Finds the files and folders on this machine that hold tokens, which jobs must not see. */
final class HiddenPaths {
  /** Where the unit in deploy/systemd keeps the worker's token. */
  private static final Path UNIT_ENVIRONMENT = Path.of("/etc/squall/worker.env");

  private static final int LONGEST_SERVER_COMMAND = 32 << 10;

  private final Set<Path> paths = new LinkedHashSet<>();

  private HiddenPaths() {}

  static List<Path> find(
      Terminal terminal, ConnectionOptions connection, List<ServerUrl> servers, Path workDir)
      throws IOException {
    HiddenPaths found = new HiddenPaths();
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
      found.addIfClusterFolder(tokenFile.toRealPath().resolveSibling(""));
    }
    if (servers.stream().anyMatch(HiddenPaths::isLoopback)) {
      for (Path config : configsOfRunningServers()) {
        found.addIfClusterFolder(config.resolveSibling("").resolveSibling(""));
      }
    }
    return List.copyOf(found.paths);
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
    try {
      // A stranger's file in /tmp must not hide that from all jobs.
      UserPrincipal owner = Files.getOwner(folder.resolve("cluster.toml"), NOFOLLOW_LINKS);
      boolean ours = owner.getName().equals(System.getProperty("user.name"));
      if ((ours || owner.equals(Files.getOwner(folder)))
          && Stream.of("admin.token", "worker.token")
              .anyMatch(name -> Files.exists(folder.resolve(name)))) {
        paths.add(folder.toAbsolutePath());
      }
    } catch (IOException _) {
      // It is no cluster's, or is closed to the worker and so to its jobs.
    }
  }

  private static boolean isLoopback(ServerUrl server) {
    return server.host().matches("localhost|127\\..*|\\[?::1]?");
  }

  /** A worker that is given only a local cluster's address and token can find its folder so. */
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
