package squall.worker.process;

import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.api.Outcome;
import squall.worker.Texts;
import squall.worker.linux.Spawner.CannotRun;
import squall.worker.process.outputs.Output;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

/** Runs one attempt's finally script. Lives on the event loop. */
final class FinallyScript {
  private static final long RETRY_MS = 200;

  private final JobSite site;
  private volatile Supervisor.@Nullable Start start;
  private boolean owed;

  FinallyScript(JobSite site) {
    this.site = site;
  }

  /** Returns false if the job has none. */
  boolean fallDue() {
    owed = !site.spec.getFinallyScript().isEmpty();
    return owed;
  }

  /** Whether it is due, and has not succeeded. */
  boolean isOwed() {
    return owed;
  }

  /** Any thread may ask. */
  boolean hasToldWorkerToStop() {
    return start != null && start.hasToldWorkerToStop();
  }

  /** Runs it, and then a task, whatever became of it. */
  void run(Outcome outcome, int exitCode, boolean skippedEveryCase, Runnable then) {
    Map<String, String> variables =
        Map.of(
            "SQUALL_OUTPUT", site.folder.output().toString(),
            "SQUALL_OUTCOME", word(outcome, exitCode, skippedEveryCase),
            "SQUALL_EXIT_CODE", String.valueOf(exitCode));
    start(variables, site.context.settings().finallyTime().toMillis(), then);
  }

  /** While the machine cannot start the script, it is tried again for as long as it may run. */
  private void start(Map<String, String> variables, long leftMs, Runnable then) {
    Output said = new Output(site.output.secrets());
    Supervisor supervisor = site.context.supervisor();
    start =
        supervisor.start(
            () -> site.finallyScript(variables),
            new ProcessTree.Bounds(site.context.settings().finallyTime(), 0),
            said,
            result -> {
              onGone(result, said);
              then.run();
            },
            _ -> {},
            e -> {
              if (mayPass(e) && leftMs > 0) {
                supervisor.loop.schedule(RETRY_MS, () -> start(variables, leftMs - RETRY_MS, then));
              } else {
                site.output.note(
                    "the finally script could not be started: " + e.getMessage() + ".");
                then.run();
              }
            });
  }

  private static boolean mayPass(Exception e) {
    return e instanceof IOException && !(e instanceof CannotRun || e instanceof Supervisor.Stuck);
  }

  private void onGone(ProcessTree.Result result, Output said) {
    said.finish();
    owed = !result.succeeded();
    if (owed) {
      site.output.note(
          "the finally script exited with code %d: %s"
              .formatted(result.exitCode(), Texts.lastLine(said.tail())));
    }
  }

  private String word(Outcome outcome, int exitCode, boolean skippedEveryCase) {
    if (outcome != Outcome.OUTCOME_UNSPECIFIED) {
      return outcome.name().substring("OUTCOME_".length()).toLowerCase(Locale.ROOT);
    }
    if (site.isSkip(exitCode)) {
      return "skipped";
    }
    if (exitCode != 0) {
      return "failed";
    }
    return skippedEveryCase ? "skipped" : "succeeded";
  }
}
