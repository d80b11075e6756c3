package squall.server.lease;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Done;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.api.OweRequest;
import squall.api.ReleaseRequest;
import squall.api.RenewReply;
import squall.api.RenewRequest;
import squall.api.RenewalAnswer;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.core.proto.Ruling;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.route.CheckedReport;
import squall.server.route.Reply;

/** What workers call: single calls for any language, and the stream onto the same code. */
public final class LeasesService extends LeasesGrpc.LeasesImplBase {
  /**
   * A longer wait is cut short, as nothing else shows that its caller still lives. A job that is
   * granted to a vanished machine at the end of it is back a lease later, and so within a minute.
   */
  private static final long MAX_WAIT_MS = 20_000;

  /**
   * A stream's messages wait for a slow partition for as long as it takes. A single call does not.
   */
  private static final long ANSWER_MS = 7_000;

  private static final int NO_SECRET = 0;

  private final FrontParts parts;
  private final Sessions sessions;

  public LeasesService(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
  }

  @Override
  public void acquire(LeaseRequest request, StreamObserver<LeaseReply> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          if (request.getSlots() == 0) {
            return () -> CompletableFuture.completedFuture(LeaseReply.getDefaultInstance());
          }
          var call = new Acquisition(parts, sessions, Hellos.of(request));
          if (caller instanceof ServerCallStreamObserver<LeaseReply> cancellable) {
            cancellable.setOnCancelHandler(() -> parts.loop().execute(call::abandon));
          }
          long waitMs = Math.min(MAX_WAIT_MS, Integer.toUnsignedLong(request.getWaitMs()));
          return () -> call.start(waitMs);
        });
  }

  @Override
  public void renew(RenewRequest request, StreamObserver<RenewReply> caller) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          Renewer.Renewal renewal = sessions.renewer.prepare();
          request.getLeasesList().forEach(renewal::add);
          return () -> {
            if (request.hasDatedMs()) {
              renewal.setDate(request.getDatedMs());
            }
            CompletableFuture<RenewalAnswer> answer = new CompletableFuture<>();
            SingleLeases known = sessions.singleLeases;
            request.getLeasesList().forEach(it -> known.renewed(it.getJobId(), it.getEpoch()));
            renewal.send(
                false,
                joined -> {
                  joined.getLostList().forEach(it -> known.ended(it.getJobId(), it.getEpoch()));
                  answer.complete(joined.build());
                });
            return inTime(answer).thenApply(joined -> reply(request, joined, renewal.isStale()));
          };
        });
  }

  @Override
  public void saveCheckpoint(CheckpointRequest request, StreamObserver<Done> caller) {
    report(
        caller,
        request.getId(),
        request.getEpoch(),
        false,
        () -> sessions.reports.checkpoint(request, NO_SECRET));
  }

  @Override
  public void owe(OweRequest request, StreamObserver<Done> caller) {
    report(
        caller,
        request.getId(),
        request.getEpoch(),
        false,
        () -> sessions.reports.owe(request, NO_SECRET));
  }

  @Override
  public void complete(CompleteRequest request, StreamObserver<Done> caller) {
    report(
        caller,
        request.getId(),
        request.getEpoch(),
        true,
        () -> sessions.reports.complete(request, NO_SECRET));
  }

  @Override
  public void release(ReleaseRequest request, StreamObserver<Done> caller) {
    report(
        caller,
        request.getId(),
        request.getEpoch(),
        true,
        () -> sessions.reports.release(request, 0, NO_SECRET));
  }

  @Override
  public StreamObserver<WorkerMessage> work(StreamObserver<ServerMessage> worker) {
    WorkStream stream = new WorkStream(sessions, worker);
    Caller.STREAM_BYTES.get().accept(stream::read);
    return stream;
  }

  private void report(
      StreamObserver<Done> caller,
      String id,
      int epoch,
      boolean endsLease,
      Supplier<CheckedReport> check) {
    Calls.answer(
        parts.loop(),
        caller,
        () -> {
          CheckedReport report = check.get();
          return () -> {
            CompletableFuture<Ruling> ruling = new CompletableFuture<>();
            sessions.reports.send(report, Reply.completing(ruling));
            return inTime(ruling)
                .thenApply(
                    value -> {
                      if (endsLease) {
                        sessions.singleLeases.ended(id, epoch);
                      }
                      return accepted(value, id, epoch);
                    });
          };
        });
  }

  private <T> CompletableFuture<T> inTime(CompletableFuture<T> answer) {
    Loop.Timer limit =
        parts
            .loop()
            .schedule(
                ANSWER_MS,
                () ->
                    answer.completeExceptionally(Refusal.unanswered("it is too far behind", true)));
    var _ = answer.whenComplete((_, _) -> limit.cancel());
    return answer;
  }

  private static Done accepted(Ruling ruling, String id, int epoch) {
    if (ruling != Ruling.RULING_ACCEPTED) {
      throw Reports.refusal(ruling, id, epoch);
    }
    return Done.getDefaultInstance();
  }

  /** A caller whose date is wrong needs the time, which a refusal would not give it. */
  private RenewReply reply(RenewRequest request, RenewalAnswer answer, boolean misdated) {
    if (answer.getUnconfirmed() && !misdated) {
      throw Refusal.Kind.UNAVAILABLE.because(
          "A partition did not answer, so some leases may not be renewed. Keep them, and repeat.");
    }
    RenewReply.Builder reply =
        RenewReply.newBuilder()
            .addAllLost(answer.getLostList())
            .addAllOrdered(answer.getOrderedList())
            .addAllExtended(answer.getExtendedList());
    if (request.hasDatedMs()) {
      reply.setTimeMs(parts.loop().wallMs()).setMisdated(misdated);
    }
    return reply.build();
  }
}
