package squall.rig.fill;

import io.grpc.stub.StreamObserver;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import squall.api.CompleteRequest;
import squall.api.Hello;
import squall.api.Lease;
import squall.api.LeasesGrpc;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Rejection;
import squall.api.Renewal;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;

/**
 * A worker that ends each job at once, and offers only the slots that a quota allows. Its stream
 * and a timer call it from different threads, under its lock.
 */
final class Finisher implements StreamObserver<ServerMessage> {
  private static final int SLOTS = 500;

  private final Quota quota;
  private final Stock stock;
  private final Long2ObjectMap<Report> unanswered = new Long2ObjectOpenHashMap<>();

  /** Null once it has stopped. */
  private @Nullable StreamObserver<WorkerMessage> server;

  private WorkerMessage.Builder unsent = WorkerMessage.newBuilder();
  private long lastId;
  private long offered;

  Finisher(Quota quota, Stock stock) {
    this.quota = quota;
    this.stock = stock;
  }

  synchronized void start(String name, LeasesGrpc.LeasesStub leases) {
    server = leases.work(this);
    unsent.setHello(
        Hello.newBuilder().setProtocol(Limits.WORK_PROTOCOL).setWorker(name).setSlots(SLOTS));
    offered = quota.take(SLOTS);
    send();
  }

  /** Keeps its pull alive. Its jobs are too short to need renewing. */
  synchronized void renew() {
    unsent.setRenewal(Renewal.newBuilder().setId(++lastId));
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
    long outputBytes = 0;
    for (int i = 0; i < message.getAcceptedCount(); i++) {
      outputBytes += answered(message.getAccepted(i)).getComplete().getOutput().length();
    }
    stock.onEnded(message.getAcceptedCount(), outputBytes);
    quota.done(message.getAcceptedCount());
    offered += quota.take(message.getAcceptedCount());
    message.getRejectedList().forEach(this::onRejected);
    message.getLeasesList().forEach(this::onLease);
    if (message.getAcceptedCount() + message.getLeasesCount() > 0) {
      send();
    }
  }

  private void onLease(Lease lease) {
    OptionalLong serial = Texts.serialOf(lease.getCommandList());
    if (serial.isEmpty()) {
      quota.fail(lease.getJobId() + " came with a command that was never submitted.");
      return;
    }
    var result = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    report(Report.newBuilder().setComplete(result.setOutput(Texts.output(serial.getAsLong()))));
  }

  /** A report to be tried again leaves with the next message, at the latest with a renewal. */
  private void onRejected(Rejection rejection) {
    if (rejection.getKind() == Rejection.Kind.KIND_TRY_AGAIN) {
      report(answered(rejection.getId()).toBuilder());
    } else {
      quota.fail("A result got " + rejection.getKind() + ". " + rejection.getMessage());
    }
  }

  private void report(Report.Builder unnumbered) {
    Report report = unnumbered.setId(++lastId).build();
    unanswered.put(report.getId(), report);
    unsent.addReports(report);
  }

  private Report answered(long id) {
    Report report = unanswered.remove(id);
    if (report == null) {
      quota.fail("A result was answered twice, or without being sent.");
      return Report.getDefaultInstance();
    }
    return report;
  }

  private void send() {
    if (server != null) {
      server.onNext(unsent.setOffer(Offer.newBuilder().setSlots(offered)).build());
    }
    unsent = WorkerMessage.newBuilder();
  }

  @Override
  public void onError(Throwable failure) {
    quota.fail("A worker's stream broke: " + failure.getMessage());
  }

  @Override
  public void onCompleted() {
    quota.fail("A server ended a worker's stream.");
  }
}
