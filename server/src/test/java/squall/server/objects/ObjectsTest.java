package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.objects.Depot.by;
import static squall.server.objects.Depot.object;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Destination;
import squall.api.DownloadRequest;
import squall.api.FileSet;
import squall.api.FinishUploadRequest;
import squall.api.GetStoreRequest;
import squall.api.Input;
import squall.api.Job;
import squall.api.JobState;
import squall.api.KeepLog;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.RerunRequest;
import squall.api.Role;
import squall.api.SetStoreRequest;
import squall.api.Stored;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.api.Uploader;
import squall.api.Verb;
import squall.server.jobs.Desk;
import squall.server.jobs.JobsService;

class ObjectsTest {
  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;

  @Test
  void aResultListsItsFilesAndTheStoreCountsThem() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    FileSet files = depot.files(by(lease), "binary");
    depot.complete(lease, 0, Stored.newBuilder().setFiles(files));

    assertThat(desk.get(id).getResult().getFilesList()).isEqualTo(files.getFilesList());
    var store = depot.call(ObjectsService::getStore, GetStoreRequest.getDefaultInstance());
    assertThat(List.of(store.getUrl(), store.getObjects(), store.getBytes()))
        .containsExactly(Depot.URL, 1L, 6L);
  }

  @Test
  void manyFilesAreListedInTheStoreAndReadFromThere() {
    String id = desk.submit(job("build").addOutputs("*"));
    Lease lease = depot.lease();
    FileSet.Builder all = FileSet.newBuilder();
    var file = depot.files(by(lease), "small").getFiles(0);
    for (int i = 0; i < 1_000; i++) {
      all.addFiles(file.toBuilder().setPath("out-" + i));
    }
    Stored.Builder inline = Stored.newBuilder().setFiles(all.clone().setCount(1_000));
    assertRefused(413, () -> depot.complete(lease, 0, inline)).contains("store a list");

    ObjectRef list =
        depot.upload(by(lease), NewObject.newBuilder().setLabel("list"), all.build().toByteArray());
    depot.complete(
        lease, 0, Stored.newBuilder().setFiles(FileSet.newBuilder().setList(list).setCount(1_000)));
    assertThat(desk.get(id).getResult().getFilesList()).isEqualTo(all.getFilesList());
    depot.bucket.setDown(true);
    assertThat(desk.get(id).getResult().getFileCount()).isEqualTo(1_000);
  }

  @Test
  void aZombieGetsNoAddressAndReplacesNothing() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease zombie = depot.lease();
    FileSet stale = depot.files(by(zombie), "stale");
    Destination begun =
        depot
            .ask(by(zombie), NewObject.newBuilder().setLabel("big").setBytes(1 << 30))
            .getDestinations(0);
    depot.cluster.advance(40_000);
    String kept = depot.finish(depot.lease(), 0);

    assertRefused(409, () -> depot.files(by(zombie), "again"));
    assertRefused(409, () -> depot.call(ObjectsService::finishUpload, finish(by(zombie), begun)));
    assertRefused(409, () -> depot.complete(zombie, 0, Stored.newBuilder().setFiles(stale)));
    assertThat(desk.get(id).getResult().getFiles(0).getObject())
        .isEqualTo(kept)
        .isNotEqualTo(object(stale));
  }

  @Test
  void aReportNamesOnlyItsOwnObjects() {
    desk.submit(job("one").addOutputs("out"));
    desk.submit(job("two").addOutputs("out"));
    List<Lease> leases = depot.leaseAll();
    Lease own = leases.get(0);
    FileSet others = depot.files(by(leases.get(1)), "theirs");
    assertRefused(400, () -> depot.complete(own, 0, Stored.newBuilder().setFiles(others)));
    assertRefused(400, () -> depot.complete(own, 0, Stored.newBuilder().setLacksFiles(true)));
    assertRefused(400, () -> depot.save(own, 1, depot.uploadCheckpoint(leases.get(1), 1)));
    assertRefused(400, () -> depot.save(own, 2, depot.uploadCheckpoint(own, 1)));
    Input stolen = Input.newBuilder().setName("in").setFiles(others).build();
    assertRefused(400, () -> desk.submit(job("test").addInputs(stolen))).contains("`job`");
  }

  @Test
  void aResultOfAJobWithNoOutputsNamesNoObject() {
    desk.submit(job("plain"));
    Lease lease = depot.lease();
    depot.finish(lease, 0);
    assertThat(desk.get(lease.getJobId()).getResult().getFilesList()).isEmpty();
  }

  @Test
  void aWorkerThatWouldIgnoreFilesGetsNoJobWithThem() {
    desk.submit(job("a").addOutputs("out"));
    desk.submit(job("b").addOutputsOnFailure("out"));
    desk.submit(job("c").setKeepLog(KeepLog.KEEP_LOG_FAILED));
    desk.submit(job("d").addInputs(depot.input("vectors")));
    desk.submit(job("e").setImage("localhost/name@sha256:" + "0".repeat(64)));
    assertThat(desk.lease(5)).isEmpty();
    assertThat(depot.leaseAll()).hasSize(4);
  }

  @Test
  void aStoredCheckpointResumesOnlyWhereItCanBeRead() {
    String id = desk.submit(job("simulate"));
    Lease first = depot.lease();
    ObjectRef saved = depot.save(first, 3);
    depot.save(first, 3, saved);
    depot.release(first);

    assertThat(desk.lease(1)).isEmpty();
    assertThat(desk.get(id).getCheckpoint().getObject()).isEqualTo(saved);
    var checkpoint = depot.lease().getCheckpoint();
    assertThat(
            List.of(checkpoint.getSequence(), checkpoint.getObject(), checkpoint.getData().size()))
        .containsExactly(3L, saved, 0);
  }

  @Test
  void aLargeObjectGoesInPartsThatResume() {
    desk.submit(job("simulate"));
    Lease lease = depot.lease();
    var object = NewObject.newBuilder().setCheckpoint(1).setBytes(Limits.STORED_CHECKPOINT_BYTES);
    Destination first = depot.ask(by(lease), object).getDestinations(0);
    assertThat(first.getUrlsCount() * first.getPartBytes()).isEqualTo(object.getBytes());

    depot.ask(by(lease), object.setMultipartId(first.getMultipartId()));
    assertThat(depot.bucket.unfinished()).hasSize(1);
    depot.call(ObjectsService::finishUpload, finish(by(lease), first));
    depot.call(ObjectsService::finishUpload, finish(by(lease), first));
    assertThat(depot.objects()).containsExactly(first.getName());
    assertRefused(413, () -> depot.ask(by(lease), object.setBytes(object.getBytes() + 1)));
  }

  @Test
  void anInputFromAJobWaitsForItAndIsItsAcceptedOutput() {
    String build = desk.submit(job("build").addOutputs("out"));
    desk.submit(job("test").addInputs(Depot.from(build)));
    String output = depot.finish(depot.lease(), 0);
    assertThat(depot.resolve(depot.lease(), build)).isEqualTo(Map.of("", output));
  }

  @Test
  void aSourceThatStoresNothingIsRefused() {
    String build = desk.submit(job("build"));
    assertRefused(400, () -> desk.submit(job("test").addInputs(Depot.from(build))))
        .contains("--output");
  }

  @Test
  void aJobWhoseSourceFailsIsCancelled() {
    String build = desk.submit(job("build").addOutputs("out"));
    String test = desk.submit(job("test").addInputs(Depot.from(build)));
    depot.finish(depot.lease(), 1);
    depot.pass(1_000);
    assertThat(desk.get(test).getState()).isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertRefused(400, () -> desk.submit(job("test").addInputs(Depot.from("nonsense"))));
  }

  @Test
  void aSweepsOutputsComeInPagesWithItsRerunsInPlace() {
    var sweep = array("1-2500");
    sweep.getJobBuilder().addOutputs("out");
    String tests = desk.submit(sweep);
    Map<String, String> outputs = new TreeMap<>();
    for (int round = 0; round < 2; round++) {
      for (Lease lease : depot.leaseAll()) {
        int exitCode = round == 0 && lease.getIndex() % 7 == 0 ? 1 : 0;
        outputs.put(Integer.toString(lease.getIndex()), depot.finish(lease, exitCode));
      }
      if (round == 0) {
        desk.rerun(id(tests));
      }
    }
    desk.submit(job("merge").addInputs(Depot.from(tests)));
    Lease merge = depot.lease();
    assertThat(depot.resolve(merge, tests)).hasSize(2_500).isEqualTo(outputs);
    useToken("machine", Role.ROLE_WORKER);
    assertThat(download(merge, outputs.values().stream().limit(1_000).toArray(String[]::new)))
        .hasSize(1_000);
  }

  @Test
  void aRerunWithAnotherInputClearsNoFailure() {
    var sweep = array("1-1");
    sweep.getJobBuilder().addInputs(depot.input("old"));
    String original = desk.submit(sweep);
    depot.complete(depot.lease(), 1, Stored.newBuilder());

    Input fresh = depot.input("new");
    var rerun = RerunRequest.newBuilder().setSelector(id(original));
    assertRefused(
        400,
        () ->
            desk.call(
                JobsService::rerun,
                rerun.clone().addInputs(fresh.toBuilder().setName("other")).build()));
    desk.call(JobsService::rerun, rerun.addInputs(fresh).build());
    Lease lease = depot.lease();
    assertThat(lease.getSpec().getInputsList()).containsExactly(fresh);
    depot.complete(lease, 0, Stored.newBuilder());
    assertThat(desk.list(id(original).setWithReruns(true), 10))
        .extracting(Job::getState)
        .containsExactly(JobState.JOB_STATE_FAILED, JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aRepeatMayUploadTheSameInputsAgain() {
    var request = SubmitRequest.newBuilder().setKey("key");
    List<String> ids = desk.submit(request.addJobs(job("test").addInputs(depot.input("same"))));
    assertThat(desk.submit(request.setJobs(0, job("test").addInputs(depot.input("same")))))
        .isEqualTo(ids);
    assertRefused(
        409, () -> desk.submit(request.setJobs(0, job("test").addInputs(depot.input("other")))));
  }

  @Test
  void eachTokenReachesOnlyItsOwn() {
    useToken("alice", Role.ROLE_USER);
    Input input = depot.input("vectors");
    Input unrelated = depot.input("secret");
    desk.submit(job("test").addInputs(input));
    Lease lease = depot.lease();
    assertRefused(403, () -> depot.files(by(lease), "forged"));

    useToken("bob", Role.ROLE_USER);
    assertRefused(403, () -> desk.submit(job("test").addInputs(unrelated)));

    useToken("machine", Role.ROLE_WORKER);
    String checkpoint = depot.save(lease, 1).getName();
    assertThat(download(lease, object(input.getFiles()), checkpoint)).hasSize(2);
    assertRefused(403, () -> download(lease, object(unrelated.getFiles())));
    assertRefused(403, () -> download(Lease.getDefaultInstance(), checkpoint));
    assertRefused(403, () -> depot.resolve(lease, lease.getJobId()));
    assertRefused(403, () -> depot.input("a worker's"));
    depot.release(lease);
    assertRefused(409, () -> download(lease, checkpoint));
  }

  @ParameterizedTest
  @ValueSource(strings = {"../etc/passwd", "0123456789ab/README", "0123456789ab/inputs/../x", ""})
  void noOtherNameGetsAnAddress(String name) {
    assertRefused(400, () -> download(Lease.getDefaultInstance(), name));
  }

  @Test
  void whileTheStoreIsDownItsJobsWaitAndOthersRun() {
    depot.pass(5_000);
    depot.bucket.setDown(true);
    String waiting = desk.submit(job("build").addOutputs("out"));
    String plain = desk.submit(job("plain"));
    assertThat(depot.lease().getJobId()).isEqualTo(plain);
    var why = desk.call(JobsService::explain, Desk.request(waiting));
    assertThat(why.getReason()).isEqualTo("store");
    assertThat(why.getText()).contains(Depot.URL, "Connection refused");

    depot.bucket.setDown(false);
    depot.pass(2_000);
    Lease lease = depot.lease();
    assertThat(lease.getJobId()).isEqualTo(waiting);

    depot.pass(5_000, lease);
    depot.bucket.setDown(true);
    assertThat(desk.call(JobsService::explain, Desk.request(waiting)).getReason())
        .isEqualTo("store");
  }

  @Test
  void aStoreThatHangsHoldsItsJobsBackLongBeforeItsRequestsTimeOut() {
    String waiting = desk.submit(job("build").addOutputs("out"));
    depot.pass(3_000);
    depot.cluster.setStoreMs(60_000);
    depot.pass(3_500);
    assertThat(depot.leaseAll()).isEmpty();
    assertThat(desk.call(JobsService::explain, Desk.request(waiting)).getText()).contains("slow");

    depot.cluster.setStoreMs(0);
    depot.pass(10_000);
    assertThat(depot.lease().getJobId()).isEqualTo(waiting);
  }

  @Test
  void whileTheStoreIsUnmountedAReportIsToBeRepeated() throws IOException {
    desk.submit(job("simulate").addOutputs("out"));
    Lease lease = depot.lease();
    ObjectRef checkpoint = depot.uploadCheckpoint(lease, 1);
    Stored.Builder stored = Stored.newBuilder().setFiles(depot.files(by(lease), "binary"));
    assertWaitsForMount(() -> depot.save(lease, 1, checkpoint));
    assertWaitsForMount(() -> depot.complete(lease, 0, stored));
  }

  @ParameterizedTest
  @ValueSource(strings = {"key", ""})
  void whileTheStoreIsUnmountedNoInputIsAcknowledged(String key) throws IOException {
    var request = SubmitRequest.newBuilder().setKey(key);
    request.addJobs(job("test").addInputs(depot.input("vectors")));
    assertWaitsForMount(() -> desk.submit(request));
  }

  /** A folder that is not mounted looks like one without its marker. */
  private void assertWaitsForMount(Runnable call) throws IOException {
    depot.cluster.issuePositions();
    String marker = Iterables.find(depot.bucket.names(), name -> name.endsWith("/README"));
    depot.bucket.delete(List.of(depot.bucket.stat(marker)));
    assertRefused(503, call).contains("mount it");
    depot.bucket.write(marker, new byte[1]);
    call.run();
  }

  @Test
  void aStoreThatDoesNotWorkIsNotSet() {
    depot.cluster.bucket("s3://other").setDown(true);
    assertRefused(400, () -> depot.setStore("s3://other")).contains("Nothing was changed");
    assertRefused(400, () -> depot.setStore("file://relative"));
    var offer = SetStoreRequest.newBuilder().setUrl("file:///objects").setIfUnset(true);
    assertThat(depot.call(ObjectsService::setStore, offer.build()).getUrl()).isEqualTo(Depot.URL);
  }

  @Test
  void objectsOfAnEarlierStoreAreStillReadAndCollected() {
    String id = desk.submit(job("build").addOutputs("out"));
    String old = depot.finish(depot.lease(), 0);
    assertThat(depot.setStore("s3://other").getObjects()).isEqualTo(1);
    assertThat(download(Lease.getDefaultInstance(), old)).containsExactly(old);

    desk.act(Verb.VERB_DELETE, id(id));
    depot.pass(Depot.TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void withNoStoreAJobWithFilesIsRefused() {
    assertRefused(400, () -> new Desk().submit(job("build").addOutputs("out")))
        .contains("squall store set");
  }

  private void useToken(String name, Role role) {
    depot.cluster.useToken(Token.newBuilder().setName(name).setRole(role).build());
  }

  private List<String> download(Lease lease, String... names) {
    var request =
        DownloadRequest.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
    return depot
        .call(ObjectsService::download, request.addAllNames(List.of(names)).build())
        .getUrlsList();
  }

  private static FinishUploadRequest finish(Uploader uploader, Destination destination) {
    return FinishUploadRequest.newBuilder()
        .setUploader(uploader)
        .setName(destination.getName())
        .setMultipartId(destination.getMultipartId())
        .build();
  }
}
