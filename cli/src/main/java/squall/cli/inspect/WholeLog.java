package squall.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import squall.api.FileTrees;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.JobState;
import squall.api.KeepLog;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.Text;
import squall.cli.output.TransferLine;
import squall.client.SquallClient;

/** Prints the log that was stored with a job's result. None of it is printed unless it is sound. */
final class WholeLog {
  private WholeLog() {}

  /** Returns false if there is none, and the result itself has the whole output. */
  static boolean print(SquallClient client, Job job, Terminal terminal, boolean raw)
      throws IOException {
    if (!JobRecords.files(job).hasLog()) {
      requireWholeTail(job);
      return false;
    }
    Path parent = Path.of(terminal.variable("TMPDIR").orElse("/tmp"));
    Path log = Files.createTempDirectory(parent, "squall-log-").resolve("log");
    try {
      try (TransferLine line = new TransferLine(terminal, client, "fetched")) {
        line.files().download(JobRecords.files(job).getLog(), log);
      }
      if (raw) {
        Files.copy(log, terminal.out());
      } else {
        printAsText(log, terminal);
      }
      terminal.out().flush();
    } finally {
      FileTrees.delete(log.resolveSibling(""));
    }
    return true;
  }

  /** In pieces that end with a line, so that none cuts an escape sequence. */
  private static void printAsText(Path log, Terminal terminal) throws IOException {
    try (Reader in = new InputStreamReader(Files.newInputStream(log), UTF_8)) {
      char[] chunk = new char[64 << 10];
      String rest = "";
      for (int count; (count = in.read(chunk)) > 0; ) {
        String text = rest + new String(chunk, 0, count);
        int end = text.lastIndexOf('\n') + 1;
        if (end == 0) {
          end = text.length() - (Character.isHighSurrogate(chunk[count - 1]) ? 1 : 0);
        }
        terminal.out().write(Text.block(text.substring(0, end)).getBytes(UTF_8));
        rest = text.substring(end);
      }
      terminal.out().write(Text.block(rest).getBytes(UTF_8));
    }
  }

  private static void requireWholeTail(Job job) {
    if (job.getState() == JobState.JOB_STATE_CANCELLED) {
      throw CliException.usage(
          "%s was cancelled, and %s. Leave out --full for its end.",
          job.getId(),
          job.getSpec().getKeepLogValue() == 0
              ? "had no --keep-log"
              : "no worker has stored its log so far");
    }
    if (!job.hasResult()) {
      throw CliException.usage(
          "A whole log is stored with a result, and %s is %s. Leave out --full for its end.",
          job.getId(), JobText.state(job));
    }
    if (job.getResult().getOutputOffset() > 0) {
      throw CliException.usage(
          "Only the end of the output of %s was kept, as %s. Leave out --full for that.",
          job.getId(),
          job.getResult().getLacksFiles()
              ? "its files were not stored"
              : job.getSpec().getKeepLog() == KeepLog.KEEP_LOG_FAILED
                  ? "it passed"
                  : "it had no --keep-log");
    }
  }
}
