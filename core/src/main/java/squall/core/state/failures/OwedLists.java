package squall.core.state.failures;

import com.google.common.collect.Comparators;
import com.google.protobuf.CodedOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import squall.api.CaseReport;
import squall.api.CaseTrails;
import squall.api.Crashes;
import squall.api.Limits;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.api.OwedCases;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.OwedKeys;
import squall.core.model.Store;
import squall.core.proto.Verdict;
import squall.core.state.TableKeys;
import squall.core.state.running.Started;

/**
 * The failures that each job's reports have shown, in any of its attempts. No ending removes one: a
 * save names those that its work has cleared, and a pass ends the job. The list of a job that did
 * not pass stays with its record, for its reruns.
 */
public final class OwedLists {
  /** It takes the place of all that a full list has no room for. */
  public static final OwedCase TOO_MANY =
      OwedKeys.unknown(
          "(more failed cases than the %d MiB that a job can owe)"
              .formatted(Limits.OWED_CASES_BYTES >> 20));

  private final Store store;

  public OwedLists(Store store) {
    this.store = store;
  }

  /** Those that a run must clear, oldest first. */
  public List<OwedCase> of(long batch, int index) {
    return read(batch, index).values().stream()
        .filter(it -> it.getKind() != Kind.KIND_WITHDRAWN && !isCrashInDoubt(it))
        .toList();
  }

  /** Whether its list makes a pass flaky. */
  public boolean showsFailure(long batch, int index) {
    return of(batch, index).stream()
        .filter(it -> it.getRun().isEmpty())
        .anyMatch(it -> it.getStanding() != Standing.STANDING_UNSPECIFIED && !it.getErased());
  }

  /** A rerun that fails keeps what it owes for other runs, since those may be deleted before it. */
  public void inherit(Started job, List<OwedCase> owed) {
    List<OwedCase> ofOthers = owed.stream().filter(it -> !it.getRun().isEmpty()).toList();
    if (!ofOthers.isEmpty()) {
      change(
          job.batch.id,
          job.index,
          all ->
              ofOthers.forEach(
                  it ->
                      all.putIfAbsent(
                          it.getKey(),
                          it.toBuilder().clearEpoch().clearHeardInEpoch().clearWorker().build())));
    }
  }

  /** Its attempt has not ended as a failure, so a signal of ours or a shutdown may be its cause. */
  private static boolean isCrashInDoubt(OwedCase owed) {
    return owed.getKind() == Kind.KIND_CRASH && owed.getStanding() == Standing.STANDING_UNSPECIFIED;
  }

  /** Takes what an attempt has shown. A message may come twice, or after a later one. */
  public void add(long batch, int index, int epoch, String worker, List<OwedCase> shown) {
    change(
        batch,
        index,
        all -> {
          all.values().removeIf(it -> it.getEpoch() != epoch && isSpent(it));
          for (OwedCase one : shown) {
            OwedCase own =
                one.toBuilder().clearHeardInEpoch().setEpoch(epoch).setWorker(worker).build();
            all.merge(one.getKey(), own, OwedLists::later);
          }
        });
  }

  /**
   * Takes what an attempt has shown whose lease was lost. It takes nothing back, since a pass may
   * be in doubt by then. So one that may be withdrawn only ever forbids a skip.
   *
   * @param heardIn as {@code heard_in_epoch}
   */
  public void addLate(long batch, int index, int epoch, int heardIn, List<OwedCase> shown) {
    change(
        batch,
        index,
        all -> {
          for (OwedCase one : shown) {
            if (one.getKind() != Kind.KIND_WITHDRAWN) {
              OwedCase.Builder late = one.toBuilder().setEpoch(epoch).setHeardInEpoch(heardIn);
              late.setStanding(
                  mayYetBeExcused(one) ? Standing.STANDING_UNSPECIFIED : one.getStanding());
              all.merge(one.getKey(), late.build(), OwedLists::withLate);
            }
          }
        });
  }

  private static boolean mayYetBeExcused(OwedCase owed) {
    return owed.getKind() == Kind.KIND_SUBTEST || owed.getPlaceholder();
  }

  private static OwedCase withLate(OwedCase known, OwedCase sent) {
    boolean isNewer =
        sent.getEpoch() == known.getEpoch()
            ? sent.getReading() > known.getReading()
            : sent.getEpoch() > known.getEpoch();
    if (known.getKind() == Kind.KIND_WITHDRAWN) {
      return isNewer || sent.getEpoch() != known.getEpoch() ? sent : known;
    }
    // A rerun has no save that could have cleared it, so a new sighting asks no more of that.
    boolean asksMore =
        sent.getStandingValue() > known.getStandingValue()
            || (isNewer && sent.getHeardInEpoch() != CaseTrails.AFTER_END);
    return asksMore
        ? together(isNewer ? sent : known, isNewer ? known : sent)
            .setHeardInEpoch(sent.getHeardInEpoch())
            .build()
        : known;
  }

  /** As {@link #record}, for an attempt whose lease was lost. */
  public void recordLate(long batch, int index, int epoch, int heardIn) {
    Predicate<OwedCase> rises =
        it ->
            it.getEpoch() == epoch
                && it.getStanding() == Standing.STANDING_UNSPECIFIED
                && it.getKind() != Kind.KIND_WITHDRAWN
                && !it.getAfterSignal()
                && !mayYetBeExcused(it);
    change(
        batch,
        index,
        all ->
            all.replaceAll(
                (_, it) ->
                    rises.test(it)
                        ? it.toBuilder()
                            .setStanding(Standing.STANDING_SHOWN)
                            .setHeardInEpoch(heardIn)
                            .build()
                        : it));
  }

  /** For a job that has just passed without these, and whose list has gone. */
  public void keepForReruns(long batch, int index, List<OwedCase> missed) {
    change(
        batch,
        index,
        all ->
            missed.forEach(
                it ->
                    all.put(
                        it.getKey(),
                        it.toBuilder().setHeardInEpoch(CaseTrails.AFTER_END).build())));
  }

  /** Up to format 11, late failures only forbade a skip, and changed nothing that was listed. */
  public void addLateInOldFormat(Started job, int epoch, List<OwedCase> shown) {
    change(
        job.batch.id,
        job.index,
        all -> {
          for (OwedCase one : shown) {
            if (one.getKind() == Kind.KIND_UNSPECIFIED || one.getKind() == Kind.KIND_SUBTEST) {
              OwedCase.Builder late = one.toBuilder().clearStanding().clearWorker().setEpoch(epoch);
              all.merge(
                  one.getKey(),
                  late.setHeardInEpoch(job.epoch()).build(),
                  (known, sent) -> known.getKind() == Kind.KIND_WITHDRAWN ? sent : known);
            }
          }
        });
  }

  /** Once another attempt has run, no message or verdict can refer to it. */
  private static boolean isSpent(OwedCase owed) {
    return owed.getKind() == Kind.KIND_WITHDRAWN
        || (isCrashInDoubt(owed) && owed.getHeardInEpoch() == 0);
  }

  private static OwedCase later(OwedCase known, OwedCase sent) {
    boolean isLate = known.getEpoch() == sent.getEpoch() && known.getReading() > sent.getReading();
    if (known.getKind() == Kind.KIND_WITHDRAWN) {
      return isLate ? known : sent;
    }
    if (sent.getKind() == Kind.KIND_WITHDRAWN) {
      return isLate || !mayBeWithdrawn(known) ? known : sent;
    }
    return together(isLate ? known : sent, isLate ? sent : known).build();
  }

  private static boolean mayBeWithdrawn(OwedCase owed) {
    return owed.getKind() == Kind.KIND_SUBTEST
        || (owed.getStanding() != Standing.STANDING_RECORDED
            && (owed.getAlone() || (owed.getFailed().hasScope() && !owed.getProgram().isEmpty())));
  }

  /** The first of two with one key, with all that either says against the job. */
  public static OwedCase.Builder together(OwedCase first, OwedCase other) {
    boolean firstCounts = first.getStanding() != Standing.STANDING_UNSPECIFIED;
    return first.toBuilder()
        .setStanding(Comparators.max(first.getStanding(), other.getStanding()))
        .setAlone(first.getAlone() && other.getAlone())
        .setErased(other.getErased() && (first.getErased() || !firstCounts))
        .setWorker(first.getWorker().equals(other.getWorker()) ? first.getWorker() : "");
  }

  /**
   * An attempt has failed, so all that it showed before any signal of ours is the job's own.
   *
   * @param failure how its command ended, perhaps under an earlier lease
   * @param countsCrash its machine is not known to have been at fault
   * @param saved what 0.5.0 had kept in its checkpoint, which the job's end would drop
   */
  void record(Started job, Verdict failure, boolean countsCrash, List<OwedCase> saved) {
    CaseReport report = failure.getStored().getReport();
    Predicate<OwedCase> isItsOwn =
        it ->
            (it.getEpoch() == job.epoch() || it.getEpoch() == report.getEpoch())
                && it.getEpoch() != 0
                && !it.getAfterSignal()
                && (countsCrash || it.getKind() != Kind.KIND_CRASH);
    change(
        job.batch.id,
        job.index,
        all -> {
          saved.forEach(it -> all.putIfAbsent(it.getKey(), it));
          // Its worker has sent no crash if it never read the reports, or is one of 0.5.0.
          if (countsCrash
              && report.getEpoch() == 0
              && Crashes.isOne(
                  job.batch.spec(), failure.getOutcome(), failure.getExitCode(), report)) {
            OwedCase.Builder crash = Crashes.owed(failure.getOutcome()).setWorker(job.worker());
            OwedCase owed =
                OwedKeys.keyed(
                    crash.setEpoch(job.epoch()), new JobId(job.batch.id, job.index).toString());
            all.put(owed.getKey(), owed);
          }
          all.replaceAll(
              (_, it) ->
                  isItsOwn.test(it)
                      ? it.toBuilder().setStanding(Standing.STANDING_RECORDED).build()
                      : it);
        });
  }

  /**
   * A machine was found broken. The cases that it failed may have failed truly, so they stay owed.
   * Its crashes go, or every suite with a standing skip would fail for it.
   */
  public void erase(Started job, String worker) {
    change(
        job.batch.id,
        job.index,
        all -> {
          all.values().removeIf(it -> it.getWorker().equals(worker) && it.getForbidsSkips());
          all.replaceAll(
              (_, it) ->
                  it.getWorker().equals(worker) ? it.toBuilder().setErased(true).build() : it);
        });
  }

  void drop(Started job) {
    change(job.batch.id, job.index, Map::clear);
  }

  private void change(long batch, int index, Consumer<Map<Long, OwedCase>> change) {
    Map<Long, OwedCase> before = read(batch, index);
    Map<Long, OwedCase> after = new LinkedHashMap<>(before);
    change.accept(after);
    if (after.isEmpty() && !before.isEmpty()) {
      store.delete(TableKeys.owed(batch, index));
    } else if (!after.equals(before)) {
      store.put(TableKeys.owed(batch, index), bounded(after.values()).build().toByteArray());
    }
  }

  /** As many as fit, and then {@link #TOO_MANY}. */
  public static OwedCases.Builder bounded(Iterable<OwedCase> all) {
    OwedCases.Builder kept = OwedCases.newBuilder();
    long room = Limits.OWED_CASES_BYTES - 2L * TOO_MANY.getSerializedSize();
    boolean isFull = false;
    for (OwedCase one : all) {
      room -= CodedOutputStream.computeMessageSize(OwedCases.CASES_FIELD_NUMBER, one);
      isFull |= room < 0 || one.getKey() == TOO_MANY.getKey();
      if (room >= 0 && one.getKey() != TOO_MANY.getKey()) {
        kept.addCases(one);
      }
    }
    return isFull ? kept.addCases(TOO_MANY) : kept;
  }

  private Map<Long, OwedCase> read(long batch, int index) {
    byte[] stored = store.get(TableKeys.owed(batch, index));
    Map<Long, OwedCase> all = new LinkedHashMap<>();
    if (stored != null) {
      Codecs.parse(OwedCases.parser(), stored)
          .getCasesList()
          .forEach(it -> all.put(it.getKey(), it));
    }
    return all;
  }
}
