package squall.rig.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Jobs whose machine has vanished, until each is seen queued, granted again or ended. */
final class Orphans {
  private static final long PROMISED_MS = 60_000;

  /** From this age every orphan is read, so that all can be seen queued inside the 45 s gate. */
  private static final long READ_ALL_FROM_MS = 38_000;

  private static final long COHORT_MS = 5_000;

  /** A cohort's first so many are all sampled, then every second of the next, and so on. */
  private static final int SAMPLE = 64;

  private static final class Orphan {
    final String job;
    final int epoch;
    final long vanishedMs;

    /** The machine was certainly silent from here on. */
    final long silentMs;

    /** How many of its cohort it stands for; 0 if it is not in the sample. */
    int weight;

    long seenRunningMs;
    boolean settled;

    Orphan(Attempt attempt, long vanishedMs, long silentMs) {
      this.job = attempt.job.id;
      this.epoch = attempt.epoch;
      this.vanishedMs = vanishedMs;
      this.silentMs = silentMs;
    }
  }

  /** Orphans of about the same moment, whose leases run out together. */
  private static final class Cohort {
    final List<Orphan> members = new ArrayList<>();
    final List<Orphan> sample = new ArrayList<>();
    int size;
  }

  private final Findings findings;
  private final Map<String, Orphan> byJob = new HashMap<>();
  private final TreeMap<Long, Cohort> cohorts = new TreeMap<>();
  private final List<Orphan> overdue = new ArrayList<>();

  Orphans(Findings findings) {
    this.findings = findings;
  }

  void add(Attempt attempt, long vanishedMs, long silentMs) {
    Orphan orphan = new Orphan(attempt, vanishedMs, silentMs);
    attempt.job.orphaned = true;
    byJob.put(orphan.job, orphan);
    Cohort cohort = cohorts.computeIfAbsent(vanishedMs / COHORT_MS, _ -> new Cohort());
    cohort.members.add(orphan);
    int stride = Math.max(1, Integer.highestOneBit(cohort.size / SAMPLE));
    if (cohort.size++ % stride == 0) {
      orphan.weight = stride;
      cohort.sample.add(orphan);
    }
  }

  /**
   * Takes note of a job's stage, which it was in at some moment between two times.
   *
   * @return whether it is still an orphan
   */
  boolean seen(String job, int stage, long sentMs, long atMs) {
    Orphan orphan = byJob.get(job);
    if (orphan == null) {
      return false;
    }
    if (stage > Stage.running(orphan.epoch)) {
      byJob.remove(job);
      settle(orphan, atMs);
    } else if (stage == Stage.running(orphan.epoch)) {
      orphan.seenRunningMs = Math.max(orphan.seenRunningMs, sentMs);
    }
    return !orphan.settled;
  }

  /** The jobs to read now: a sample of each cohort, and all of it once the sample has moved. */
  List<String> toRead(long nowMs) {
    List<String> jobs = new ArrayList<>();
    cohorts.forEach(
        (start, cohort) -> {
          cohort.members.removeIf(orphan -> orphan.settled);
          cohort.sample.removeIf(orphan -> orphan.settled);
          boolean readAll =
              cohort.sample.isEmpty() || nowMs - start * COHORT_MS >= READ_ALL_FROM_MS;
          (readAll ? cohort.members : cohort.sample).forEach(each -> jobs.add(each.job));
        });
    cohorts.values().removeIf(cohort -> cohort.members.isEmpty());
    return jobs;
  }

  /** Judged last, since word of an outage may come late. */
  void finish(Outages outages, long skewMs, Violations violations) {
    for (Orphan orphan : byJob.values()) {
      // The run ended first, so all that is known is that it takes longer than this.
      if (orphan.seenRunningMs - orphan.vanishedMs > READ_ALL_FROM_MS) {
        settle(orphan, orphan.seenRunningMs);
      }
    }
    for (Orphan orphan : overdue) {
      long heldMs = orphan.seenRunningMs - orphan.silentMs;
      long excusedMs = skewMs + outages.msWithin(orphan.silentMs, orphan.seenRunningMs);
      if (heldMs - excusedMs > PROMISED_MS) {
        violations.add(
            Promise.REQUEUE_AND_REFUSE,
            orphan.job,
            String.format(
                Locale.ROOT,
                "It was still running at epoch %d, %.1f s after its machine vanished.",
                orphan.epoch,
                heldMs / 1000.0));
      }
    }
  }

  private void settle(Orphan orphan, long atMs) {
    orphan.settled = true;
    findings.requeued(orphan.vanishedMs, Math.max(0, atMs - orphan.vanishedMs), orphan.weight);
    if (orphan.seenRunningMs - orphan.silentMs > PROMISED_MS) {
      overdue.add(orphan);
    }
  }
}
