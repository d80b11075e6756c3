package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.KeyValueStore;
import squall.platform.Platform;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;
import squall.replication.store.StoreKeys;

/** Whatever a disk does, a server destroys no data that the others are not seen to hold. */
class DamageTest {
  private final List<String> halts = new ArrayList<>();

  @Test
  void damagedStoresAreKeptWhileNobodyElseHoldsTheirData() {
    SimCluster cluster = written(3);

    for (int round = 0; round < 2; round++) {
      for (Box box : cluster.boxes()) {
        box.kill();
        box.host.disk().ruinStore();
      }
      cluster.boxes().forEach(Box::start);
      cluster.world.runFor(20_000);
    }

    for (Box box : cluster.boxes()) {
      assertThat(box.host.disk().storeNames())
          .containsExactly("damaged-2-store", "damaged-store", "store");
    }
  }

  @Test
  void whatMayBeTheLastCopyOfSomeEntriesIsKeptWhenTheClusterGoesOnWithoutThem() {
    SimCluster cluster = written(3);
    Box a = cluster.box("a");
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    c.kill();
    cluster.world.runFor(3000);
    cluster.write(a, 30);
    a.kill();
    b.losePower();
    a.host.disk().ruinStore();
    a.start();
    c.start();
    cluster.world.runFor(5000);

    cluster.audits.forEach(Audit::forgiveLoss);
    assertThat(cluster.remove(a, b, true)).isInstanceOf(Answer.Value.class);
    cluster.settle();
    a.kill();
    a.start();
    cluster.settle();

    assertThat(a.host.disk().storeNames()).contains("damaged-store");
    assertThat(a.host.disk().fileNames()).anyMatch(name -> name.startsWith("damaged-log-"));
  }

  @Test
  void aDiskWithNoRoomForTwoCopiesIsRebuiltOnceTheOthersAreSeenToHoldAll() {
    SimCluster cluster = written(3);
    Box b = cluster.box("b");
    b.kill();
    b.host.disk().ruinStore();
    b.host.disk().setCapacity(b.host.disk().usedBytes() + 6000);

    b.start();

    cluster.settle();
    assertThat(b.host.disk().storeNames()).containsExactly("store");
  }

  @Test
  void serversThatAreListedButHoldNothingYetAreNoCopy() {
    SimCluster cluster = written(1);
    Box a = cluster.box("a");
    assertThat(cluster.add(a, cluster.newBox(""))).isInstanceOf(Answer.Value.class);
    assertThat(cluster.add(a, cluster.newBox(""))).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(1000);
    a.kill();
    a.host.disk().ruinStore();

    assertRefusedUnchanged(cluster, a, "No other server has a copy");
  }

  @Test
  void aServerThatWasAloneIsRebuiltOnceOthersHoldItsData() {
    SimCluster cluster = written(1);
    Box a = cluster.box("a");
    for (Box added : List.of(cluster.newBox(""), cluster.newBox(""))) {
      cluster.add(a, added);
      added.start();
    }
    cluster.settle();
    a.kill();
    a.host.disk().ruinStore();

    a.start();

    cluster.settle();
    assertThat(halts).isEmpty();
  }

  @Test
  void theSurvivorOfLostServersIsTheOnlyCopy() {
    SimCluster cluster = written(3);
    Box a = cluster.box("a");
    cluster.others(a).forEach(Box::losePower);
    cluster.world.runFor(5000);
    cluster.others(a).forEach(box -> cluster.remove(a, box, true));
    cluster.world.runFor(200);
    a.kill();
    a.host.disk().ruinStore();

    assertRefusedUnchanged(cluster, a, "No other server has a copy");
  }

  @Test
  void aLogWithoutItsStoreIsDamage() {
    SimCluster cluster = written(1);
    Box a = cluster.box("a");
    a.kill();
    a.host.disk().deleteStore("store");

    assertRefusedUnchanged(cluster, a, "'store' is missing");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void readsThatFailForAMomentOnEveryServerCostNoData(int reads) {
    SimCluster cluster = written(3);
    cluster.write(cluster.box("a"), 20);
    cluster.boxes().forEach(box -> box.host.disk().failReads(reads));

    supervise(cluster, 20_000);

    assertThat(halts)
        .hasSizeGreaterThanOrEqualTo(3)
        .allMatch(reason -> reason.contains("A read of"));
    cluster.settle();
    for (Box box : cluster.boxes()) {
      assertThat(box.host.disk().fileNames()).doesNotContain("unreadable");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "store", "identity"})
  void aPlaceThatStaysUnreadableIsRebuiltButNotAtOnce(String where) {
    SimCluster cluster = written(3);
    Box b = cluster.box("b");
    SimDisk disk = b.host.disk();
    b.kill();
    if (where.equals("store")) {
      assertThat(disk.makeStoredValueUnreadable()).isTrue();
    } else {
      disk.makeUnreadable(where.equals("log") ? b.segments().getLast() : where);
    }

    supervise(cluster, 10_000);
    assertThat(b.host.isUp()).isFalse();
    assertThat(halts).isNotEmpty().allMatch(reason -> reason.contains("Nothing was changed"));

    supervise(cluster, 10_000);
    assertThat(b.host.isUp()).isTrue();
    cluster.settle();
  }

  @Test
  void twoPlacesThatStayUnreadableAreRebuiltToo() {
    SimCluster cluster = written(3);
    Box b = cluster.box("b");
    b.kill();
    b.host.disk().makeUnreadable("identity");
    b.host.disk().makeUnreadable(b.segments().getLast());

    supervise(cluster, 25_000);
    assertThat(b.host.isUp()).isFalse();

    supervise(cluster, 15_000);
    assertThat(b.host.isUp()).isTrue();
    cluster.settle();
  }

  @Test
  void aServerWhoseSyncsHangIsNamed() {
    SimCluster cluster = written(3);
    Box a = cluster.box("a");
    cluster.box("b").host.disk().setHungLoop("log");
    cluster.propose(a, 0);

    cluster.world.runFor(20_000);

    assertThat(a.view().healthy()).isFalse();
    assertThat(a.view().problems()).anyMatch(it -> it.contains("a write to its log has not ended"));
  }

  @Test
  void theOnlyCopyStaysInPlaceHoweverLongItIsUnreadable() {
    SimCluster cluster = written(1);
    Box a = cluster.box("a");
    a.kill();
    a.host.disk().makeUnreadable(a.segments().getLast());
    supervise(cluster, 20_000);

    assertRefusedUnchanged(cluster, a, "No other server has a copy");
    assertThat(a.host.disk().storeNames()).containsExactly("store");
  }

  @Test
  void theSettingsOfASingleServerOutliveItsIdentityFile() {
    SimCluster cluster = written(1);
    Box a = cluster.box("a");
    a.kill();
    a.host.disk().flipBit("identity", 10);

    a.start();

    cluster.settle();
    assertThat(a.node().settings()).containsKey("founded");
  }

  @Test
  void anIdentityFileThatIsTheOnlyCopyOfTheSettingsIsNotReplaced() {
    SimCluster cluster = written(1);
    Box a = cluster.box("a");
    a.kill();
    // As in a store that an earlier release founded.
    try (KeyValueStore store = a.host.start().openStore()) {
      byte[] key = new StoreKeys(3, StoreKeys.FIRST_SLOT).wrap(StoreKeys.directoryKey());
      store.write(List.of(new KeyValueStore.Put(key, null)));
      store.flush();
    }
    a.kill();
    a.host.disk().flipBit("identity", 10);
    byte[] bad = a.host.disk().read("identity");

    assertRefusedUnchanged(cluster, a, "holds the tokens");
    assertThat(a.host.disk().read("identity")).isEqualTo(bad);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredFoundersThatLackTheirStateDoNotServe(boolean emptyStore) throws IOException {
    SimCluster cluster = new SimCluster(1, List.of("", "", ""), 3, 3, Tuning.TINY);
    for (Box box : cluster.boxes()) {
      box.host.disk().wipe();
      Platform platform = box.host.start();
      if (emptyStore) {
        platform.openStore().close();
      }
      Node.found(platform.disk(), box.config(), Map.of(), true);
      box.kill();
      box.start();
    }

    cluster.world.runFor(20_000);

    assertThat(cluster.query(cluster.box("a"), 0)).isNotInstanceOf(Answer.Value.class);
    assertThat(cluster.box("a").view().problems()).anyMatch(text -> text.contains("All copies"));
  }

  /** With commands in its stores, and nothing left to trim. */
  private SimCluster written(int servers) {
    SimCluster cluster = SimCluster.of(servers, 3, 3);
    cluster.world.onHalt(halt -> halts.add(halt.reason()));
    cluster.write(cluster.box("a"), 100);
    cluster.world.runFor(10_000);
    return cluster;
  }

  /** Starts whatever is down, every two seconds. */
  private static void supervise(SimCluster cluster, long forMs) {
    for (long ms = 0; ms < forMs; ms += 2000) {
      cluster.boxes().stream().filter(box -> !box.host.isUp()).forEach(Box::start);
      cluster.world.runFor(2000);
    }
  }

  private void assertRefusedUnchanged(SimCluster cluster, Box box, String why) {
    List<String> files = box.host.disk().fileNames();
    List<String> stores = box.host.disk().storeNames();
    halts.clear();

    box.start();
    cluster.world.runFor(1);

    assertThat(halts).singleElement().asString().contains(why);
    assertThat(box.host.disk().fileNames()).isEqualTo(files);
    assertThat(box.host.disk().storeNames()).isEqualTo(stores);
  }
}
