package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Verb.VERB_DELETE;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.objects.Depot.TEN_MINUTES_MS;
import static squall.server.objects.Depot.by;
import static squall.server.objects.Depot.object;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.AdoptStoreRequest;
import squall.api.FileSet;
import squall.api.Input;
import squall.api.Lease;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.ReadObjectRequest;
import squall.api.ReleaseRequest;
import squall.api.Stored;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.call.Refusal;
import squall.server.jobs.Desk;

class CollectorTest {
  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;

  @Test
  void onlyTheAcceptedAttemptsOutputsStayUntilTheJobIsDeleted() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease first = depot.lease();
    String stale = object(depot.files(by(first), "stale"));
    depot.pass(TEN_MINUTES_MS, first);
    assertThat(depot.objects()).containsExactly(stale);

    depot.release(first);
    String kept = depot.finish(depot.lease(), 0);
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(kept);

    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void theFilesOfAVerdictThatIsYetToBeRecordedStay() {
    String id = desk.submit(job("test").addOutputsOnFailure("out"));
    Lease lease = depot.lease();
    FileSet files = depot.files(by(lease), "core");
    var release = ReleaseRequest.newBuilder().setId(id).setEpoch(lease.getEpoch());
    release
        .setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT)
        .getProvisionalBuilder()
        .setExitCode(1)
        .getStoredBuilder()
        .setFiles(files);
    depot.cluster.call(depot.cluster.front(0).leases()::release, release.build());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(object(files));

    desk.act(Verb.VERB_CANCEL, id(id));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aZombiesLateUploadGoesToo() {
    uploadLate();
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aZombiesLateUploadGoesInTimeFromALargeStore() {
    fillAndAwaitASweep(500_000);

    uploadLate();
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.objects()).noneMatch(name -> name.endsWith("late"));
  }

  @Test
  void soItDoesThoughTheCollectorMovesBeforeIt() {
    fillAndAwaitASweep(500_000);
    desk.submit(job("build").addOutputs("out"));
    var late = depot.ask(by(depot.lease()), NewObject.newBuilder().setLabel("late"));
    depot.pass(100_000);
    depot.cluster.moveLeaders();
    depot.pass(100_000);

    depot.put(late.getDestinations(0).getUrls(0), new byte[0]);
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.bucket.has(late.getDestinations(0).getName())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatOnlyAPinKeptGoesInTimeFromALargeStore(boolean ofAGuest) {
    String id = desk.submit(job("build").addOutputs("out"));
    String pinned = depot.finish(depot.lease(), 0);
    (ofAGuest ? depot.restored() : depot).backUp();
    desk.act(VERB_DELETE, id(id));
    fillAndAwaitASweep(200_000);

    depot.cluster.setStoreMs(200);
    depot.unpin(depot.pins().getFirst());
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.bucket.has(pinned)).isFalse();
  }

  @Test
  void aBackupThatBeginsAgainLeavesOnePinWhichHoldsForAllItsTries() {
    String id = desk.submit(job("build").addOutputs("out"));
    String pinned = depot.finish(depot.lease(), 0);
    depot.backUp("monday");
    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);

    depot.backUp("monday");
    depot.backUp("tuesday");
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.pins()).hasSize(2);
    assertThat(depot.objects()).containsExactly(pinned);
  }

  @Test
  void aRebootDoesNotHoldADeletedJobsFilesOnceTheirPinHasGone() {
    String id = desk.submit(job("build").addOutputs("out"));
    depot.finish(depot.lease(), 0);
    depot.backUp();
    copyDisks().run();
    depot.pass(60_000);
    depot.call(ObjectsService::adoptStore, AdoptStoreRequest.getDefaultInstance());
    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);

    depot.unpin(depot.pins().getFirst());
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aCheckpointGoesOnlyOnceItsSuccessorIsAccepted() {
    desk.submit(job("simulate"));
    Lease lease = depot.lease();
    ObjectRef first = depot.save(lease, 1);
    ObjectRef second = depot.uploadCheckpoint(lease, 5);
    depot.pass(TEN_MINUTES_MS, lease);
    assertThat(depot.objects()).containsExactly(first.getName(), second.getName());

    depot.save(lease, 5, second);
    depot.uploadCheckpoint(lease, 6);
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(second.getName());

    depot.complete(depot.lease(), 1, Stored.newBuilder());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aKeptCheckpointStaysWithItsFailedJob() {
    String id = desk.submit(job("simulate").setKeepCheckpoint(true));
    Lease lease = depot.lease();
    ObjectRef saved = depot.save(lease, 1);
    depot.complete(lease, 1, Stored.newBuilder());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(saved.getName());
    assertThat(desk.get(id).getCheckpoint().getObject()).isEqualTo(saved);

    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void keptCheckpointsGoWithTheirSweepThoughItsRecordsWereJustRead() {
    String sweep = desk.submit(array("1-2").setJob(job("simulate").setKeepCheckpoint(true)));
    for (Lease lease : depot.leaseAll()) {
      depot.save(lease, 1);
      depot.complete(lease, 1, Stored.newBuilder());
    }
    IntStream.range(0, 4).forEach(number -> depot.cluster.partition(number).save());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).hasSize(2);

    desk.act(VERB_DELETE, id(sweep));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void anUnfinishedUploadLastsAsLongAsItsLease() {
    desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    depot.ask(by(lease), NewObject.newBuilder().setLabel("large").setBytes(1 << 30));
    depot.pass(TEN_MINUTES_MS, lease);
    assertThat(depot.bucket.unfinished()).hasSize(1);

    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.bucket.unfinished()).isEmpty();
  }

  @Test
  void anUploadThatIsKeptAliveStaysAndOneThatLapsesCannotBeSubmitted() {
    Input input = depot.input("vectors");
    String upload = object(input.getFiles()).split("/", -1)[2];
    var keep = UploadRequest.newBuilder().setUploader(Uploader.newBuilder().setUpload(upload));
    for (int minutes = 0; minutes < 20; minutes += 2) {
      depot.pass(120_000);
      depot.call(ObjectsService::upload, keep.build());
    }
    assertThat(depot.objects()).hasSize(1);

    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
    assertRefused(409, () -> desk.submit(job("test").addInputs(input))).contains("lapsed");
  }

  @Test
  void anInputStaysForARerunAfterItsOriginalIsDeleted() {
    var sweep = array("1-2");
    sweep.getJobBuilder().addInputs(depot.input("vectors"));
    String original = desk.submit(sweep);
    depot.leaseAll().forEach(lease -> depot.complete(lease, 1, Stored.newBuilder()));
    depot.pass(TEN_MINUTES_MS);
    String rerun = desk.rerun(id(original));
    depot.leaseAll().forEach(lease -> depot.complete(lease, 1, Stored.newBuilder()));
    desk.act(VERB_DELETE, id(original));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).hasSize(1);

    desk.act(VERB_DELETE, id(rerun));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aDeletedSweepsOutputsAndItsRerunsStayForTheirDependant() {
    var sweep = array("1-2");
    sweep.getJobBuilder().addOutputs("out");
    String tests = desk.submit(sweep);
    List<Lease> leases = depot.leaseAll();
    String first = depot.finish(leases.get(0), 0);
    depot.finish(leases.get(1), 1);
    String rerun = desk.rerun(id(tests));
    String second = depot.finish(depot.lease(), 0);
    String merge = desk.submit(job("merge").addInputs(Depot.from(tests)));
    desk.act(VERB_DELETE, id(tests));
    desk.act(VERB_DELETE, id(rerun));
    depot.pass(TEN_MINUTES_MS);

    Lease lease = depot.lease();
    assertThat(depot.resolve(lease, tests).values()).containsExactly(first, second);
    assertThat(depot.objects()).contains(first, second);

    depot.complete(lease, 0, Stored.newBuilder());
    desk.act(VERB_DELETE, id(merge));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void anInputStaysWhileAnyPartitionHasItsSweep() {
    List<Runnable> copies =
        List.of(0, 1, 2, 3).stream().map(p -> depot.cluster.partition(p).copy()).toList();
    var sweep = array("1-2000");
    sweep.getJobBuilder().addInputs(depot.input("vectors"));
    desk.submit(sweep);
    depot.pass(TEN_MINUTES_MS);
    copies.subList(0, 3).forEach(Runnable::run);
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).hasSize(1);
  }

  @Test
  void oldDisksKeepWhatALostHistoryNamedForAWeek() {
    desk.submit(job("running").addOutputs("out"));
    Lease running = depot.lease();
    FileSet early = depot.files(by(running), "uploaded before the copy");
    desk.submit(job("waiting"));
    Runnable oldDisks = copyDisks();
    depot.complete(running, 0, Stored.newBuilder().setFiles(early));
    depot.save(depot.lease(), 1);
    desk.submit(job("unknown").addInputs(depot.input("vectors")).addOutputs("out"));
    depot.finish(depot.lease(), 0);
    List<String> named = depot.objects();

    oldDisks.run();
    depot.pass(TEN_MINUTES_MS);
    depot.leaseAll().forEach(lease -> depot.complete(lease, 0, Stored.newBuilder()));
    depot.bucket.age(Duration.ofDays(6));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).hasSize(4).isEqualTo(named);

    depot.bucket.age(Duration.ofDays(1));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void eachBranchHoldsWhatCameBeforeIt() {
    copyDisks().run();
    depot.pass(60_000);
    Runnable oldDisks = copyDisks();
    desk.submit(job("build").addOutputs("out"));
    String output = depot.finish(depot.lease(), 0);
    oldDisks.run();
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(output);
  }

  @Test
  void aRebootHoldsNoLaterGarbageAndAnEarlierJobsFilesOnlyForAWeek() {
    String id = desk.submit(job("build").addInputs(depot.input("vectors")).addOutputs("out"));
    depot.files(by(depot.lease()), "cut short by the reboot");
    copyDisks().run();
    depot.pass(TEN_MINUTES_MS);
    Lease lost = depot.lease();
    String stale = object(depot.files(by(lost), "stale"));
    depot.release(lost);
    depot.finish(depot.lease(), 0);
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).hasSize(3).doesNotContain(stale);

    desk.act(VERB_DELETE, id(id));
    depot.cluster.world().skipAhead(Duration.ofDays(7));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void garbageGoesThoughTheCollectorsServerAloneLacksTheStore() {
    String id = desk.submit(job("build").addOutputs("out"));
    depot.finish(depot.lease(), 0);
    depot.cluster.setLacksStore(0);

    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void nothingGoesWhileItsPartitionCannotBeAsked() {
    Input input = depot.input("vectors");
    depot.cluster.partition(1).setDown(true);
    depot.cluster.advance(2 * TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(object(input.getFiles()));
  }

  @Test
  void whatSquallDidNotWriteInThisClustersFolderStays() throws IOException {
    desk.submit(job("build").addOutputs("out"));
    String own = object(depot.files(by(depot.lease()), "stale"));
    String folder = own.substring(0, own.indexOf('/'));
    List<String> others =
        List.of(own.replace(folder, "0123456789ab"), own + ".bak", folder + "/outputs/notes.txt");
    for (String name : others) {
      depot.bucket.write(name, new byte[1]);
    }
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.bucket.names()).containsAll(others).doesNotContain(own);
  }

  @Test
  void garbageGoesWithoutASweepOfEverything() {
    fillAndAwaitASweep(200_000);
    long listed = depot.bucket.listed();

    String id = desk.submit(job("build").addOutputs("out"));
    Lease lost = depot.lease();
    String stale = object(depot.files(by(lost), "stale"));
    depot.release(lost);
    String output = depot.finish(depot.lease(), 0);
    depot.pass(40_000);
    assertThat(depot.bucket.has(stale)).isFalse();
    desk.act(VERB_DELETE, id(id));
    depot.pass(200_000);
    assertThat(depot.bucket.has(output)).isFalse();
    assertThat(depot.bucket.listed() - listed).isLessThan(10);
  }

  @Test
  void aBackupPinsWhatItNeedsAndNoLaterBackupPinsThatAgain() {
    String old = desk.submit(job("build").addOutputs("out"));
    String pinned = depot.finish(depot.lease(), 0);
    depot.backUp();
    desk.act(VERB_DELETE, id(old));
    depot.pass(6_000);
    String later = desk.submit(job("build").addOutputs("out"));
    depot.finish(depot.lease(), 0);
    desk.act(VERB_DELETE, id(later));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(pinned);

    depot.backUp();
    depot.unpin(depot.pins().getFirst());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
    depot.unpin(depot.pins().getFirst());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.bucket.names()).singleElement().asString().endsWith("README");
  }

  @Test
  void aBackupThatIsTakenWhileTheStoreIsDownPinsToo() {
    String id = desk.submit(job("build").addOutputs("out"));
    String pinned = depot.finish(depot.lease(), 0);
    depot.bucket.setDown(true);
    depot.backUp();
    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);
    depot.bucket.setDown(false);
    depot.pass(10_000);
    desk.submit(job("build").addOutputs("out"));
    depot.files(by(depot.lease()), "later, and stale");
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(pinned);
  }

  @Test
  void aRestoredClusterReadsTheOriginalsObjectsAndNeverDeletesThem() {
    desk.submit(job("build").addOutputs("out"));
    String original = depot.finish(depot.lease(), 0);
    TestCluster cluster = new TestCluster(2, 3, 4, TestCluster.DEFAULTS);
    cluster.inherit(depot.cluster);
    Depot restored = new Depot(cluster);

    String id = restored.desk.submit(job("build").addOutputs("out"));
    restored.finish(restored.lease(), 0);
    restored.desk.act(VERB_DELETE, id(id));
    restored.pass(TEN_MINUTES_MS);
    assertThat(restored.objects()).containsExactly(original);
    var read = ReadObjectRequest.newBuilder().setName(original).setBytes(1).build();
    assertThat(restored.call(ObjectsService::readObject, read).getData()).hasSize(1);
  }

  @Test
  void aPinOutlastsAnyNumberOfLaterOnes() {
    String id = desk.submit(job("build").addOutputs("out"));
    String pinned = depot.finish(depot.lease(), 0);
    depot.backUp();
    desk.act(VERB_DELETE, id(id));
    depot.pass(TEN_MINUTES_MS);
    for (int i = 0; i < 105; i++) {
      depot.backUp();
    }
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.pins()).hasSize(106);
    depot.pins().stream().skip(1).forEach(depot::unpin);
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(pinned);
  }

  @Test
  void aBackupThatCannotBeginLeavesNoPin() {
    var failed =
        depot
            .cluster
            .front(0)
            .objects()
            .pins()
            .around(
                "", () -> CompletableFuture.failedFuture(Refusal.Kind.UNAVAILABLE.because("No.")));
    depot.pass(1_000);
    assertThat(failed).isCompletedExceptionally();
    assertThat(depot.pins()).isEmpty();
  }

  /** Gives what boots every partition on its log as that is now. */
  private Runnable copyDisks() {
    List<Runnable> copies =
        List.of(0, 1, 2, 3).stream().map(p -> depot.cluster.partition(p).copy()).toList();
    return () -> copies.forEach(Runnable::run);
  }

  private void uploadLate() {
    desk.submit(job("build").addOutputs("out"));
    Lease zombie = depot.lease();
    var late = depot.ask(by(zombie), NewObject.newBuilder().setLabel("late")).getDestinations(0);
    depot.pass(200_000);
    depot.put(late.getUrls(0), new byte[0]);
  }

  private void fillAndAwaitASweep(int objects) {
    Input input = depot.input("vectors");
    desk.submit(job("test").addInputs(input).putRequire("never", "runs"));
    String folder = object(input.getFiles()).replace("files", "");
    for (int i = 0; i < objects; i++) {
      depot.put(folder + i + "  " + Long.MAX_VALUE, new byte[0]);
    }
    // The upload's own folder is listed as it lapses, and again after over ten minutes.
    depot.pass(2 * TEN_MINUTES_MS);
    for (long before = depot.bucket.listed(); depot.bucket.listed() == before; ) {
      depot.pass(10_000);
    }
    depot.pass(60_000);
  }
}
