package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;

import io.grpc.stub.StreamObserver;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Ability;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Inquiry;
import squall.api.JobState;
import squall.api.Offer;
import squall.api.Outcome;
import squall.api.ReleaseRequest;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.SetStoreRequest;
import squall.api.UploadRequest;
import squall.api.Verb;
import squall.api.WorkerMessage;
import squall.server.ToyMachine;
import squall.server.jobs.Desk;
import squall.server.objects.ObjectsService;

/** Only the worker that took a lease with a secret can report on it. */
final class HoldersTest {
  private final Desk desk = new Desk();
  private final String id = desk.submit(Desk.job("test"));

  @Test
  void noSingleCallSavesCompletesOrReleasesIt() {
    take(7);
    LeasesService leases = desk.cluster.front(0).leases();
    var save = CheckpointRequest.newBuilder().setId(id).setEpoch(1).setSequence(1).build();

    assertRefused(403, () -> desk.cluster.call(leases::saveCheckpoint, save));
    assertRefused(403, () -> desk.cluster.call(leases::complete, result(0).build()));
    assertRefused(403, () -> desk.cluster.call(leases::release, release().build()));

    assertThat(desk.get(id).getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
    assertThat(desk.get(id).hasCheckpoint()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"7, 7, true", "7, 8, false", "7, 0, false", "0, 8, true"})
  void anotherStreamNeedsTheSameSecret(int takenWith, int sentWith, boolean counts) {
    take(takenWith);
    WorkerMessage.Builder save = hello(sentWith);
    save.addReportsBuilder().getCheckpointBuilder().setId(id).setEpoch(1).setSequence(1);
    send(save);
    assertThat(desk.get(id).hasCheckpoint()).isEqualTo(counts);

    send(hello(sentWith).addReports(Report.newBuilder().setComplete(result(0))));

    assertThat(desk.get(id).hasResult()).isEqualTo(counts);
  }

  @ParameterizedTest
  @CsvSource({"7, true", "8, false"})
  void soDoesOneThatErasesItsFailure(int secret, boolean erased) {
    take(7);
    var inDoubt = release().setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setProvisional(result(1));
    send(hello(7).addReports(Report.newBuilder().setRelease(inDoubt)));

    var erase = Inquiry.newBuilder().setJobId(id).setEpoch(1).setStep(Inquiry.Step.STEP_ERASE);
    send(hello(secret).addInquiries(erase));

    assertThat(desk.get(id).getAttempts(0).getErased()).isEqualTo(erased);
  }

  @ParameterizedTest
  @CsvSource({"7, its output", "8, ''"})
  void soDoesOneThatSendsItsOutputAfterACancel(int secret, String kept) {
    take(7);
    desk.act(Verb.VERB_CANCEL, Desk.id(id));

    var lastWords = release().setCancelled(true).setDetail("its output");
    send(hello(secret).addReports(Report.newBuilder().setRelease(lastWords)));

    assertThat(desk.get(id).getAttempts(0).getDetail()).isEqualTo(kept);
  }

  @ParameterizedTest
  @CsvSource({"true, 7, true", "true, 8, false", "true, 0, false", "false, 0, true"})
  void soDoesAnUploadIfItsWorkerHasSaidThatItShowsIt(boolean said, int secret, boolean admitted) {
    ObjectsService objects = desk.cluster.front(0).objects();
    desk.cluster.call(
        objects::setStore, SetStoreRequest.newBuilder().setUrl("s3://bucket/s").build());
    desk.act(Verb.VERB_CANCEL, Desk.id(id));
    String build = desk.submit(Desk.job("build").addOutputs("fw.bin"));
    WorkerMessage.Builder hello = hello(7).setOffer(Offer.newBuilder().setSlots(1));
    hello.getHelloBuilder().addAbilities(Ability.ABILITY_FILES);
    if (said) {
      hello.getHelloBuilder().addAbilities(Ability.ABILITY_UPLOADS_WITH_SECRET);
    }
    send(hello);
    UploadRequest.Builder upload = UploadRequest.newBuilder();
    upload.getUploaderBuilder().setJobId(build).setEpoch(1).setSecret(secret);
    upload.addObjectsBuilder().setLabel("f1").setBytes(5);

    for (int call = 0; call < 2; call++) {
      if (admitted) {
        assertThat(desk.cluster.call(objects::upload, upload.build()).getDestinationsList())
            .hasSize(1);
      } else {
        assertRefused(403, () -> desk.cluster.call(objects::upload, upload.build()));
      }
      // A cancelled attempt may still store its files.
      desk.act(Verb.VERB_CANCEL, Desk.id(build));
    }
  }

  private CompleteRequest.Builder result(int exitCode) {
    return CompleteRequest.newBuilder().setId(id).setEpoch(1).setExitCode(exitCode);
  }

  private ReleaseRequest.Builder release() {
    return ReleaseRequest.newBuilder().setId(id).setEpoch(1);
  }

  private void take(int secret) {
    send(hello(secret).setOffer(Offer.newBuilder().setSlots(1)));
  }

  private static WorkerMessage.Builder hello(int secret) {
    return WorkerMessage.newBuilder()
        .setHello(ToyMachine.hello("w", 1).setProtocol(3))
        .setSecret(secret);
  }

  /** On a new stream. */
  private void send(WorkerMessage.Builder message) {
    desk.cluster.front(0).leases().work(new Deaf()).onNext(message.build());
    desk.cluster.advance(1_000);
  }

  private static final class Deaf implements StreamObserver<ServerMessage> {
    @Override
    public void onNext(ServerMessage message) {}

    @Override
    public void onError(Throwable failure) {
      throw new AssertionError(failure);
    }

    @Override
    public void onCompleted() {}
  }
}
