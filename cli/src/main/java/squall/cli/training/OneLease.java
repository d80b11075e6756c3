package squall.cli.training;

import io.grpc.stub.StreamObserver;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeasesGrpc;
import squall.api.RenewalAnswer;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;

/** Gives a worker one job that does nothing, and agrees with all that it says. */
final class OneLease extends LeasesGrpc.LeasesImplBase {
  private static final Lease LEASE =
      Lease.newBuilder()
          .setJobId("j1")
          .setEpoch(1)
          .setTtlMs(30_000)
          .addCommand("true")
          .setSpec(JobSpec.newBuilder().setSlots(1))
          .build();

  @Override
  public StreamObserver<WorkerMessage> work(StreamObserver<ServerMessage> worker) {
    return new StreamObserver<>() {
      @Override
      public void onNext(WorkerMessage message) {
        worker.onNext(answer(message));
      }

      @Override
      public void onError(Throwable failure) {}

      @Override
      public void onCompleted() {
        worker.onCompleted();
      }
    };
  }

  private static ServerMessage answer(WorkerMessage message) {
    var answer = ServerMessage.newBuilder().setQuiet(message.getOffer().getClosed());
    if (message.hasHello()) {
      answer.setRenewEveryMs(100).addLeases(LEASE);
    }
    if (message.hasRenewal()) {
      answer.addRenewals(RenewalAnswer.newBuilder().setId(message.getRenewal().getId()));
    }
    message.getReportsList().forEach(report -> answer.addAccepted(report.getId()));
    return answer.build();
  }
}
