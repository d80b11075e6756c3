package squall.cli.results;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Selector;
import squall.cli.ClientCommand;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.Text;
import squall.cli.select.Selection;
import squall.cli.select.Selectors;
import squall.client.Drafts;
import squall.client.SquallClient;

@Command(
    description = {
      "Write all that an auditor needs, as JSON Lines.",
      "That is the commands, shipped files, parameters, attempts and results, and who submitted,"
          + " cancelled, held or reprioritised what. A sweep brings its reruns. With no ID, it"
          + " exports the whole cluster."
    },
    footer = "  squall export $sweep --out release-42.jsonl.gz")
final class ExportCommand extends ClientCommand {
  private static final int BUFFER_BYTES = 1 << 16;

  @Mixin private Selection selection = new Selection();

  @Option(
      names = "--out",
      paramLabel = "FILE",
      description = "Write here, whole or not at all, instead of to stdout. A .gz is compressed.")
  private @Nullable Path file;

  /** Accepted as by every command that reads, though there is no other format. */
  @Option(names = "--json", hidden = true)
  boolean json;

  ExportCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    Selector selector = selection.oneOrAll();
    long jobs =
        file == null
            ? new Export(client, terminal.out()).write(selector)
            : writeFile(client, selector, file);
    if (jobs == 0) {
      terminal.warn(Selectors.noMatch(selector));
    }
    terminal.note("Exported " + Text.count(jobs, "job") + ".");
    return ExitCode.OK;
  }

  /** The jobs may be deleted next, so the file is on the disk before this returns. */
  private static long writeFile(SquallClient client, Selector selector, Path file)
      throws IOException {
    Path draft = Path.of(file + ".partial");
    try {
      long jobs;
      try (OutputStream out = open(draft, file.toString().endsWith(".gz"))) {
        jobs = new Export(client, out).write(selector);
      }
      Drafts.publish(draft, file);
      return jobs;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static OutputStream open(Path file, boolean compressed) throws IOException {
    OutputStream out = Files.newOutputStream(file);
    return new BufferedOutputStream(compressed ? new QuickGzip(out) : out, BUFFER_BYTES);
  }

  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream out) throws IOException {
      super(out, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
