package squall.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import squall.cli.Terminal;

/**
 * Links to the folders of this user's clusters, so that a worker can hide them from its jobs even
 * while their servers are stopped.
 */
public final class ClusterNotes {
  final Path folder;

  public ClusterNotes(Terminal terminal) {
    folder = terminal.localClusterDir().toAbsolutePath().resolveSibling("clusters");
  }

  /** Notes the cluster's folder that holds this server's, if one does. */
  public void addOfServer(Path config) {
    add(config.toAbsolutePath().normalize().resolveSibling("").resolveSibling(""));
  }

  /** Also drops the notes of folders that are gone. */
  public void add(Path cluster) {
    Path target = cluster.toAbsolutePath().normalize();
    if (!Files.exists(target.resolve("cluster.toml"))) {
      return;
    }
    try {
      Files.createDirectories(folder);
      for (Path gone : read().stream().filter(Files::notExists).toList()) {
        Files.deleteIfExists(linkTo(gone));
      }
      Files.createSymbolicLink(linkTo(target), target);
    } catch (IOException _) {
      // It is noted already, or this user has no home. Workers also look for running servers.
    }
  }

  List<Path> read() {
    List<Path> clusters = new ArrayList<>();
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> links = Files.newDirectoryStream(folder, Files::isSymbolicLink)) {
        for (Path link : links) {
          try {
            clusters.add(Files.readSymbolicLink(link));
          } catch (NoSuchFileException _) {
            // It has just been dropped.
          }
        }
      } catch (IOException _) {
        // They are another user's, as are those clusters.
      }
    }
    return clusters;
  }

  private Path linkTo(Path cluster) {
    return folder.resolve(UUID.nameUUIDFromBytes(cluster.toString().getBytes(UTF_8)).toString());
  }
}
