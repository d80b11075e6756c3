package squall.rig.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import io.grpc.stub.StreamObserver;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.Hello;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Order;
import squall.api.Rejection;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.client.SquallClient;

/**
 * A worker whose jobs take no time: each acknowledgement is answered with that job's next report.
 * Its stream, its timers and its reads call it from different threads, under its lock.
 */
final class InstantWorker implements StreamObserver<ServerMessage> {
  /** Servers drop a finished job's checkpoint, so one job in this many reads its own back. */
  private static final int READS_BACK_EVERY = 10_007;

  /** What all the workers of a benchmark share. */
  record Shared(
      Load load,
      Contents contents,
      Ledger ledger,
      SquallClient reader,
      ScheduledExecutorService timers) {}

  private final Shared shared;
  private final Ledger ledger;

  /** Each job in hand, by the ID of its unanswered report. */
  private final Long2ObjectMap<HeldJob> held = new Long2ObjectOpenHashMap<>();

  /** Null once it has stopped. */
  private @Nullable StreamObserver<WorkerMessage> server;

  private WorkerMessage.Builder unsent = WorkerMessage.newBuilder();
  private long lastId;
  private long offered;
  private int renewEveryMs;

  InstantWorker(Shared shared) {
    this.shared = shared;
    this.ledger = shared.ledger();
  }

  synchronized void start(String name, LeasesGrpc.LeasesStub leases) {
    server = leases.work(this);
    int slots = shared.load().batch();
    unsent.setHello(
        Hello.newBuilder().setProtocol(Limits.WORK_PROTOCOL).setWorker(name).setSlots(slots));
    offered = slots;
    send();
  }

  synchronized void stop() {
    if (server != null) {
      server.onCompleted();
      server = null;
    }
  }

  @Override
  public synchronized void onNext(ServerMessage message) {
    if (message.getRenewEveryMs() > 0) {
      if (renewEveryMs == 0) {
        after(message.getRenewEveryMs(), this::renew);
      }
      renewEveryMs = message.getRenewEveryMs();
    }
    if (message.getOrder() != Order.ORDER_UNSPECIFIED) {
      ledger.onError("A worker was given " + message.getOrder() + ".");
    }
    for (int i = 0; i < message.getAcceptedCount(); i++) {
      onAccepted(message.getAccepted(i));
    }
    message.getRejectedList().forEach(this::onRejected);
    message.getRenewalsList().forEach(this::onRenewed);
    message.getLeasesList().forEach(this::onLease);
    if (message.getAcceptedCount() > 0 || unsent.getReportsCount() > 0) {
      send();
    }
  }

  private void onLease(Lease lease) {
    OptionalLong serial =
        lease.getCommandCount() == 1
            ? shared.contents().serialOf(lease.getCommandBytes(0))
            : OptionalLong.empty();
    if (serial.isEmpty()) {
      ledger.onError(lease.getJobId() + " came with a command that was never submitted.");
    } else if (lease.getEpoch() != HeldJob.EPOCH || lease.hasCheckpoint()) {
      ledger.onError(lease.getJobId() + " came as a job that had been leased before.");
    } else if (held.size() >= shared.load().batch()) {
      ledger.onError(lease.getJobId() + " came to a worker with no free slot.");
    } else {
      Submission submission = ledger.onLeased(serial.getAsLong(), lease.getJobId());
      if (submission != null) {
        report(new HeldJob(lease.getJobId(), serial.getAsLong(), submission, 1));
      }
    }
  }

  private void report(HeldJob job) {
    held.put(++lastId, job);
    unsent.addReports(
        job.step() <= shared.load().checkpoints()
            ? job.checkpoint(lastId, shared.contents())
            : job.result(lastId, shared.contents()));
  }

  private void onAccepted(long reportId) {
    HeldJob job = held.remove(reportId);
    int checkpoints = shared.load().checkpoints();
    if (job == null) {
      ledger.onError("A report was accepted twice, or without being sent.");
    } else if (job.step() > checkpoints) {
      ledger.onCompleted(job.submission());
      offered++;
    } else {
      ledger.onCheckpointed();
      if (job.step() == checkpoints && job.serial() % READS_BACK_EVERY == 0) {
        readBack(job);
      } else {
        report(job.next());
      }
    }
  }

  private void readBack(HeldJob job) {
    long place = ++lastId;
    held.put(place, job);
    var _ =
        shared
            .reader()
            .callAsync(
                JobsGrpc.getGetCheckpointMethod(), JobRequest.newBuilder().setId(job.id()).build())
            .whenComplete((saved, failure) -> onReadBack(place, saved, failure));
  }

  private synchronized void onReadBack(long place, Checkpoint saved, @Nullable Throwable failure) {
    HeldJob job = held.remove(place);
    if (failure != null) {
      ledger.onError("A checkpoint could not be read: " + failure.getMessage());
    } else if (saved.getSequence() != job.step()
        || !saved.getData().equals(shared.contents().checkpoint(job.serial(), job.step()))) {
      ledger.onError("The checkpoint of " + job.id() + " is not the last one accepted.");
    }
    report(job.next());
    send();
  }

  private void onRejected(Rejection rejection) {
    if (rejection.getKind() == Rejection.Kind.KIND_TRY_AGAIN) {
      ledger.onRetry();
      after(rejection.getRetryAfterMs(), () -> reportAgain(rejection.getId()));
    } else {
      ledger.onError("A report got " + rejection.getKind() + ". " + rejection.getMessage());
    }
  }

  private synchronized void reportAgain(long reportId) {
    HeldJob job = held.remove(reportId);
    if (job == null) {
      ledger.onError("A report was answered twice, or without being sent.");
    } else {
      report(job);
      send();
    }
  }

  private synchronized void renew() {
    Renewal.Builder renewal = Renewal.newBuilder().setId(++lastId);
    held.values().forEach(job -> renewal.addLeases(job.lease()));
    unsent.setRenewal(renewal);
    send();
    if (server != null) {
      after(renewEveryMs, this::renew);
    }
  }

  /** A job's own result may overtake its renewal, so only a lease short of that step is lost. */
  private void onRenewed(RenewalAnswer answer) {
    Set<String> lost = answer.getLostList().stream().map(LeaseRef::getJobId).collect(toSet());
    for (HeldJob job : held.values()) {
      if (job.step() <= shared.load().checkpoints() && lost.contains(job.id())) {
        ledger.onError("The lease of " + job.id() + " was lost.");
      }
    }
  }

  private void send() {
    if (server != null) {
      server.onNext(unsent.setOffer(Offer.newBuilder().setSlots(offered)).build());
    }
    unsent = WorkerMessage.newBuilder();
  }

  private void after(long delayMs, Runnable task) {
    var _ = shared.timers().schedule(task, delayMs, MILLISECONDS);
  }

  @Override
  public void onError(Throwable failure) {
    onBreak(String.valueOf(failure.getMessage()));
  }

  @Override
  public void onCompleted() {
    onBreak("the server ended it");
  }

  private synchronized void onBreak(String why) {
    if (server != null) {
      server = null;
      ledger.onError("A worker's stream broke: " + why);
    }
  }
}
