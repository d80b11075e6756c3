package squall.core.command;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.List;
import squall.api.CaseReport;
import squall.api.CaseTrails;
import squall.api.OwedCase;
import squall.api.OwedCase.Standing;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.LostLeases;
import squall.core.proto.Ended;
import squall.core.proto.Finish;
import squall.core.proto.Verdict;
import squall.core.query.ObjectReads;
import squall.core.query.Owed;
import squall.core.state.JobTransitions;
import squall.core.state.PartitionView;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.results.Exits;
import squall.core.state.results.Records;
import squall.core.state.running.Started;

/**
 * What the holder of a lost lease says afterwards. It binds all that has not yet passed, as timely
 * word would, but uses no retry. A result never changes, so a pass that may have missed the failure
 * is put in doubt. See journal/late-word.md.
 */
final class LateWords {
  static final int FIRST_FORMAT = 12;

  private static final int NAMES_IN_NOTE = 3;

  private final State state;
  private final PartitionView view;
  private final Records records;
  private final JobTransitions transitions;

  LateWords(State state) {
    this.state = state;
    view = new PartitionView(state);
    records = state.records;
    transitions = state.transitions;
  }

  /** For a report that has met a stale epoch. */
  void take(Finish word) {
    Batch batch = state.batches.find(word.getBatch());
    int index = word.getIndex();
    if (batch == null
        || !batch.all().contains(index)
        || !(word.hasOwed() || word.hasFailedUnheard() || word.hasOutlived())) {
      return;
    }
    Started job = batch.started(index);
    if (state.now.format() < FIRST_FORMAT) {
      if (job != null) {
        takeInOldFormat(job, word);
      }
    } else if (job != null) {
      if (transitions.lostLeases(job).wasHeld(word.getEpoch(), word.getHolder())) {
        owe(batch, word, job.epoch());
        noteOnAttempt(job, word);
      }
    } else {
      Ended record = records.find(batch.id, index);
      if (record != null && LostLeases.of(record).wasHeld(word.getEpoch(), word.getHolder())) {
        takeAfterEnd(batch, record, word);
      }
    }
  }

  private void takeInOldFormat(Started job, Finish word) {
    if (word.hasOwed() && word.getEpoch() <= job.epoch() && hasReports(job.batch)) {
      records.owed.addLateInOldFormat(job, word.getEpoch(), word.getOwed().getCasesList());
    }
    noteOnAttempt(job, word);
  }

  private void owe(Batch batch, Finish word, int heardIn) {
    if (hasReports(batch) && word.hasOwed()) {
      records.owed.addLate(
          batch.id, word.getIndex(), word.getEpoch(), heardIn, word.getOwed().getCasesList());
    } else if (hasReports(batch) && word.hasFailedUnheard()) {
      records.owed.recordLate(batch.id, word.getIndex(), word.getEpoch(), heardIn);
    }
  }

  private void noteOnAttempt(Started job, Finish word) {
    if (word.hasFailedUnheard()) {
      Verdict failure = word.getFailedUnheard();
      transitions.noteUnheardFailure(
          job, word.getEpoch(), failure.getExitCode(), Endings.tail(failure.getOutput()));
    }
    if (!word.hasOwed()) {
      // Its worker is alive, so the job did not kill that machine.
      int grants = job.epoch() - job.skippedEpochs() - (job.isRunning() ? 1 : 0);
      boolean forgives = StrikeRule.forgivesOutlived(grants, transitions.earlierAttempts(job));
      transitions.noteOutlived(job, word.getEpoch(), forgives);
    }
  }

  private void takeAfterEnd(Batch batch, Ended record, Finish word) {
    int index = word.getIndex();
    boolean hasSucceeded = batch.succeeded().contains(index);
    if (word.hasOutlived()
        || !(hasSucceeded || BatchIds.isSweep(batch.id))
        // That very attempt has passed, and another holder has only recorded it.
        || (hasSucceeded && report(batch, record).getEpoch() == word.getEpoch())) {
      return;
    }
    owe(batch, word, CaseTrails.AFTER_END);
    List<OwedCase> late =
        records.owed.of(batch.id, index).stream()
            .filter(it -> it.getHeardInEpoch() == CaseTrails.AFTER_END)
            .toList();
    if (hasSucceeded) {
      holdPassTo(batch, record, late, word);
    } else if (batch.cancelReason(index) != null
        && (word.hasFailedUnheard() || records.owed.showsFailure(batch.id, index))) {
      transitions.noteFailureBeforeCancel(batch, index);
    }
    if (!late.isEmpty() && !batch.waived().contains(index)) {
      holdRerunsTo(batch, index, late);
    }
  }

  private void holdPassTo(Batch batch, Ended record, List<OwedCase> late, Finish word) {
    int index = record.getIndex();
    boolean hasSkipped = batch.skipped().contains(index);
    List<OwedCase> missed = hasSkipped ? late : CaseTrails.missedBy(report(batch, record), late);
    List<OwedCase> shown =
        late.stream().filter(it -> it.getStanding() != Standing.STANDING_UNSPECIFIED).toList();
    if (!missed.isEmpty()) {
      note(batch, index, describe(missed), /* isAnswered= */ false);
    } else if (!shown.isEmpty()) {
      note(batch, index, describe(shown), /* isAnswered= */ true);
    } else if (word.hasFailedUnheard()) {
      String what =
          "Its attempt of epoch %d had failed with exit code %d"
              .formatted(word.getEpoch(), word.getFailedUnheard().getExitCode());
      note(batch, index, what, !hasSkipped);
    }
  }

  /** A rerun that skipped itself replaces no failure, so only passes need this. */
  private void holdRerunsTo(Batch run, int index, List<OwedCase> late) {
    String id = new JobId(run.id, index).toString();
    List<OwedCase> ofRun = late.stream().map(it -> it.toBuilder().setRun(id).build()).toList();
    List<Batch> runs = Owed.sameTests(view, run, index, view.endedAt(run, index));
    for (Batch rerun : runs) {
      if (mayStandOver(rerun, run, index, runs)
          && rerun.succeeded().contains(index)
          && !rerun.skipped().contains(index)) {
        CaseReport pass = report(rerun, requireNonNull(records.find(rerun.id, index)));
        if (!pass.getHeldToList().contains(Owed.nameOfLate(id, late))) {
          putInDoubt(rerun, index, CaseTrails.missedBy(pass, ofRun));
        }
      }
    }
  }

  /** An older run does if it ended after this one, or after a newer one. */
  private static boolean mayStandOver(Batch other, Batch run, int index, List<Batch> runs) {
    return other.id > run.id
        || (other.id < run.id
            && !other.failedAfter().isEmpty()
            && runs.stream().anyMatch(it -> it.id >= run.id && Owed.failedAfter(other, it, index)));
  }

  /** Whether the job must run again, so that a worker holds it to the whole list. */
  boolean voids(Started job, Verdict result) {
    if (!Results.isOpenPass(job, result)) {
      return false;
    }
    if (state.now.format() >= FIRST_FORMAT) {
      return !missedBy(job, result).isEmpty();
    }
    CaseReport report = result.getStored().getReport();
    int epoch = report.getEpoch() == 0 ? job.epoch() : report.getEpoch();
    return report.getCounts().getSkipped() > 0
        && records.owed.of(job.batch.id, job.index).stream()
            .anyMatch(it -> it.getHeardInEpoch() >= epoch);
  }

  /** The late failures that a result may have missed. One that skips itself fails for any. */
  List<OwedCase> missedBy(Started job, Verdict result) {
    if (state.now.format() < FIRST_FORMAT
        || !hasReports(job.batch)
        || !Exits.passed(job, result)
        || result.getExitCode() != 0) {
      return List.of();
    }
    CaseReport report = result.getStored().getReport();
    return CaseTrails.missedBy(report, Owed.unknownTo(view, job, report));
  }

  /** For a job that has succeeded. Its reruns owe those failures. */
  void putInDoubt(Batch batch, int index, List<OwedCase> missed) {
    if (!missed.isEmpty()) {
      records.owed.keepForReruns(batch.id, index, missed);
      note(batch, index, describe(missed), /* isAnswered= */ false);
    }
  }

  private void note(Batch batch, int index, String what, boolean isAnswered) {
    if (!batch.inDoubt().contains(index)) {
      String rest = isAnswered ? "" : " This run may have skipped that, or left it out.";
      records.setLastWords(
          batch.id, index, what + ", which the servers heard only after this run." + rest);
      transitions.noteFailureAfterPass(batch, index, isAnswered);
    }
  }

  private static String describe(List<OwedCase> late) {
    OwedCase first = late.getFirst();
    List<OwedCase> some = late.subList(0, Math.min(NAMES_IN_NOTE, late.size()));
    return "%s%s had failed in %s"
        .formatted(
            String.join(", ", Lists.transform(some, it -> it.getFailed().getName())),
            some.size() < late.size() ? " and more" : "",
            first.getRun().isEmpty() ? "its attempt of epoch " + first.getEpoch() : first.getRun());
  }

  private CaseReport report(Batch batch, Ended record) {
    return ObjectReads.stored(view, batch.id, record).getReport();
  }

  private static boolean hasReports(Batch batch) {
    return batch.settings().shape().getReports();
  }
}
