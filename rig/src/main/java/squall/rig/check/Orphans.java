package squall.rig.check;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Jobs whose machine has vanished, until each is seen queued, granted again or ended. A sight in
 * time proves a requeue. Where orphans are polled, one that comes too late breaks the promise as
 * surely as a job that is seen running, unless the servers' own record of the attempt clears it.
 * With no record that can be believed, and polls that failed meanwhile, nothing is known.
 */
final class Orphans {
  private static final long PROMISED_MS = 60_000;

  /** A later sight may only show that the polls were behind, so the servers' record is read too. */
  private static final long GATE_MS = 45_000;

  /** From this age every orphan is read, so that all can be seen queued inside the 45 s gate. */
  private static final long READ_ALL_FROM_MS = 38_000;

  /** An orphan is polled for this long past the promise, which is more than any clocks differ. */
  private static final long LAST_POLL_MS = 2_000;

  private static final long NO_RECORD = Long.MAX_VALUE;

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
    long settledMs;

    /** When its attempt ended, on the servers' word. */
    long recordedMs = NO_RECORD;

    /** When its partition was seen to have committed that end. */
    long committedMs = NO_RECORD;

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
  private final ListMultimap<String, Orphan> overdue = LinkedListMultimap.create();
  private final NavigableSet<Long> failedPollsMs = new TreeSet<>();
  private boolean polled;
  private long polledMs;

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
    polled = true;
    polledMs = nowMs;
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

  void pollFailed(long atMs) {
    failedPollsMs.add(atMs);
  }

  /** The jobs that were not seen to leave within the gate. */
  Set<String> unseen() {
    return Set.copyOf(Sets.union(byJob.keySet(), overdue.keySet()));
  }

  void recorded(String job, int epoch, long endedMs, long committedMs) {
    Stream.concat(overdue.get(job).stream(), Stream.ofNullable(byJob.get(job)))
        .filter(orphan -> orphan.epoch == epoch)
        .forEach(
            orphan -> {
              orphan.recordedMs = endedMs;
              orphan.committedMs = committedMs;
            });
  }

  /** Whether some orphan has yet to be seen requeued, or to be polled past its time. */
  boolean areAwaited() {
    return byJob.values().stream()
        .anyMatch(orphan -> polledMs <= orphan.silentMs + PROMISED_MS + LAST_POLL_MS);
  }

  /** Judged last, since word of an outage may come late. */
  void finish(Outages outages, long skewMs, Violations violations) {
    for (Orphan orphan : byJob.values()) {
      orphan.settledMs = polledMs;
      overdue.put(orphan.job, orphan);
    }
    for (Orphan orphan : overdue.values()) {
      LongPredicate isLate =
          ms -> ms - orphan.silentMs - skewMs - outages.msWithin(orphan.silentMs, ms) > PROMISED_MS;
      if (isCleared(orphan, isLate, skewMs)) {
        long seenMs = orphan.settled ? orphan.settledMs : Long.MAX_VALUE;
        count(orphan, Math.min(seenMs, orphan.committedMs));
        continue;
      }
      if (orphan.settled && orphan.settledMs - orphan.silentMs <= PROMISED_MS) {
        count(orphan, orphan.settledMs);
        continue;
      }
      if (orphan.settled) {
        count(orphan, orphan.settledMs);
      } else {
        findings.neverSeenRequeued(orphan.vanishedMs);
      }
      if (isLate.test(orphan.seenRunningMs)) {
        report(violations, orphan, "was still running at", orphan.seenRunningMs);
      } else if (orphan.recordedMs != NO_RECORD && isLate.test(orphan.recordedMs)) {
        report(violations, orphan, "is recorded as having left", orphan.recordedMs);
      } else if (polled && isLate.test(orphan.settledMs)) {
        if (wasOutOfSight(orphan)) {
          findings.trouble(
              "The rig's reads failed, so it cannot tell if orphans were requeued in time.");
        } else {
          report(violations, orphan, "had not been seen to leave", orphan.settledMs);
        }
      }
    }
  }

  /** An end is dated when it is proposed, so it counts from its commit, if no sight belies that. */
  private static boolean isCleared(Orphan orphan, LongPredicate isLate, long skewMs) {
    return orphan.committedMs != NO_RECORD
        && !isLate.test(orphan.committedMs)
        && !isLate.test(orphan.seenRunningMs)
        && orphan.seenRunningMs <= orphan.committedMs + skewMs;
  }

  private boolean wasOutOfSight(Orphan orphan) {
    Long failedMs = failedPollsMs.higher(Math.max(orphan.silentMs, orphan.seenRunningMs));
    return failedMs != null && (!orphan.settled || failedMs <= orphan.settledMs);
  }

  private static void report(Violations violations, Orphan orphan, String what, long atMs) {
    violations.add(
        Promise.REQUEUE_AND_REFUSE,
        orphan.job,
        String.format(
            Locale.ROOT,
            "It %s epoch %d, %.1f s after its machine vanished.",
            what,
            orphan.epoch,
            (atMs - orphan.silentMs) / 1000.0));
  }

  private void settle(Orphan orphan, long atMs) {
    orphan.settled = true;
    orphan.settledMs = atMs;
    if (atMs - orphan.silentMs > GATE_MS) {
      overdue.put(orphan.job, orphan);
    } else {
      count(orphan, atMs);
    }
  }

  private void count(Orphan orphan, long leftMs) {
    findings.requeued(orphan.vanishedMs, Math.max(0, leftMs - orphan.vanishedMs), orphan.weight);
  }
}
