package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.objects.Depot.TEN_MINUTES_MS;
import static squall.server.objects.Depot.by;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.AdoptStoreRequest;
import squall.api.GetStoreRequest;
import squall.api.Pin;
import squall.api.StoreStatus;
import squall.api.Verb;

/** A cluster frees its original's objects only once it is told that the original is gone. */
class AdoptionTest {
  private final Depot depot = new Depot();

  @Test
  void aCopyKeepsADeletedJobsFilesForAnyTimeUntilItAdoptsThem() {
    String id = depot.desk.submit(job("build").addInputs(depot.input("vectors")).addOutputs("out"));
    depot.finish(depot.lease(), 0);
    depot.cluster.runOnCopies();

    delete(depot, id);
    passAWeek(depot);
    assertThat(depot.objects()).hasSize(2);
    assertThat(status(depot).getAwaitsAdoption()).isTrue();

    assertThat(adopt(depot).getAwaitsAdoption()).isFalse();
    depot.pass(TEN_MINUTES_MS);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aCopyKeepsWhatOnlyTheRealClustersPinHolds() {
    String id = build(depot);
    depot.backUp();
    delete(depot, id);
    depot.cluster.runOnCopies();

    depot.unpin(depot.pins().getFirst());
    passAWeek(depot);

    assertThat(depot.objects()).hasSize(1);
  }

  @Test
  void aClusterThatHasMovedFreesItsLaterFilesUnaskedAndTheOthersOnceAdopted() {
    String earlier = build(depot);
    List<String> kept = depot.objects();
    depot.cluster.runOnCopies();
    depot.pass(60_000);

    delete(depot, build(depot));
    assertThat(depot.objects()).isEqualTo(kept);

    adopt(depot);
    delete(depot, earlier);
    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void aRestoredClusterFreesWhatItHasFromALostOriginal() {
    depot.desk.submit(job("build").addOutputs("out"));
    depot.files(by(depot.lease()), "never reported");
    Depot restored = depot.restored();
    assertThat(status(restored).getAwaitsAdoption()).isTrue();

    assertThat(adopt(restored).getAwaitsAdoption()).isFalse();
    restored.pass(TEN_MINUTES_MS);

    assertThat(restored.objects()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyPinOfEitherClusterHoldsWhatWasAdopted(int last) {
    build(depot);
    depot.backUp();
    Depot restored = depot.restored();
    restored.backUp();
    adopt(restored);
    restored.backUp();
    List<Pin> pins = new ArrayList<>(restored.pins());
    assertThat(pins).hasSize(3);

    Pin kept = pins.remove(last);
    pins.forEach(restored::unpin);
    assertThat(adopt(restored).getPinsList()).containsExactly(kept);
    restored.pass(TEN_MINUTES_MS);
    assertThat(restored.objects()).hasSize(1);

    restored.unpin(kept);
    restored.pass(TEN_MINUTES_MS);
    assertThat(restored.objects()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void soDoesOneThatLeftNoMarkInTheStore(boolean restoreBefore, boolean restoreAfter)
      throws IOException {
    build(depot);
    depot.pass(1_000); // The output's claim goes.
    Depot source = restoreBefore ? depot.restored() : depot;
    source.backUp();
    for (String name : depot.bucket.names()) {
      if (name.contains("/pin-") || name.contains("/guests/")) {
        depot.bucket.delete(List.of(depot.bucket.stat(name)));
      }
    }
    Depot last = restoreAfter ? source.restored(3) : source;

    assertThat(adopt(last).getPinsList()).hasSize(1);
    last.pass(TEN_MINUTES_MS);
    assertThat(last.objects()).hasSize(1);

    last.unpin(last.pins().getFirst());
    last.pass(TEN_MINUTES_MS);
    assertThat(last.objects()).isEmpty();
    assertThat(last.pins()).isEmpty();
  }

  @Test
  void nothingIsAdoptedFromAnOriginalThatStillRuns() throws IOException {
    build(depot);
    String folder = depot.objects().getFirst().split("/", -1)[0];
    depot.bucket.write(folder + "/positions/1.signed", new byte[1]);
    Depot restored = depot.restored();

    assertRefused(400, () -> adopt(restored)).contains("Stop it");

    restored.pass(TEN_MINUTES_MS);
    assertThat(restored.objects()).hasSize(1);
  }

  @Test
  void anAdoptionNamesTheWayPastAStoreThatIsGone() {
    build(depot);
    depot.moveTo("s3://second");
    Depot restored = depot.restored();
    depot.bucket.setDown(true);

    assertRefused(503, () -> adopt(restored)).contains("--only --gone " + Depot.URL);

    restored.setOnlyStore("s3://second", Depot.URL);
    assertThat(adopt(restored).getAwaitsAdoption()).isFalse();
  }

  /** Nothing tells it from the real cluster, started again. */
  @Test
  void aDeleteAtAnExactCloneTakesNoFileOfTheRealCluster() {
    String id = buildFromAnInput();
    Runnable boot = copyDisks();
    boot.run();
    delete(depot, id);

    boot.run();
    passAWeek(depot);

    assertThat(depot.objects()).hasSize(2);
  }

  /** See journal/bugs/copy-deletes-the-real-outputs.md. */
  @Test
  @Tag("known-issue")
  void norDoesItIfTheCloneRunsForAWeek() {
    String id = buildFromAnInput();
    Runnable boot = copyDisks();
    boot.run();
    delete(depot, id);
    depot.cluster.world().skipAhead(Duration.ofDays(7));
    depot.pass(TEN_MINUTES_MS);

    boot.run();

    assertThatThrownBy(() -> assertThat(depot.objects()).as("its files").hasSize(2))
        .hasMessageContaining("its files");
  }

  @Test
  void aMachineThatBootsEachDayFreesADeletedJobsFilesAfterAWeek() {
    String id = buildFromAnInput();
    copyDisks().run();
    delete(depot, id);

    for (int day = 0; day < 7; day++) {
      assertThat(depot.objects()).hasSize(2);
      depot.cluster.world().skipAhead(Duration.ofDays(1));
      copyDisks().run();
      depot.pass(TEN_MINUTES_MS);
    }

    assertThat(depot.objects()).isEmpty();
  }

  @Test
  void anAdoptionFreesThemAtOnceAndHoldsUntilTheNextBoot() {
    List<String> ids = List.of(buildFromAnInput(), build(depot), build(depot));
    copyDisks().run();
    delete(depot, ids.getFirst());

    adopt(depot);
    delete(depot, ids.get(1));
    assertThat(depot.objects()).hasSize(1);

    copyDisks().run();
    delete(depot, ids.getLast());
    assertThat(depot.objects()).hasSize(1);
  }

  private String buildFromAnInput() {
    String id = depot.desk.submit(job("build").addInputs(depot.input("vectors")).addOutputs("out"));
    depot.finish(depot.lease(), 0);
    return id;
  }

  /** Gives a way to boot on them. */
  private Runnable copyDisks() {
    List<Runnable> copies =
        Stream.of(0, 1, 2, 3).map(p -> depot.cluster.partition(p).copy()).toList();
    return () -> copies.forEach(Runnable::run);
  }

  /** A move and a rehearsal on copies take the same steps. */
  @Test
  void aClusterThatHasMovedKeepsItsEarlierFilesUntilAsked() {
    String id = build(depot);
    depot.cluster.runOnCopies();

    delete(depot, id);
    passAWeek(depot);

    assertThat(depot.objects()).hasSize(1);
  }

  private static String build(Depot at) {
    String id = at.desk.submit(job("build").addOutputs("out"));
    at.finish(at.lease(), 0);
    return id;
  }

  private static void delete(Depot at, String id) {
    at.desk.act(Verb.VERB_DELETE, id(id));
    at.pass(TEN_MINUTES_MS);
  }

  private static void passAWeek(Depot at) {
    at.bucket.age(Duration.ofDays(7));
    at.pass(TEN_MINUTES_MS);
  }

  private static StoreStatus status(Depot at) {
    return at.call(ObjectsService::getStore, GetStoreRequest.getDefaultInstance());
  }

  private static StoreStatus adopt(Depot at) {
    return at.call(ObjectsService::adoptStore, AdoptStoreRequest.getDefaultInstance());
  }
}
