package squall.server.lease;

import static squall.server.call.Refusal.Kind.INVALID;

import java.util.Optional;
import squall.api.Checkpoint;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.Stored;
import squall.core.command.Finishes;
import squall.core.model.Codecs;
import squall.core.model.ObjectName;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Verdict;
import squall.server.jobs.input.References;
import squall.server.proto.StoreSetting;
import squall.server.route.CheckedReport;
import squall.server.store.ObjectStore;

/** What is left of a report whose store has gone, for good or for now, since its upload. */
public final class LateReports {
  private LateReports() {}

  /** A result then lacks its files, and a checkpoint is refused. */
  public static CheckedReport withoutLostObjects(CheckedReport report, StoreSetting store) {
    return switch (report) {
      case CheckedReport _ when store.getOldestTurn() == 0 -> report;
      case CheckedReport.Checkpoint save -> checked(save, store);
      case CheckedReport.Finish end -> checked(end, store);
    };
  }

  private static CheckedReport checked(CheckedReport.Checkpoint save, StoreSetting store) {
    ObjectRef object =
        save.wrapped()
            ? Codecs.parse(Checkpoint.parser(), save.data()).getObject()
            : Codecs.parse(ObjectRef.parser(), save.data());
    if (object.hasGeneration()
        && isLost(References.parse(object.getName()), object.getGeneration(), store)) {
      throw INVALID.because("That checkpoint's store has been given up. Upload it again.");
    }
    return save;
  }

  private static CheckedReport checked(CheckedReport.Finish end, StoreSetting store) {
    Finish finish = Codecs.parse(Commands.parser(), end.commands()).getFinishes(0);
    Verdict.Builder result = Finishes.result(finish).toBuilder();
    Stored stored = result.getStored();
    // An earlier attempt's objects were checked when its own lease reported them.
    boolean lost =
        References.filesOf(stored)
            .anyMatch(
                it ->
                    it instanceof ObjectName.Leased own
                        && own.epoch() == finish.getEpoch()
                        && isLost(own, stored.getGeneration(), store));
    if (!lost || !stored.hasGeneration()) {
      return end;
    }
    dropFiles(result);
    Commands.Builder commands =
        Commands.newBuilder().addFinishes(Finishes.withResult(finish, result.build()));
    return new CheckedReport.Finish(end.job(), commands.build().toByteString(), true);
  }

  /** A place that is given up moves to another store, and one that is emptied has a new turn. */
  private static boolean isLost(ObjectName object, int turn, StoreSetting store) {
    return turn < store.getOldestTurn()
        && store.getPlacesList().stream()
            .filter(it -> it.getFolder().equals(object.cluster()) && it.getTurn() == turn)
            .noneMatch(
                it ->
                    ObjectStore.folderOf(it.getClusterId(), it.getLocation())
                        .equals(it.getFolder()));
  }

  /** The failure in a report, if it has one, as a provisional result that needs no store. */
  public static Optional<CheckedReport> bareFailure(CheckedReport.Finish end) {
    Finish finish = Codecs.parse(Commands.parser(), end.commands()).getFinishes(0);
    Verdict.Builder result = Finishes.result(finish).toBuilder();
    if (finish.hasLastWords() || result.getOutcome() == Outcome.OUTCOME_SUCCEEDED) {
      return Optional.empty();
    }
    if (References.filesOf(result.getStored()).findAny().isPresent()) {
      dropFiles(result);
    }
    if (result.getWithheldSave().getByReference()) {
      result.clearWithheldSave();
    }
    Commands.Builder bare = Commands.newBuilder();
    bare.addFinishesBuilder()
        .setBatch(finish.getBatch())
        .setIndex(finish.getIndex())
        .setEpoch(finish.getEpoch())
        .setHolder(finish.getHolder())
        .setProvisional(result);
    return Optional.of(new CheckedReport.Finish(end.job(), bare.build().toByteString(), false));
  }

  private static void dropFiles(Verdict.Builder result) {
    Stored.Builder rest = result.getStoredBuilder().clearFiles().clearLog().setLacksFiles(true);
    if (rest.hasReport()) {
      rest.getReportBuilder().clearList();
    }
  }
}
