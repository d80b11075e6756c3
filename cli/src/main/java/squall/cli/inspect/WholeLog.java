package squall.cli.inspect;

import java.io.IOException;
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
      try (PlainText text = new PlainText(terminal.out())) {
        Files.copy(log, raw ? terminal.out() : text);
      }
    } finally {
      FileTrees.delete(log.resolveSibling(""));
    }
    return true;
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
