package squall.cli.watch;

import org.jspecify.annotations.Nullable;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.Job;
import squall.api.Selector;
import squall.cli.ExitCode;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.client.SquallClient;

/**
 * How some jobs ended.
 *
 * @param job present if exactly one job was named
 */
public record Verdict(Selector selector, Counts counts, @Nullable Job job) {
  /** What --wait does after a submission: stdout keeps only the ID. Returns the exit code. */
  public static int awaitSubmitted(Terminal terminal, SquallClient client, String id)
      throws InterruptedException {
    Verdict verdict = await(terminal, client, Selectors.of(id));
    if (Ids.isSweep(id)) {
      // A repeat under a key finds a sweep that may have been rerun since.
      Verdict folded =
          await(terminal, client, Selectors.of(id).toBuilder().setWithReruns(true).build());
      verdict = folded.counts.getReruns() == 0 ? verdict : folded;
    }
    terminal.note(verdict.summary());
    verdict.advise(terminal);
    return verdict.exitCode();
  }

  static Verdict await(Terminal terminal, SquallClient client, Selector selector)
      throws InterruptedException {
    Verdict verdict;
    Counts before;
    do {
      before = new Watch(terminal, client, selector).awaitEnd();
      verdict = new Outages(terminal).read(() -> read(client, selector));
    } while (!JobStates.allEnded(verdict.counts()) || !areOfTheSameJobs(before, verdict.counts()));
    return verdict;
  }

  /**
   * A count reads partitions at different moments, so it can see that a job has ended and miss the
   * one that it submitted. Two that agree show how things stood between them.
   */
  private static boolean areOfTheSameJobs(Counts before, Counts after) {
    return before.getTotal() == after.getTotal()
        && before.getDeleteMark() == after.getDeleteMark()
        && before.getReruns() == after.getReruns();
  }

  private static Verdict read(SquallClient client, Selector selector) {
    if (Selectors.isOneJob(selector)) {
      Job job = client.job(selector.getId());
      return new Verdict(selector, JobStates.counts(job), job);
    }
    return new Verdict(selector, Selectors.count(client, selector), null);
  }

  int exitCode() {
    return JobStates.allSucceeded(counts) ? ExitCode.OK : ExitCode.FAILED;
  }

  String summary() {
    return Selectors.arguments(selector)
        + ": "
        + (job != null ? JobText.state(job) : JobText.counts(counts));
  }

  String json() {
    return job != null ? ProtoJson.toString(job) : StatusCommand.countsAsJson(selector, counts);
  }

  /** Points at what to look at next. */
  void advise(Terminal terminal) {
    if (counts.getSkippedFailure()) {
      terminal.note(
          job != null && job.getInDoubt()
              ? Text.line(job.getLateFailure())
              : "It skipped a test that has not passed, so that test's earlier run stands."
                  + (job == null ? " Or a pass is in doubt: --state in_doubt selects those." : ""));
    }
    if (job != null && !job.getCancelReason().isEmpty()) {
      terminal.note("Reason: " + job.getCancelReason());
    } else if (counts.getFailed() > counts.getWaived() && job == null) {
      String reruns = selector.getWithReruns() ? " --with-reruns" : "";
      terminal.note("See why: squall failures " + Selectors.arguments(selector) + reruns);
    } else if (job != null && job.hasWaiver()) {
      terminal.note(Text.line("Waived " + JobText.waiver(job)));
    } else if (counts.getFailed() > 0 && job != null && !job.getResult().getOutput().isBlank()) {
      terminal.note(JobView.outputEnd(job));
    }
  }
}
