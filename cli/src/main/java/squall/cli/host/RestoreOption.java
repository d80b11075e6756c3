package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.server.host.config.Backup;
import squall.server.host.config.ClusterFolder;

/** The --restore of `up` and `cluster init`. */
final class RestoreOption {
  private final Terminal terminal;

  @Option(
      names = "--restore",
      paramLabel = "FILE",
      description = "Make the new cluster from this file of 'cluster backup'.")
  private @Nullable Path file;

  RestoreOption(Terminal terminal) {
    this.terminal = terminal;
  }

  /** The backup, if one is given. It is refused unless it is whole and the folder is free. */
  Optional<Backup> checkedFor(ClusterFolder folder) throws IOException {
    if (file == null) {
      return Optional.empty();
    }
    folder.checkHoldsNoCluster();
    Backup backup = Backup.verified(file);
    terminal.note(
        "Restoring cluster %s as of %s."
            .formatted(Text.line(backup.clusterId()), Text.time(backup.takenMs())));
    return Optional.of(backup);
  }
}
