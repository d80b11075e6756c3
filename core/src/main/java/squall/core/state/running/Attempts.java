package squall.core.state.running;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import squall.api.Attempt;
import squall.api.JobSpec;
import squall.api.Outcome;
import squall.api.Retries;
import squall.api.RunTime;
import squall.api.Strikes;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.EarlierAttempts;
import squall.core.proto.LostLease;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;

/**
 * The attempts that started jobs made before the one in hand. A few lost leases are kept in memory.
 * More than that, or an attempt's output, goes to the store.
 */
public final class Attempts {
  private static final int KEPT = 20;

  /** If so many bear on the verdict. Each may add 3 KiB to a lease. */
  public static final int MOST_KEPT = 100;

  /** It is owed in place of the failed cases that were dropped, and no run has it. */
  private static final String UNLISTED_CASES = "(failures of too many attempts to keep)";

  private static final int BYTES_IN_MEMORY = 128;

  private final Store store;
  private final ApplyContext now;

  public Attempts(Store store, ApplyContext now) {
    this.now = now;
    this.store = store;
  }

  /** Oldest first. */
  public List<Attempt> of(Started job) {
    return read(job).getAttemptsList();
  }

  /** Oldest first. It has none from formats up to 11. */
  public List<LostLease> lostLeases(Started job) {
    return read(job).getLostList();
  }

  private EarlierAttempts read(Started job) {
    if (job.attemptCount() == 0) {
      return EarlierAttempts.getDefaultInstance();
    }
    byte[] bytes = job.attempts() != null ? job.attempts() : store.get(key(job));
    return Codecs.parse(
        EarlierAttempts.parser(), Objects.requireNonNull(bytes, "A job's attempts are missing"));
  }

  /** For the attempt that was added last. This outlasts its place in the list. */
  public void addLostLease(Started job, LostLease lease) {
    EarlierAttempts.Builder all = read(job).toBuilder().addLost(lease);
    write(job, (all.getLostCount() > MOST_KEPT ? all.removeLost(0) : all).build());
  }

  /** Leaves room for the last attempt among those that are kept. */
  public void add(Started job, Attempt attempt) {
    JobSpec spec = job.batch.spec();
    List<Attempt> all = new ArrayList<>(of(job));
    all.add(attempt);
    for (int place = 0; all.size() >= KEPT && place < all.size() - 1; ) {
      if (bearsOnVerdict(all, place, spec) || isRecentStrike(all, place)) {
        place++;
      } else {
        unlist(all, place);
      }
    }
    while (all.size() >= (now.format < 10 ? KEPT : MOST_KEPT)) {
      unlist(all, all.size() - 2);
      if (now.format >= 10) {
        letNoRunPass(all, spec);
      }
    }
    write(job, all);
  }

  /**
   * Other hand-backs must not push these out, or chance would excuse the job's strikes for ever.
   */
  private static boolean isRecentStrike(List<Attempt> all, int place) {
    return all.get(place).getStrike()
        && !Strikes.areBeyondChance(all.subList(place + 1, all.size()));
  }

  private void unlist(List<Attempt> all, int place) {
    Attempt dropped = all.remove(place);
    if (now.format >= 8) {
      Attempt next = all.get(place);
      long ms = dropped.getUnlistedRunMs() + RunTime.of(dropped).ms() + next.getUnlistedRunMs();
      boolean hadReports =
          next.getUnlistedReports() || dropped.getUnlistedReports() || hasCases(dropped);
      all.set(place, next.toBuilder().setUnlistedRunMs(ms).setUnlistedReports(hadReports).build());
    }
  }

  /** A comparison needs them. Only attempts of formats from 11 have reports. */
  private static boolean hasCases(Attempt attempt) {
    return attempt.getReport().getCounts().getTotal() > 0 && !attempt.getErased();
  }

  /** Whether it alone names cases that a pass must have, or makes a pass flaky. */
  private boolean bearsOnVerdict(List<Attempt> all, int place, JobSpec spec) {
    Attempt attempt = all.get(place);
    List<Attempt> later = all.subList(place + 1, all.size());
    return (attempt.hasFailedCases() && (now.format < 10 || owesMore(attempt, later, spec)))
        || (hasCases(attempt) && later.stream().filter(Attempts::hasCases).count() < KEPT - 1)
        || (attempt.getFailedUnheard() && later.stream().noneMatch(Attempt::getFailedUnheard))
        || (attempt.getFailedInDoubt() && later.stream().noneMatch(Attempt::getFailedInDoubt));
  }

  private static boolean owesMore(Attempt attempt, List<Attempt> later, JobSpec spec) {
    return Retries.isFailure(attempt, spec)
        && later.stream()
            .filter(it -> standsForGood(it, spec) || areErasedTogether(it, attempt, spec))
            .noneMatch(it -> it.getFailedCases().equals(attempt.getFailedCases()));
  }

  private static boolean standsForGood(Attempt attempt, JobSpec spec) {
    return Retries.isFailure(attempt, spec) && !mayBeErased(attempt, spec);
  }

  private static boolean mayBeErased(Attempt attempt, JobSpec spec) {
    return attempt.getFailedInDoubt() && !Retries.usesOne(attempt, spec);
  }

  private static boolean areErasedTogether(Attempt one, Attempt other, JobSpec spec) {
    return mayBeErased(one, spec)
        && mayBeErased(other, spec)
        && one.getWorker().equals(other.getWorker());
  }

  private static void letNoRunPass(List<Attempt> all, JobSpec spec) {
    int place = Math.max(0, Iterables.indexOf(all, it -> standsForGood(it, spec)));
    Attempt.Builder first = all.get(place).toBuilder();
    if (!first.getFailedCases().getNamesList().contains(UNLISTED_CASES)) {
      first.getFailedCasesBuilder().addNames(UNLISTED_CASES);
      all.set(place, first.build());
    }
  }

  /** Marks the attempts that failed in doubt of a machine, which has been found broken. */
  public void erase(Started job, String worker, IntPredicate epochs) {
    List<Attempt> all = new ArrayList<>(of(job));
    all.replaceAll(
        it ->
            it.getFailedInDoubt() && it.getWorker().equals(worker) && epochs.test(it.getEpoch())
                ? it.toBuilder().setFailedInDoubt(false).setErased(true).build()
                : it);
    write(job, all);
  }

  /** Gives an attempt that failed in doubt its true outcome, as it has used a retry. */
  public void confirm(Started job, int epoch, Outcome outcome) {
    List<Attempt> all = new ArrayList<>(of(job));
    all.replaceAll(it -> it.getEpoch() == epoch ? it.toBuilder().setOutcome(outcome).build() : it);
    write(job, all);
  }

  /** Only for a lost attempt. One with a detail had left its result in time, or has this mark. */
  public void noteUnheardFailure(Started job, int epoch, int exitCode, String output) {
    List<Attempt> all = new ArrayList<>(of(job));
    for (int i = 0; i < all.size(); i++) {
      Attempt lost = all.get(i);
      if (lost.getEpoch() == epoch
          && lost.getOutcome() == Outcome.OUTCOME_LOST
          && lost.getDetail().isEmpty()) {
        all.set(
            i,
            lost.toBuilder()
                .setFailedUnheard(true)
                .setExitCode(exitCode)
                .setDetail(output)
                .build());
        write(job, all);
      }
    }
  }

  /** Returns whether that has taken a strike off. */
  public boolean noteOutlived(Started job, int epoch, boolean forgive) {
    List<Attempt> all = new ArrayList<>(of(job));
    int place = Iterables.indexOf(all, it -> it.getEpoch() == epoch);
    if (place < 0
        || all.get(place).getOutcome() != Outcome.OUTCOME_LOST
        || all.get(place).getOutlived()) {
      return false;
    }
    Attempt lost = all.get(place);
    boolean inCount = Strikes.among(all.subList(place, all.size())).size() <= job.losses();
    all.set(
        place, lost.toBuilder().setOutlived(true).setStrike(lost.getStrike() && !forgive).build());
    write(job, all);
    return lost.getStrike() && forgive && inCount;
  }

  private void write(Started job, List<Attempt> all) {
    write(job, read(job).toBuilder().clearAttempts().addAllAttempts(all).build());
  }

  private void write(Started job, EarlierAttempts all) {
    byte[] bytes = all.toByteArray();
    boolean stored = isStored(job) || bytes.length > BYTES_IN_MEMORY;
    if (stored) {
      store.put(key(job), bytes);
    }
    job.setAttempts(all.getAttemptsCount(), stored ? null : bytes);
  }

  /** For a job that ends. */
  public void drop(Started job) {
    if (isStored(job)) {
      store.delete(key(job));
    }
  }

  public static byte[] encode(List<Attempt> attempts) {
    return EarlierAttempts.newBuilder().addAllAttempts(attempts).build().toByteArray();
  }

  static List<Attempt> decode(byte[] attempts) {
    return Codecs.parse(EarlierAttempts.parser(), attempts).getAttemptsList();
  }

  private static boolean isStored(Started job) {
    return job.attemptCount() > 0 && job.attempts() == null;
  }

  private static byte[] key(Started job) {
    return TableKeys.attempts(job.batch.id, job.index);
  }
}
