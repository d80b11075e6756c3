package squall.api;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A strike is an attempt that gave no verdict, for a reason that the job itself may have caused:
 * its machine vanished, was shut down, or ran short of something. The servers count them, as a
 * lease's {@code losses}. The count bounds how often such a job runs, and this says what it means
 * to a worker.
 */
public final class Strikes {
  /** From so many the job is a suspect, and runs apart from other suspects. */
  public static final int TO_SUSPECT = 3;

  /** After so many of one kind, an attempt that ends in the same way again gives its verdict. */
  public static final int TO_STAND = 4;

  /** From so many, its next holder fails it without running it. */
  public static final int TO_FAIL = 6;

  /** Once so many of a job's listed attempts are strikes, nothing excuses another. */
  private static final int MOST_BY_CHANCE = 12;

  /** However many retries it has. */
  private static final int MOST_SHUTDOWNS = 16;

  /** A job that only ever stalls the same few machines must end too. */
  private static final int MOST_WITH_STALLS = 30;

  private static final int RENEWALS_IN_LEASE = 6;

  private Strikes() {}

  /** Those of a job's attempts that were strikes, in this count or an earlier one. */
  public static List<Attempt> among(List<Attempt> attempts) {
    return attempts.stream().filter(Attempt::getStrike).toList();
  }

  /** The attempts of the present count, as far as the lease lists them. */
  public static List<Attempt> of(Lease lease) {
    List<Attempt> all = among(lease.getAttemptsList());
    return all.subList(Math.max(0, all.size() - lease.getLosses()), all.size());
  }

  /** Whether the job is to be failed without being run. */
  public static boolean areTooMany(Lease lease) {
    int count = lease.getLosses() - repeatedStalls(lease);
    if (count < TO_FAIL) {
      return lease.getLosses() >= MOST_WITH_STALLS;
    }
    // A reboot from outside leaves the same record, so each of its retries covers one more.
    List<Attempt> strikes = of(lease);
    long covered =
        !strikes.isEmpty() && strikes.stream().allMatch(Attempt::getShutDown)
            ? Integer.toUnsignedLong(lease.getSpec().getRetries())
            : 0;
    return count >= Math.min(MOST_SHUTDOWNS, TO_FAIL + covered);
  }

  /**
   * A count that began under 0.5.0 has each lease that was lost then, with no attempt marked as a
   * strike. A machine that lost several of those is one machine, as it was to that release.
   */
  private static int repeatedStalls(Lease lease) {
    int unmarked = lease.getLosses() - among(lease.getAttemptsList()).size();
    List<String> machines =
        lease.getAttemptsList().stream()
            .takeWhile(it -> !it.getStrike())
            .filter(it -> it.getOutcome() == Outcome.OUTCOME_LOST || it.getShutDown())
            .map(it -> it.getShutDown() ? "epoch " + it.getEpoch() : it.getWorker())
            .toList();
    if (unmarked <= 0 || machines.isEmpty()) {
      return 0;
    }
    int from = Math.max(0, machines.size() - unmarked);
    return unmarked - Set.copyOf(machines.subList(from, machines.size())).size();
  }

  /** Whether a job has had too many for chance, or a little progress, to explain one more. */
  public static boolean areBeyondChance(List<Attempt> attempts) {
    return among(attempts).size() >= MOST_BY_CHANCE;
  }

  /**
   * Whether one more ending of this kind must be the job's own doing, and so is its verdict.
   *
   * @param gotOn that attempt made progress, or ran past the job's strikes
   */
  public static boolean stands(Lease lease, Predicate<Attempt> kind, boolean gotOn) {
    return lease.getLosses() >= TO_STAND
        && of(lease).stream().filter(kind).count() >= TO_STAND
        && (!gotOn || areBeyondChance(lease.getAttemptsList()));
  }

  /** It was handed back for trouble on its machine that it may have caused. */
  public static boolean isTrouble(Attempt attempt) {
    return attempt.getOutcome() == Outcome.OUTCOME_MACHINE_IN_DOUBT
        && isTrouble(attempt.getCause());
  }

  /** Whether an attempt with this cause met trouble, whoever caused that. */
  public static boolean isTrouble(Cause cause) {
    return cause == Cause.CAUSE_SHORTAGE
        || cause == Cause.CAUSE_FILES_LOST
        || cause == Cause.CAUSE_SETUP_LOST;
  }

  /** TERM went to all of its worker's processes, and no shutdown followed. */
  public static boolean isTermToAll(Attempt attempt) {
    return attempt.getCause() == Cause.CAUSE_TERM_TO_ALL && !attempt.getShutDown();
  }

  /** An attempt ends at the same point as one after {@code ranMs}, if within so much of it. */
  public static long samePointMs(long ranMs) {
    return Math.max(5_000, ranMs / 10);
  }

  /**
   * How long a suspect must run to be clearly past the point of every strike that it has had. It
   * has no such point if they are not all listed, or once it is as good as failed.
   */
  public static OptionalLong pastMs(int strikes, List<Attempt> attempts, int leaseMs) {
    List<Attempt> listed = among(attempts);
    if (listed.size() < strikes || strikes >= TO_FAIL || areBeyondChance(attempts)) {
      return OptionalLong.empty();
    }
    return listed.stream()
        .map(RunTime::of)
        .mapToLong(ran -> ran.ms() + (ran.atLeast() ? unseenMs(leaseMs) : 0))
        .map(ranMs -> ranMs + samePointMs(ranMs))
        .max();
  }

  /** How much longer than the servers know a lost attempt may have run. */
  public static long unseenMs(int leaseMs) {
    return leaseMs / RENEWALS_IN_LEASE + 500L;
  }
}
