package squall.core.command;

import squall.api.Outcome;
import squall.api.OwedCases;
import squall.core.model.BatchIds;
import squall.core.proto.Ended;
import squall.core.proto.Verdict;
import squall.core.query.Owed;
import squall.core.state.JobTransitions;
import squall.core.state.PartitionView;
import squall.core.state.State;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.results.Records;
import squall.core.state.running.Started;

/** Keeps what a job with reports owes in step with its workers' reports and its attempts' ends. */
final class Owing {
  private final PartitionView view;
  private final Batches batches;
  private final Records records;
  private final JobTransitions transitions;

  Owing(State state) {
    view = new PartitionView(state);
    batches = state.batches;
    records = state.records;
    transitions = state.transitions;
  }

  /**
   * The sender holds the job's lease of this epoch, or held it when the job was cancelled. A report
   * may come twice.
   */
  void add(long batchId, int index, int epoch, OwedCases added) {
    Batch batch = batches.find(batchId);
    if (batch == null || !batch.settings().shape().getReports()) {
      return;
    }
    Started job = batch.started(index);
    if (job != null) {
      records.owed.add(batchId, index, epoch, job.worker(), added.getCasesList());
      return;
    }
    // Only a rerun can still be held to it.
    Ended record = records.find(batchId, index);
    if (record != null && BatchIds.isSweep(batchId)) {
      records.owed.add(batchId, index, epoch, record.getWorker(), added.getCasesList());
      if (records.owed.showsFailure(batchId, index)) {
        transitions.noteFailureBeforeCancel(batch, index);
      }
    }
  }

  /** A failure shows that no shutdown has caused what its attempt showed last. */
  void onEnding(Started job, Ending ending) {
    if (!job.batch.settings().shape().getReports()) {
      return;
    }
    switch (ending) {
      case Ending.Completed(Verdict result) when result.getOutcome() != Outcome.OUTCOME_SUCCEEDED ->
          onFailure(job, result);
      case Ending.Aborted(Verdict result) -> onFailure(job, result);
      case Ending.Referred it -> onFailure(job, it.failure());
      case Ending.Troubled it when it.exited() ->
          transitions.recordFailure(job, it.report(), /* countsCrash= */ false);
      case Ending.Erased it -> {
        transitions.recordFailure(job, it.report(), /* countsCrash= */ false);
        transitions.eraseOwedCases(job);
      }
      default -> {}
    }
  }

  private void onFailure(Started job, Verdict failure) {
    transitions.recordFailure(job, failure, /* countsCrash= */ true);
    records.owed.inherit(job, Owed.of(view, job).getCasesList());
  }
}
