package squall.core.command;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import squall.api.Verb;
import squall.core.filter.Fold;
import squall.core.model.Codecs;
import squall.core.proto.Act;
import squall.core.proto.BatchHeader;
import squall.core.proto.HeldSweeps;
import squall.core.proto.Notice;
import squall.core.proto.SweepDefinition;
import squall.core.state.State;
import squall.core.state.batch.Batch;

/**
 * Makes spread sweeps whole after a partition has gone back to an old copy of its log. A sweep's
 * home and each other partition tell one another that they hold it. One that has deleted it has the
 * other do so too. One that has lost it asks for its header, and makes its part again.
 *
 * <p>The jobs of such a part are cancelled: their rows may be lost too, and so is any cancel or
 * hold that they were under.
 */
final class LostSweeps {
  private final State state;
  private final BatchCommands submissions;
  private final BiConsumer<Batch, Act> actOn;

  /** At a sweep's home, {@code actOn} acts on all its parts. */
  LostSweeps(State state, BatchCommands submissions, BiConsumer<Batch, Act> actOn) {
    this.state = state;
    this.submissions = submissions;
    this.actOn = actOn;
  }

  void hearHeld(HeldSweeps held, int from) {
    for (long id : held.getSweepsList()) {
      Batch part = state.batches.find(id);
      if (part != null) {
        state.failureLimits.repeat(part, from);
        state.sweepActs.repeatAfter(id, held.getLastActsOrDefault(id, 0), from);
      } else {
        Notice.Builder answer = Notice.newBuilder().setTo(from).setSweep(id);
        state.outbox.post(
            state.prerequisites.wasDeleted(id) ? answer.setDeleted(true) : answer.setLacking(true));
      }
    }
    for (long id : held.getUnblockedList()) {
      Batch part = state.batches.find(id);
      if (part != null) {
        // Its home will not say again whether it may run, so it finds that out for itself.
        state.dependants.add(part);
      }
    }
  }

  void hearDeleted(long id) {
    for (Verb verb : List.of(Verb.VERB_CANCEL, Verb.VERB_DELETE)) {
      Batch part = state.batches.find(id);
      if (part != null) {
        actOn.accept(part, Act.newBuilder().setVerb(verb).setReason("it was deleted").build());
      }
    }
  }

  void hearLacking(long id, int from) {
    Batch part = state.batches.find(id);
    if (part == null) {
      return;
    }
    Optional<BatchHeader> header = submissions.headerWithIndexes(part);
    if (header.isPresent() || state.now.format() >= 5) {
      Notice.Builder answer = Notice.newBuilder().setTo(from).setSweep(id);
      state.outbox.post(answer.setReinstall(header.orElseGet(part::header)));
    }
  }

  /** A cancel for too many failures may come to a part that has since lost some of those. */
  void beforeCancel(Notice notice) {
    Batch part = state.batches.find(notice.getSweep());
    if (part != null
        && part.failed().getCardinality() < notice.getCountedFailures(state.now.partition)) {
      state.transitions.cancel(part, part.all(), Fold.LOST);
    }
  }

  void reinstall(long id, BatchHeader given) {
    if (state.batches.find(id) == null && !state.prerequisites.wasDeleted(id)) {
      withIndexes(given).ifPresent(header -> install(id, header));
      if (lacksIndexes(given.getSweep())) {
        state.batches.dropIndexes(id); // The guess holds for this partition alone.
      }
    }
  }

  /**
   * Nobody else knows which jobs a part had of a rerun from a format up to 3. So all that it may
   * have had count as lost. If its original is gone too, it stays missing.
   */
  private Optional<BatchHeader> withIndexes(BatchHeader header) {
    SweepDefinition sweep = header.getSweep();
    if (!lacksIndexes(sweep)) {
      return Optional.of(header);
    }
    return Optional.ofNullable(state.batches.find(sweep.getRerunOf()))
        .map(original -> sweep.toBuilder().setIndexBitmap(Codecs.encode(original.all())))
        .map(guessed -> header.toBuilder().setSweep(guessed).build());
  }

  private static boolean lacksIndexes(SweepDefinition sweep) {
    return sweep.getIndexes().isEmpty() && sweep.getIndexBitmap().isEmpty();
  }

  private void install(long id, BatchHeader given) {
    boolean atHome = state.now.isHomeOf(id);
    boolean filesLost = atHome && state.files.lacks(given.getSpec());
    // A home has lost the key with the sweep, so that may name another by now.
    BatchHeader header = given.toBuilder().clearKey().setFilesLost(filesLost).build();
    Batch part = submissions.install(id, header, Fold.LOST);
    if (atHome) {
      state.files.share(part);
      state.dependants.add(part);
      state.repairs.tellHeld(List.of(id));
    }
    if (filesLost) {
      Act.Builder cancel = Act.newBuilder().setVerb(Verb.VERB_CANCEL);
      actOn.accept(part, cancel.setReason("its files were lost with a server").build());
    }
  }
}
