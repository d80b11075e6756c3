package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.objects.Depot.TEN_MINUTES_MS;
import static squall.server.objects.Depot.by;
import static squall.server.objects.Depot.object;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Destination;
import squall.api.DownloadRequest;
import squall.api.File;
import squall.api.FileSet;
import squall.api.Files;
import squall.api.FinishUploadRequest;
import squall.api.GetStoreRequest;
import squall.api.Lease;
import squall.api.NewObject;
import squall.api.Order;
import squall.api.Pin;
import squall.api.SetStoreRequest;
import squall.api.StoreStatus;
import squall.api.Stored;
import squall.api.SubmitRequest;
import squall.api.Uploader;
import squall.api.Verb;
import squall.platform.sim.SimBucket;
import squall.server.FakePartition;
import squall.server.ToyMachine;
import squall.server.jobs.Desk;
import squall.server.jobs.JobsService;
import squall.server.jobs.input.References;
import squall.server.store.Claims;
import squall.server.store.Presence;
import squall.server.store.TimeMark;

/** The store keeps what was confirmed, while it is copied, moved, away and shared. */
class KeepingTest {
  private static final String OTHER = "s3://other";

  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;

  private record Build(String id, String object) {}

  @Test
  void aPinHoldsWhatAMachineOfTheStoreStampedALittleLater() throws IOException {
    Build build = build();
    depot.backUp();
    depot.pass(2_000);
    depot.bucket.write(build.object, build.id.getBytes(UTF_8));

    deleteAndCollect(build);

    assertThat(depot.read(build.object)).isEqualTo(build.id);
  }

  @ParameterizedTest
  @ValueSource(strings = {OTHER, Depot.URL})
  void aPinHoldsThoughACopyGaveEveryObjectANewTime(String url) throws IOException {
    Build build = build();
    depot.backUp();
    depot.pass(60_000);

    copy(depot.bucket, url, _ -> true);
    depot.moveTo(url);
    deleteAndCollect(build);

    assertThat(depot.cluster.bucket(url).has(build.object)).isTrue();
    depot.unpin(depot.pins().getFirst());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.cluster.bucket(url).has(build.object)).isFalse();
  }

  @Test
  void aPinOfAnEarlierReleaseHolds() throws IOException {
    Build build = build();
    depot.backUp();
    String seal = Iterables.find(depot.bucket.names(), it -> it.endsWith(TimeMark.SEAL));
    depot.bucket.delete(List.of(depot.bucket.stat(seal)));
    depot.bucket.write(seal.replace(TimeMark.SEAL, ""), new byte[0]);

    deleteAndCollect(build);

    assertThat(depot.objects()).containsExactly(build.object);
  }

  @Test
  void whatACopyLacksIsReadFromTheOldStoreUntilThatIsGivenUp() throws IOException {
    Build copied = build();
    Build cutShort = build();
    copy(depot.bucket, OTHER, _ -> true);
    depot.cluster.bucket(OTHER).write(cutShort.object, new byte[1]);
    Build withHoles = build();
    depot.cluster.bucket(OTHER).write(withHoles.object, new byte[withHoles.id.length()]);
    Build later = build();

    assertThat(depot.setStore(OTHER).getEarlierUrlsList()).containsExactly(Depot.URL);
    List.of(copied, cutShort, withHoles, later)
        .forEach(it -> assertThat(depot.read(it.object)).isEqualTo(it.id));

    depot.bucket.setDown(true);
    assertThat(depot.read(copied.object)).isEqualTo(copied.id);
    assertRefused(503, () -> depot.read(later.object)).contains("--only");

    var only = SetStoreRequest.newBuilder().setUrl(OTHER).setOnly(true).build();
    assertThat(depot.call(ObjectsService::setStore, only).getEarlierUrlsList()).isEmpty();
    assertRefused(404, () -> depot.read(later.object));
  }

  @Test
  void anUploaderLearnsThatTheStoreWasEmptiedOrGivenUp() throws IOException {
    depot.setStore(Depot.URL);
    assertThat(generation()).isZero();

    depot.bucket.delete(List.of(depot.bucket.stat(depot.bucket.names().getFirst())));
    depot.setStore(Depot.URL);
    assertThat(generation()).isEqualTo(1);

    depot.call(
        ObjectsService::setStore, SetStoreRequest.newBuilder().setUrl(OTHER).setOnly(true).build());
    assertThat(generation()).isEqualTo(2);
  }

  @Test
  void aServerThatLacksTheMountTakesNotItsOwnDiskForTheStore() {
    build();
    SimBucket ownDisk = depot.cluster.unmount(0, Depot.URL);

    assertRefused(400, () -> setOnlyAtFirstServer(Depot.URL)).contains("s0", "mount");

    assertThat(ownDisk.names()).isEmpty();
    assertThat(generation()).isZero();
  }

  @Test
  void aStoreThatOnlyTheAskedServerLacksIsNotGivenUp() {
    build();
    depot.cluster.unmount(0, Depot.URL);

    assertThat(setOnlyAtFirstServer(OTHER).getEarlierUrlsList()).containsExactly(Depot.URL);
  }

  private StoreStatus setOnlyAtFirstServer(String url) {
    return depot.cluster.call(
        depot.cluster.front(0).objects()::setStore,
        SetStoreRequest.newBuilder().setUrl(url).setOnly(true).build());
  }

  /** Each `squall up` offers its default store. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEarlierStoreThatWasRemovedCostsNoUploadToThePresentOne(boolean offered)
      throws IOException {
    depot.moveTo(OTHER);
    depot.bucket.delete(List.of(depot.bucket.stat(depot.bucket.names().getFirst())));
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    Stored.Builder stored = Stored.newBuilder().setFiles(depot.files(by(lease), "core"));

    var request = SetStoreRequest.newBuilder().setUrl(Depot.URL).setIfUnset(offered);
    depot.call(ObjectsService::setStore, request.build());
    depot.complete(lease, 1, stored);

    assertThat(desk.get(id).getResult().getFilesList()).hasSize(1);
    assertThat(depot.bucket.names().isEmpty()).isEqualTo(offered);
  }

  private int generation() {
    return depot
        .ask(Uploader.getDefaultInstance(), NewObject.newBuilder().setLabel("a"))
        .getGeneration();
  }

  @Test
  void aStoreThatNobodyCopiedIsGivenUpOnlyOnceItIsGone() throws IOException {
    Build oldest = build();
    SimBucket second = depot.moveTo("s3://second");
    Build copied = build();
    copy(second, OTHER, _ -> true);

    assertThat(depot.setOnlyStore(OTHER).getEarlierUrlsList()).containsExactly(Depot.URL);
    second.setDown(true);
    List.of(oldest, copied).forEach(it -> assertThat(depot.read(it.object)).isEqualTo(it.id));

    depot.bucket.setDown(true);
    assertThat(depot.setOnlyStore(OTHER, Depot.URL + "/").getEarlierUrlsList()).isEmpty();
    assertRefused(404, () -> depot.read(oldest.object));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreThatIsOnlyAwayIsNotGivenUp(boolean unmounted) throws IOException {
    Build oldest = build();
    SimBucket second = depot.moveTo("s3://second");
    copy(second, OTHER, _ -> true);
    String marker = Presence.marker(References.parse(oldest.object).cluster());
    if (unmounted) {
      depot.bucket.delete(List.of(depot.bucket.stat(marker)));
    }
    depot.bucket.setDown(!unmounted);

    assertRefused(400, () -> depot.setOnlyStore(OTHER)).contains("--gone " + Depot.URL);

    depot.bucket.setDown(false);
    depot.bucket.write(marker, new byte[1]);
    assertThat(depot.setOnlyStore(OTHER, Depot.URL).getEarlierUrlsList())
        .containsExactly(Depot.URL);
    assertThat(depot.read(oldest.object)).isEqualTo(oldest.id);
  }

  @Test
  void goingBackToAnEmptiedStoreGivesUpNothingThatWasNotCopiedBack() throws IOException {
    Build build = build();
    copy(depot.bucket, OTHER, _ -> true);
    depot.setOnlyStore(OTHER);
    for (String name : depot.bucket.names()) {
      depot.bucket.delete(List.of(depot.bucket.stat(name)));
    }

    depot.setOnlyStore(Depot.URL);
    depot.setOnlyStore(Depot.URL);
    assertThat(depot.read(build.object)).isEqualTo(build.id);

    copy(depot.cluster.bucket(OTHER), Depot.URL, _ -> true);
    assertThat(depot.setOnlyStore(Depot.URL).getEarlierUrlsList()).isEmpty();
    assertThat(depot.read(build.object)).isEqualTo(build.id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStoreThatIsUsedAgainIsGivenUpOnlyForALaterCopyOrLoss(boolean lost) throws IOException {
    giveUpTheFirstStore(lost);
    depot.setStore(Depot.URL);
    Build build = build();
    depot.setStore(Depot.URL);

    assertThat(depot.setOnlyStore(OTHER).getEarlierUrlsList()).containsExactly(Depot.URL);
    assertThat(depot.read(build.object)).isEqualTo(build.id);

    giveUpTheFirstStore(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyFromBeforeARestoreDoesNotStandForWhatTheRestoredClusterHasStored(boolean lost)
      throws IOException {
    Build earlier = build();
    copy(depot.bucket, OTHER, _ -> true);
    Depot restored = depot.restored();
    String id = restored.desk.submit(job("later").addOutputs("out"));
    String later = restored.finish(restored.lease(), 0);
    restored.setStore(OTHER);

    assertThat(restored.setOnlyStore(OTHER).getEarlierUrlsList()).containsExactly(Depot.URL);
    assertThat(restored.read(later)).isEqualTo(id);

    if (lost) {
      depot.bucket.setDown(true);
      assertRefused(400, () -> restored.setOnlyStore(OTHER)).contains("--gone");
    } else {
      copy(depot.bucket, OTHER, _ -> true);
    }
    assertThat(restored.read(earlier.object)).isEqualTo(earlier.id);
    assertThat(restored.setOnlyStore(OTHER, Depot.URL).getEarlierUrlsList()).isEmpty();
    assertThat(restored.read(earlier.object)).isEqualTo(earlier.id);
  }

  private void giveUpTheFirstStore(boolean lost) throws IOException {
    if (!lost) {
      copy(depot.bucket, OTHER, _ -> true);
    }
    depot.bucket.setDown(lost);
    assertThat(depot.setOnlyStore(OTHER, Depot.URL).getEarlierUrlsList()).isEmpty();
    depot.bucket.setDown(false);
  }

  @Test
  void anUploadThatBeganInAnotherStoreCannotBeFinished() throws IOException {
    desk.submit(job("build").addOutputs("out"));
    Uploader uploader = by(depot.lease());
    Destination begun =
        depot
            .ask(uploader, NewObject.newBuilder().setLabel("a").setBytes(1 << 30))
            .getDestinations(0);
    depot.moveTo(OTHER);

    var finish = FinishUploadRequest.newBuilder().setUploader(uploader).setName(begun.getName());
    finish.setMultipartId(begun.getMultipartId());
    assertRefused(404, () -> depot.call(ObjectsService::finishUpload, finish.build()));
  }

  @Test
  void nothingIsMissingFromAStoreThatIsNotMountedAndNothingIsWrittenThere() throws IOException {
    Build build = build();
    depot.pass(60_000);
    for (String name : depot.bucket.names()) {
      depot.bucket.delete(List.of(depot.bucket.stat(name)));
    }

    depot.backUp();
    depot.pass(TEN_MINUTES_MS);

    assertRefused(503, () -> depot.read(build.object)).contains("mount it");
    assertThat(depot.bucket.names()).isEmpty();
  }

  @Test
  void eachAddressComesWithTheMarkerOfItsOwnFolder() {
    Build first = build();
    depot.moveTo(OTHER);
    Build second = build();

    var request = DownloadRequest.newBuilder().addNames(first.object).addNames(second.object);
    assertThat(depot.call(ObjectsService::download, request.build()).getFoldersList())
        .containsExactly(
            first.object.substring(0, 12) + "/README", second.object.substring(0, 12) + "/README");
  }

  @Test
  void aRestoredClustersBackupPinsWhatItHasFromTheOriginal() {
    Build build = build();
    Depot restored = depot.restored();
    assertThat(restored.backUp()).isEmpty();
    assertThat(restored.backUp()).isEmpty();

    deleteAndCollect(build);
    restored.unpin(restored.pins().getFirst());
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(build.object);

    depot.unpin(Iterables.getOnlyElement(depot.pins()));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aBackupThatCannotPinTheOriginalsObjectsSaysSo() {
    build();
    Depot restored = depot.restored();
    depot.bucket.setDown(true);

    assertThat(restored.backUp()).contains("does not pin", Depot.URL);
  }

  @Test
  void noResultIsShownBeforeTheStoreHasAClaimOnItsFiles() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    Stored.Builder stored = Stored.newBuilder().setFiles(depot.files(by(lease), "binary"));

    depot.bucket.setDown(true);
    assertRefused(503, () -> depot.complete(lease, 0, stored));

    assertThat(desk.get(id).hasResult()).isFalse();
  }

  /** To these servers, the lease lapsed. In the history that they lost, it gave a result. */
  @Test
  void aClaimThatALostHistoryLeftHoldsItsAttemptsObjectsForAWeek() throws IOException {
    desk.submit(job("build").addOutputs("out"));
    String output = object(depot.files(by(depot.lease()), "binary"));
    String claim = leaveClaimOn(output);

    depot.bucket.age(Duration.ofDays(6));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).containsExactly(output);

    depot.bucket.age(Duration.ofDays(1));
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.bucket.names()).doesNotContain(output, claim);
  }

  /** A report that was lost looks like one that was saved and then rolled back. */
  @Test
  void garbageThatADeadServerHadClaimedOutlastsTenMinutes() throws IOException {
    desk.submit(job("build").addOutputs("out"));
    leaveClaimOn(object(depot.files(by(depot.lease()), "binary")));

    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.objects()).hasSize(1);
  }

  private String leaveClaimOn(String object) throws IOException {
    String claim = object.substring(0, object.indexOf('/')) + "/claims/1" + Claims.SUFFIX;
    depot.bucket.write(claim, Claims.stem(References.parse(object)).getBytes(UTF_8));
    return claim;
  }

  @Test
  void aClaimWhoseReportWasInDoubtGoesOnceThatIsSettled() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    Stored.Builder stored = Stored.newBuilder().setFiles(depot.files(by(lease), "binary"));
    FakePartition partition = depot.cluster.partition(Downloads.job(id, 4).partition(4));
    partition.setDown(true);
    assertRefused(503, () -> depot.complete(lease, 0, stored));
    depot.cluster.advance(TEN_MINUTES_MS);
    assertThat(depot.bucket.names()).anyMatch(it -> it.endsWith(Claims.SUFFIX));

    partition.setDown(false);
    depot.pass(TEN_MINUTES_MS);

    assertThat(depot.bucket.names()).singleElement().asString().endsWith("README");
  }

  @Test
  void anOutputMayHaveAPathAsLongAsAFileSystemAllows() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    FileSet.Builder files = depot.files(by(lease), "binary").toBuilder();
    files.getFilesBuilder(0).setPath("folder/".repeat(300) + "out");

    depot.complete(lease, 0, Stored.newBuilder().setFiles(files));

    assertThat(desk.get(id).getResult().getFilesList()).isEqualTo(files.getFilesList());
  }

  @Test
  void shippedFilesKeepTheirTimesWhichMakeNoOtherSubmissionOfThem() {
    List<SubmitRequest> requests =
        Stream.of(1, 2)
            .map(
                time ->
                    Files.newBuilder().addFiles(File.newBuilder().setPath("a").setWrittenNs(time)))
            .map(files -> SubmitRequest.newBuilder().addJobs(job("make")).setFiles(files).build())
            .toList();
    String first = desk.submit(requests.get(0).toBuilder().setKey("key")).getFirst();
    assertThat(desk.submit(requests.get(1).toBuilder().setKey("key"))).containsExactly(first);

    for (int i = 0; i < 8; i++) {
      String id = desk.submit(requests.get(i % 2).toBuilder()).getFirst();
      assertThat(desk.call(JobsService::getFiles, Desk.request(id)))
          .isEqualTo(requests.get(i % 2).getFiles());
      assertThat(desk.get(id).getSpec().getFilesDigest())
          .isEqualTo(desk.get(first).getSpec().getFilesDigest());
    }
  }

  @Test
  void aLateCopyOfAChangeOfStoreUndoesNoLaterOne() {
    var first = SetStoreRequest.newBuilder().setUrl(Depot.URL).setKey("first").build();
    depot.call(ObjectsService::setStore, first);
    depot.setStore(OTHER);

    assertThat(depot.call(ObjectsService::setStore, first).getUrl()).isEqualTo(OTHER);
  }

  @Test
  void aServerVouchesOnlyForAStoreThatItHasJustReached() {
    var request = DownloadRequest.newBuilder().addNames(build().object).setCheck(true).build();
    depot.moveTo(OTHER);
    assertThat(depot.call(ObjectsService::download, request).getChecked()).isTrue();

    depot.bucket.setDown(true);

    assertRefused(503, () -> depot.call(ObjectsService::download, request));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerSendsItsWorkersAwayOnlyIfItAloneLacksTheStore(boolean alone) {
    ToyMachine machine = new ToyMachine(depot.cluster, 0, ToyMachine.hello("m", 1));
    depot.cluster.setLacksStore(0);
    depot.bucket.setDown(!alone);

    desk.submit(job("build").addOutputs("out"));
    depot.cluster.advance(20_000);

    assertThat(machine.orders.contains(Order.ORDER_MOVE)).isEqualTo(alone);
    for (int server = 0; server < 3; server++) {
      assertThat(
              depot
                  .call(ObjectsService::getStore, GetStoreRequest.getDefaultInstance())
                  .getProblem())
          .contains("cannot be used");
    }
  }

  /** The model: an object can be read while its job exists, or a backup of that time is pinned. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void whatAJobOrAPinnedBackupNamesCanAlwaysBeRead(int seed) throws IOException {
    Random random = new Random(seed);
    List<Build> jobs = new ArrayList<>();
    Map<Pin, List<Build>> backups = new LinkedHashMap<>();
    List<SimBucket> stores = new ArrayList<>(List.of(depot.bucket));
    for (int step = 0; step < 40; step++) {
      String url = "s3://store-" + random.nextInt(3);
      SimBucket source = stores.get(random.nextInt(stores.size()));
      switch (random.nextInt(8)) {
        case 0, 1 -> jobs.add(build());
        case 2 -> {
          if (!jobs.isEmpty()) {
            desk.act(Verb.VERB_DELETE, id(jobs.remove(random.nextInt(jobs.size())).id));
          }
        }
        case 3 -> {
          depot.backUp();
          backups.put(depot.pins().getLast(), List.copyOf(jobs));
        }
        case 4 -> {
          if (!backups.isEmpty()) {
            Pin pin = Iterables.get(backups.keySet(), random.nextInt(backups.size()));
            backups.remove(pin);
            depot.unpin(pin);
          }
        }
        case 5 -> copy(source, url, _ -> random.nextInt(4) > 0);
        case 6 -> stores.add(depot.moveTo(url));
        default -> depot.pass(240_000);
      }
      for (Build build : Iterables.concat(jobs, Iterables.concat(backups.values()))) {
        assertThat(depot.read(build.object)).as("step %d", step).isEqualTo(build.id);
      }
    }
  }

  private Build build() {
    String id = desk.submit(job("build").addOutputs("out"));
    return new Build(id, depot.finish(depot.lease(), 0));
  }

  private void deleteAndCollect(Build build) {
    desk.act(Verb.VERB_DELETE, id(build.id));
    depot.pass(TEN_MINUTES_MS);
  }

  /** As tools do: the small files near the top come first, and all get the time of their copy. */
  private void copy(SimBucket from, String url, Predicate<String> reached) throws IOException {
    for (String name : from.names().stream().sorted(comparingInt(String::length)).toList()) {
      if (from.has(name) && reached.test(name)) {
        depot.cluster.bucket(url).write(name, from.read(name, 0, 1_000));
        depot.cluster.advance(6_000);
      }
    }
  }
}
