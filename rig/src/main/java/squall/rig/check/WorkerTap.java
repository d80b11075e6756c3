package squall.rig.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Outputs;
import squall.api.Rejection;
import squall.api.RenewalAnswer;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.rig.history.Ending;
import squall.rig.history.Event;
import squall.rig.history.Granted;
import squall.rig.history.Mark;

/**
 * Turns one machine's traffic on the Work stream into history. It takes the messages' word and not
 * the worker's, so it would show a fault of the worker too. One thread owns it.
 */
public final class WorkerTap {
  private record LeaseId(String job, int epoch) {}

  private static final class Held {
    /** Once it is being ended, word that it is lost may only be an echo of that. */
    boolean ending;

    long lastSequence;
    long firstSentMs;
  }

  private final int machine;
  private final Function<Lease, Granted.@Nullable Builder> describe;
  private final Consumer<Event> history;
  private final Map<LeaseId, Held> held = new HashMap<>();
  private final Long2ObjectOpenHashMap<Event.Builder> unanswered = new Long2ObjectOpenHashMap<>(2);

  /**
   * Starts with no leases.
   *
   * @param describe says which job of the workload a lease is for, or gives null if it is for none
   */
  public WorkerTap(
      int machine, Function<Lease, Granted.@Nullable Builder> describe, Consumer<Event> history) {
    this.machine = machine;
    this.describe = describe;
    this.history = history;
  }

  /** The worker has given up its stream, and will send again whatever was not answered. */
  public void streamEnded() {
    unanswered.clear();
  }

  public void sent(WorkerMessage message, long nowMs) {
    for (Report report : message.getReportsList()) {
      noteWithheld(
          report.hasRelease() ? report.getRelease().getProvisional() : report.getProvisional(),
          nowMs);
      Event.Builder ifAccepted = ifAccepted(report, nowMs);
      if (ifAccepted != null) {
        unanswered.put(report.getId(), ifAccepted.setSentMs(firstSentMs(ifAccepted, nowMs)));
      }
    }
  }

  private void noteWithheld(CompleteRequest failure, long nowMs) {
    if (failure.hasWithheldSave()) {
      CheckpointRequest save = failure.getWithheldSave();
      history.accept(
          event(save.getId(), save.getEpoch(), nowMs)
              .setWithheld(Evidence.savePoint(save.getId(), save.getSequence(), save.getData()))
              .build());
    }
  }

  public void received(ServerMessage message, long nowMs) {
    for (int i = 0; i < message.getAcceptedCount(); i++) {
      accepted(unanswered.remove(message.getAccepted(i)), nowMs);
    }
    for (Rejection rejection : message.getRejectedList()) {
      rejected(unanswered.remove(rejection.getId()), rejection.getKind(), nowMs);
    }
    for (RenewalAnswer answer : message.getRenewalsList()) {
      for (var lost : answer.getLostList()) {
        LeaseId id = new LeaseId(lost.getJobId(), lost.getEpoch());
        Held lease = held.get(id);
        if (lease != null && !lease.ending) {
          over(id, lost.getCancelled() ? Mark.MARK_TOLD_CANCELLED : Mark.MARK_TOLD_LOST, nowMs);
        }
      }
    }
    message.getLeasesList().forEach(lease -> granted(lease, nowMs));
  }

  private void granted(Lease lease, long nowMs) {
    Granted.Builder grant = describe.apply(lease);
    if (grant == null) {
      return;
    }
    held.put(new LeaseId(lease.getJobId(), lease.getEpoch()), new Held());
    grant.setRecords(lease.hasProvisional());
    if (lease.hasCheckpoint()) {
      var from = lease.getCheckpoint();
      grant.setResume(Evidence.savePoint(lease.getJobId(), from.getSequence(), from.getData()));
    }
    history.accept(event(lease.getJobId(), lease.getEpoch(), nowMs).setGranted(grant).build());
  }

  private Event.@Nullable Builder ifAccepted(Report report, long nowMs) {
    return switch (report.getKindCase()) {
      case CHECKPOINT -> {
        CheckpointRequest save = report.getCheckpoint();
        yield event(save.getId(), save.getEpoch(), nowMs)
            .setSaved(Evidence.savePoint(save.getId(), save.getSequence(), save.getData()));
      }
      case COMPLETE -> finished(report.getComplete(), nowMs);
      case RELEASE ->
          event(report.getRelease().getId(), report.getRelease().getEpoch(), nowMs)
              .setMark(report.getRelease().getMoved() ? Mark.MARK_MOVED : Mark.MARK_RELEASED);
      case PROVISIONAL, OWE, KIND_NOT_SET -> null;
    };
  }

  private Event.Builder finished(CompleteRequest result, long nowMs) {
    boolean failed =
        result.getExitCode() != 0 || result.getOutcome() != Outcome.OUTCOME_UNSPECIFIED;
    Ending ending =
        Evidence.ending(
            result.getId(), result.getEpoch(), result.getExitCode(), Outputs.of(result), failed);
    if (!ending.getSigned()) {
      history.accept(event(result.getId(), result.getEpoch(), nowMs).setUnsigned(ending).build());
    }
    return event(result.getId(), result.getEpoch(), nowMs).setFinished(ending);
  }

  /** A repeated report may have taken effect at any time since it was first sent. */
  private long firstSentMs(Event.Builder report, long nowMs) {
    Held lease = held.get(new LeaseId(report.getJob(), report.getEpoch()));
    if (lease == null) {
      return nowMs;
    }
    long sequence = report.getSaved().getSequence();
    if (!lease.ending && (!report.hasSaved() || sequence > lease.lastSequence)) {
      lease.firstSentMs = nowMs;
      lease.lastSequence = sequence;
      lease.ending = !report.hasSaved();
    }
    return lease.firstSentMs;
  }

  private void accepted(Event.@Nullable Builder report, long nowMs) {
    if (report != null) {
      history.accept(report.setAtMs(nowMs).build());
      if (!report.hasSaved()) {
        held.remove(new LeaseId(report.getJob(), report.getEpoch()));
      }
    }
  }

  private void rejected(Event.@Nullable Builder report, Rejection.Kind kind, long nowMs) {
    boolean stale = kind == Rejection.Kind.KIND_STALE;
    if (report == null || (!stale && kind != Rejection.Kind.KIND_CANCELLED)) {
      return;
    }
    LeaseId id = new LeaseId(report.getJob(), report.getEpoch());
    Held lease = held.get(id);
    if (stale) {
      history.accept(event(id.job(), id.epoch(), nowMs).setMark(Mark.MARK_STALE_REPORT).build());
    }
    if (lease == null || (lease.ending && report.hasSaved())) {
      return;
    }
    // A repeated release is refused as stale, which is no loss.
    Mark ifStale = report.hasMark() ? Mark.MARK_RELEASE_REFUSED : Mark.MARK_TOLD_LOST;
    over(id, stale ? ifStale : Mark.MARK_TOLD_CANCELLED, nowMs);
  }

  private void over(LeaseId lease, Mark why, long nowMs) {
    held.remove(lease);
    history.accept(event(lease.job(), lease.epoch(), nowMs).setMark(why).build());
  }

  private Event.Builder event(String job, int epoch, long nowMs) {
    return Event.newBuilder().setAtMs(nowMs).setJob(job).setEpoch(epoch).setMachine(machine);
  }
}
