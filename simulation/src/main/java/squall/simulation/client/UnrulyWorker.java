package squall.simulation.client;

import io.grpc.Status;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Done;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.ReleaseRequest;
import squall.api.RenewReply;
import squall.api.RenewRequest;
import squall.api.RenewalAnswer;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.rig.check.WorkerTap;
import squall.rig.history.Mark;
import squall.simulation.check.Check;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/**
 * A worker made of single calls, which does all that the real one would not. It sleeps through its
 * leases, replays old checkpoints, and goes on reporting when a lease is long over.
 */
public final class UnrulyWorker {
  private static final int SLOTS = 3;

  private final Stage stage;
  private final Wire wire;
  private final WorkerTap tap;
  private final String name;
  private final Set<Holding> held = new LinkedHashSet<>();
  private final Map<LeaseRef, CompleteRequest> ignoredFailures = new HashMap<>();
  private long reports;
  private boolean stopped;

  public UnrulyWorker(Stage stage, Servers servers, double mishapChance) {
    this.stage = stage;
    wire = new Wire(stage, servers);
    wire.setMishapChance(mishapChance);
    int number = stage.history().machineJoined(SLOTS);
    name = "w" + number;
    tap =
        new WorkerTap(
            number,
            lease -> Script.describe(lease, stage.audit().truth()),
            stage.history()::workerHeard);
    // It deserves to lose leases, so it must never count as a healthy machine.
    stage.history().machineChanged(number, Mark.MARK_CUT_OFF);
    stage.repeat(stage.setup().leaseMs() / 5, () -> !isIdle(), this::renew);
    acquire();
  }

  /** Takes no more jobs, and behaves from now on. */
  public void stop() {
    stopped = true;
    wire.setMishapChance(0);
  }

  private boolean isIdle() {
    return stopped && held.isEmpty();
  }

  private void acquire() {
    if (stopped) {
      return;
    }
    LeaseRequest request =
        LeaseRequest.newBuilder()
            .setWorker(name)
            .setSlots(Math.max(1, SLOTS - held.size()))
            .setWaitMs(stage.any(List.of(0, 1_000, 8_000)))
            .build();
    wire.<LeaseReply>call(
        (front, caller) -> front.leases().acquire(request, caller),
        reply -> {
          if (reply.isOk()) {
            List<Lease> leases = reply.value().getLeasesList();
            hear(ServerMessage.newBuilder().addAllLeases(leases));
            leases.forEach(this::take);
          }
          stage.after(stage.between(10, 500) * (1L + held.size()), this::acquire);
        });
  }

  /**
   * It runs whatever command it is given, unless it could not tell what its pass would count as.
   */
  private void take(Lease lease) {
    if (!Script.isIn(lease)) {
      report(
          Report.newBuilder()
              .setComplete(under(lease, CompleteRequest.newBuilder().setExitCode(1))),
          _ -> {});
      return;
    }
    if (lease.getProvisional().getExitCode() != 0 && new Progress(lease).exitCode() == 0) {
      CompleteRequest failure =
          under(lease, lease.getProvisional().toBuilder().clearWithheldSave());
      if (lease.getSpec().getRetries() > 0) {
        report(Report.newBuilder().setComplete(failure), _ -> {});
        return;
      }
      stage.trace().count("kept failures that a holder ignored", 1);
      ignoredFailures.put(refOf(lease.getJobId(), lease.getEpoch()), failure);
    }
    stage.audit().cuts().started(lease);
    new Holding(lease).begin();
  }

  private static CompleteRequest under(Lease lease, CompleteRequest.Builder result) {
    return result.setId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
  }

  private void renew() {
    RenewRequest.Builder leases = RenewRequest.newBuilder();
    held.stream().filter(job -> !job.asleep).forEach(job -> leases.addLeases(job.ref()));
    RenewRequest request = leases.build();
    wire.<RenewReply>call(
        (front, caller) -> front.leases().renew(request, caller),
        reply -> {
          if (reply.isOk()) {
            var answer = RenewalAnswer.newBuilder().addAllLost(reply.value().getLostList());
            hear(ServerMessage.newBuilder().addRenewals(answer));
          }
        });
  }

  /** Insists on a report, and tells the history as if it had gone on a stream. */
  private void report(Report.Builder draft, Consumer<Boolean> accepted) {
    Report report = draft.setId(++reports).build();
    tap.sent(WorkerMessage.newBuilder().addReports(asItMustCount(report)).build(), stage.nowMs());
    wire.insist(
        callFor(report),
        reply -> {
          requireFound(reply);
          if (reply.isOk()) {
            hear(ServerMessage.newBuilder().addAccepted(report.getId()));
          }
          accepted.accept(reply.isOk());
        });
  }

  /** A pass under a lease that was to record a failure must leave that failure as the result. */
  private Report asItMustCount(Report report) {
    CompleteRequest sent = report.getComplete();
    CompleteRequest kept = ignoredFailures.get(refOf(sent.getId(), sent.getEpoch()));
    return kept == null ? report : report.toBuilder().setComplete(kept).build();
  }

  private static LeaseRef refOf(String job, int epoch) {
    return LeaseRef.newBuilder().setJobId(job).setEpoch(epoch).build();
  }

  private void requireFound(Reply<Done> reply) {
    boolean found = reply.code() != Status.Code.NOT_FOUND;
    stage.trace().require(found, Check.SAVED, "A report of a job that was granted got %s", reply);
  }

  private void hear(ServerMessage.Builder message) {
    tap.received(message.build(), stage.nowMs());
  }

  private static Wire.Call<Done> callFor(Report report) {
    return (front, caller) -> {
      switch (report.getKindCase()) {
        case CHECKPOINT -> front.leases().saveCheckpoint(report.getCheckpoint(), caller);
        case COMPLETE -> front.leases().complete(report.getComplete(), caller);
        case RELEASE -> front.leases().release(report.getRelease(), caller);
        case PROVISIONAL, OWE, KIND_NOT_SET ->
            throw new IllegalArgumentException("It has no call.");
      }
    };
  }

  /** One lease. It sends one report at a time. */
  private final class Holding {
    private final Progress progress;
    private final String job;
    private final int epoch;
    private long sequence;
    private boolean asleep;

    Holding(Lease lease) {
      progress = new Progress(lease);
      job = lease.getJobId();
      epoch = lease.getEpoch();
      sequence = lease.getCheckpoint().getSequence();
    }

    LeaseRef ref() {
      return refOf(job, epoch);
    }

    void begin() {
      held.add(this);
      work();
    }

    private void work() {
      int leaseMs = stage.setup().leaseMs();
      asleep = !stopped && stage.oneIn(12);
      int napMs = asleep ? stage.between(leaseMs - 500, leaseMs + 2_000) : 0;
      stage.after(progress.advance() + napMs, this::wake);
    }

    private void wake() {
      asleep = false;
      if (progress.isDone()) {
        report(result(), this::ended);
      } else if (!stopped && stage.oneIn(6)) {
        report(release(), _ -> ended(false));
      } else {
        report(checkpoint(++sequence), this::saved);
      }
    }

    private void saved(boolean accepted) {
      if (!accepted) {
        ended(false);
        return;
      }
      if (sequence > 1 && stage.oneIn(3)) {
        wire.call(
            callFor(checkpoint(sequence - 1).build()),
            reply ->
                stage
                    .trace()
                    .require(!reply.isOk(), Check.LATEST_CHECKPOINT, "%s took an old one.", job));
      }
      work();
    }

    private void ended(boolean won) {
      held.remove(this);
      if (won && progress.exitCode() == 0) {
        report(
            result(),
            again -> stage.trace().require(again, Check.ONE_RESULT, "%s refused its winner.", job));
      }
      Report.Builder late = stage.any(List.of(result(), release(), checkpoint(sequence + 5)));
      stage.after(stage.anyScale(1, 3_000), () -> report(late, _ -> {}));
    }

    private Report.Builder checkpoint(long number) {
      return Report.newBuilder()
          .setCheckpoint(
              CheckpointRequest.newBuilder()
                  .setId(job)
                  .setEpoch(epoch)
                  .setSequence(number)
                  .setData(progress.checkpoint()));
    }

    private Report.Builder result() {
      return Report.newBuilder()
          .setComplete(
              CompleteRequest.newBuilder()
                  .setId(job)
                  .setEpoch(epoch)
                  .setExitCode(progress.exitCode())
                  .setOutput(progress.output()));
    }

    private Report.Builder release() {
      return Report.newBuilder().setRelease(ReleaseRequest.newBuilder().setId(job).setEpoch(epoch));
    }
  }
}
