package squall.cli.output;

import java.time.Duration;
import squall.cli.Terminal;
import squall.client.SquallClient;
import squall.client.files.JobFiles;
import squall.client.files.Transfer;

/** Shows how far a command's uploads or downloads are, and why they wait. */
public final class TransferLine implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final ProgressLine line;
  private final JobFiles files;

  /** {@code verb} is such as "fetched". */
  public TransferLine(Terminal terminal, SquallClient client, String verb) {
    line = new ProgressLine(terminal);
    files = client.files(new Transfer(PATIENCE, it -> line.show(() -> describe(it, verb))));
  }

  public JobFiles files() {
    return files;
  }

  private static String describe(Transfer transfer, String verb) {
    long done = transfer.doneBytes();
    long total = transfer.totalBytes();
    return "%s %s %s of %s"
            .formatted(ProgressLine.bar(done, total), verb, Text.bytes(done), Text.bytes(total))
        + (transfer.waitsFor().isEmpty() ? "" : "; waiting for the store: " + transfer.waitsFor());
  }

  @Override
  public void close() {
    line.close();
  }
}
