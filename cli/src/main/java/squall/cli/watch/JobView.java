package squall.cli.watch;

import java.util.List;
import squall.api.Abort;
import squall.api.Attempt;
import squall.api.CheckpointInfo;
import squall.api.FailureBeforeCancel;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.Live;
import squall.api.Outcome;
import squall.api.Result;
import squall.api.RunTime;
import squall.api.StoredFile;
import squall.cli.output.Facts;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.output.Table;
import squall.cli.output.Text;

/** One job, for people. */
final class JobView {
  private static final int OUTPUT_LINES = 10;
  private static final int DETAIL_WIDTH = 60;

  private JobView() {}

  static String of(Job job) {
    Facts facts =
        new Facts()
            .add("Job", job.getId())
            .add("State", JobText.state(job))
            .add("Reason", job.getCancelReason())
            .addIf(job.hasLive(), "Now", live(job.getLive()))
            .addIf(job.getResult().hasAbort(), "Failed", abort(job.getResult().getAbort()))
            .addIf(job.hasFailureBeforeCancel(), "Failure", failure(job.getFailureBeforeCancel()))
            .add("Heard late", job.getLateFailure())
            .addIf(job.hasWaiver(), "Waived", JobText.waiver(job))
            .add(job.getSpec())
            .add("Parameters", JobText.pairs(job.getParamsMap()))
            .add("Submitted", Text.time(job.getSubmittedMs()) + " by " + job.getSubmittedBy())
            .addIf(job.getAttemptsCount() > 1, "Run time", JobText.runTime(RunTime.of(job)))
            .addIf(job.hasCheckpoint(), "Checkpoint", checkpoint(job.getCheckpoint()))
            .addIf(
                job.getResult().hasReport(),
                "Cases",
                JobText.cases(job.getResult().getReport().getCounts()))
            .add("Bad report", job.getResult().getReport().getProblem())
            .addIf(JobRecords.files(job).getFileCount() > 0, "Files", files(JobRecords.files(job)))
            .addIf(
                JobRecords.files(job).hasLog(),
                "Log",
                Text.bytes(JobRecords.files(job).getLog().getBytes()))
            .addIf(
                job.getResult().hasData(), "Data", ProtoJson.toString(job.getResult().getData()));
    String attempts = job.getAttemptsCount() == 0 ? "" : "\n\n" + attempts(job);
    String output = job.getResult().getOutput().isBlank() ? "" : "\n\n" + outputEnd(job);
    return facts + attempts + output;
  }

  private static String live(Live live) {
    return "%s of CPU so far, %s of memory, silent for %s"
        .formatted(
            Text.duration(Math.round(live.getCpuSeconds() * 1_000)),
            Text.bytes(live.getMemoryBytes()),
            Text.duration(Math.round(live.getSilentSeconds() * 1_000)));
  }

  private static String abort(Abort abort) {
    return "by %s at %s: %s"
        .formatted(abort.getBy(), Text.time(abort.getAtMs()), abort.getReason());
  }

  private static String files(Result result) {
    List<String> paths =
        result.getFilesList().stream().limit(100).map(StoredFile::getPath).toList();
    return "%s, %s: %s"
        .formatted(
            Text.count(result.getFileCount()),
            Text.bytes(result.getFileBytes()),
            Text.shell(paths));
  }

  private static String checkpoint(CheckpointInfo info) {
    long bytes = info.hasObject() ? info.getObject().getBytes() : info.getSize();
    return "number %d, %s, saved %s"
        .formatted(info.getSequence(), Text.bytes(bytes), Text.ago(info.getSavedMs()));
  }

  private static Table attempts(Job job) {
    Table table =
        new Table("ATTEMPT", "EPOCH", "MACHINE", "STARTED", "RAN", "CPU", "MEMORY", "ENDED", "");
    int number = 0;
    for (Attempt attempt : job.getAttemptsList()) {
      boolean running = attempt.getOutcome() == Outcome.OUTCOME_UNSPECIFIED;
      long memory = (long) attempt.getPeakMemoryMib() << 20;
      List<String> detail = lastLines(attempt.getDetail(), 1);
      table.row(
          ++number,
          attempt.getEpoch(),
          attempt.getWorker(),
          Text.time(attempt.getStartedMs()),
          JobText.runTime(RunTime.of(attempt)),
          attempt.getCpuMs() == 0 ? "-" : Text.duration(attempt.getCpuMs()),
          memory == 0 ? "-" : Text.bytes(memory),
          running
              ? "-"
              : JobText.ending(attempt.getOutcome(), attempt.getExitCode())
                  + JobText.aside(attempt.getErased() ? "erased: it was broken" : "")
                  + JobText.aside(attempt.getFailedUnheard() ? "it had failed" : ""),
          Text.clip(String.join("", detail), DETAIL_WIDTH));
    }
    return table;
  }

  static String outputEnd(Job job) {
    List<String> lines = lastLines(job.getResult().getOutput(), OUTPUT_LINES);
    return "Its output ends:\n  " + String.join("\n  ", lines);
  }

  private static List<String> lastLines(String text, int count) {
    List<String> lines = Text.block(text).stripTrailing().lines().toList();
    return lines.subList(Math.max(0, lines.size() - count), lines.size());
  }

  private static String failure(FailureBeforeCancel failure) {
    return failure.getOutcome() == Outcome.OUTCOME_FAILED && failure.getExitCode() == 0
        ? "before the cancel"
        : JobText.ending(failure.getOutcome(), failure.getExitCode()) + ", before the cancel";
  }
}
