package squall.cli.host;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.ProgressLine;
import squall.cli.output.Text;
import squall.client.SquallClient;

@Command(
    name = "backup",
    description = {
      "Save the whole running cluster, as of one instant, in a file.",
      "It needs an admin's token. 'up --restore' and 'cluster init --restore' make a new cluster"
          + " from the file. It keeps jobs' files in the store until 'store unpin'."
    },
    footer = "  squall cluster backup --out monday.backup")
final class ClusterBackupCommand extends ClientCommand {
  @Option(
      names = "--out",
      paramLabel = "FILE",
      required = true,
      description = "Write here, whole or not at all. Only you can read it.")
  private Path file = Path.of("");

  private long written;

  ClusterBackupCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    long size;
    try (ProgressLine line = new ProgressLine(terminal)) {
      size = client.backUp(file, bytes -> show(line, bytes), warning -> warn(line, warning));
    }
    terminal.note("Saved a backup of %s in %s.".formatted(Text.bytes(size), file));
    return ExitCode.OK;
  }

  private void warn(ProgressLine line, String warning) {
    line.close();
    terminal.warn(warning);
  }

  private void show(ProgressLine line, long bytes) {
    if (bytes < written) {
      warn(line, "a server lost its share of the backup, which begins again.");
    }
    written = bytes;
    line.show(() -> Text.bytes(bytes) + " written");
  }
}
