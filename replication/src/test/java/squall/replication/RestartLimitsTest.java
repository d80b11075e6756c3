package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.platform.sim.Host.BootMemory;
import squall.platform.sim.SimDisk;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;

/** What the restart rule cannot tell apart. See journal/bugs/restart-rule-limits.md. */
@Tag("known-issue")
class RestartLimitsTest {
  @Test
  void aMachineThatIsRolledBackWithItsMemoryWaitsForTheOnlyCurrentCopy() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    List.of(a, b).forEach(Box::kill);
    SimDisk.Backup disk = a.host.disk().backup();
    BootMemory memory = a.host.copyBootMemory();
    a.start();
    cluster.world.runFor(5_000);
    cluster.write(a, 3);
    List.of(a, c).forEach(Box::kill);

    a.host.disk().restore(disk);
    var _ = a.host.moveTo(memory);
    List.of(a, b).forEach(Box::start);

    assertThatThrownBy(
            () -> {
              cluster.world.runFor(20_000);
              assertThat(cluster.query(a, 0)).isNotInstanceOf(Answer.Value.class);
            })
        .hasMessageFindingMatch("two leaders in term|a leader lacks an answered command");
  }

  @Test
  void aCopyFromBeforeTheClusterGrewWaitsThoughItIsCutOffAfterAReboot() {
    SimCluster cluster = SimCluster.of(1, 1, 3);
    Box a = cluster.box("a");
    SimDisk.Backup alone = a.host.disk().backup();
    for (Box box : List.of(cluster.newBox(""), cluster.newBox(""))) {
      box.start();
      cluster.add(a, box);
    }
    cluster.settle();
    cluster.write(a, 3);
    a.losePower();
    a.host.disk().restore(alone);
    cluster.world.network().isolate(a.host);
    cluster.audits.forEach(Audit::forgiveLoss);

    a.start();

    assertThatThrownBy(
            () ->
                assertThat(cluster.world.runUntil(() -> a.node().leadsHere(0), 20_000))
                    .as("the old copy leads")
                    .isFalse())
        .hasMessageContaining("the old copy leads");
  }

  @Test
  void aProcessRestartServesBesideAServerThatMissedItsLastReboot() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    c.kill();
    b.losePower();
    b.start();
    cluster.world.runFor(5_000);
    assertThat(cluster.trust(b, b)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(5_000);
    cluster.write(b, 3);

    a.losePower();
    b.kill();
    List.of(b, c).forEach(Box::start);
    cluster.world.runFor(10_000);

    Answer answer = cluster.query(b, 0);
    assertThatThrownBy(() -> assertThat(answer).as("they serve").isInstanceOf(Answer.Value.class))
        .hasMessageContaining("they serve");
  }

  /** See journal/bugs/status-blames-a-sound-server.md. */
  @Test
  void afterATrustTheStatusBlamesNoServerThatAnswers() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    Box c = cluster.box("c");
    c.losePower();
    cluster.world.runFor(3_000);
    cluster.write(a, 3);
    cluster.others(c).forEach(Box::losePower);
    List.of(a, c).forEach(Box::start);
    cluster.world.runFor(10_000);
    assertThat(cluster.trust(c, c)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(10_000);

    List<String> problems = c.view().problems();
    assertThat(problems).anyMatch(text -> text.contains("trust a"));
    assertThatThrownBy(
            () -> assertThat(problems).as("blame").noneMatch(it -> it.contains("for server a,")))
        .hasMessageContaining("blame");
  }

  /** See journal/bugs/parted-histories.md. */
  @Test
  void onlyTheAbsentServerStopsThoughItsHistoryHadATrustToo() {
    List<String> stopped = new ArrayList<>();
    for (int seed = 1; seed <= 12; seed++) {
      stopped.addAll(stoppedAfterARightTrustAndAWrongOne(seed));
    }

    assertThatThrownBy(() -> assertThat(stopped).as("those that served").doesNotContain("a", "b"))
        .hasMessageContaining("those that served");
  }

  /** See journal/bugs/parted-histories.md. */
  @Test
  void aCopyIsNotTakenToMatchOldDisksThatNeverKnewItsServer() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    List<Box> founders = List.copyOf(cluster.boxes());
    Box a = founders.getFirst();
    founders.forEach(Box::losePower);
    List<SimDisk.Backup> old = founders.stream().map(box -> box.host.disk().backup()).toList();
    founders.forEach(Box::start);
    cluster.settle();
    Box d = cluster.newBox("");
    replace(cluster, founders.getLast(), d);
    cluster.write(a, 3);
    cluster.running().forEach(Box::losePower);
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.audits.forEach(Audit::forgetTerms);
    for (int i = 0; i < founders.size(); i++) {
      founders.get(i).host.disk().restore(old.get(i));
      founders.get(i).start();
    }
    cluster.world.runFor(10_000);
    cluster.write(a, 15);

    assertThatThrownBy(() -> replace(cluster, founders.getLast(), d))
        .hasMessageContaining("replicas differ");
  }

  private static void replace(SimCluster cluster, Box leaving, Box coming) {
    Box via = cluster.box("a");
    coming.start();
    cluster.world.runFor(1_000);
    cluster.add(via, coming);
    cluster.remove(via, leaving, false);
    cluster.within(60_000, () -> via.view().partitions().getFirst().voters().contains(coming.name));
    cluster.world.runFor(2_000);
  }

  private static List<String> stoppedAfterARightTrustAndAWrongOne(long seed) {
    SimCluster cluster = new SimCluster(seed, List.of("", "", ""), 1, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    Box a = cluster.box("a");
    Box b = cluster.box("b");
    Box c = cluster.box("c");
    SimDisk.Backup old = b.host.disk().backup();
    cluster.world.network().isolate(a.host);
    b.losePower();
    startTrustAndWrite(cluster, b);
    b.losePower();
    b.host.disk().restore(old);
    cluster.world.network().heal();
    cluster.world.network().isolate(c.host);
    cluster.audits.forEach(Audit::forgiveLoss);
    startTrustAndWrite(cluster, b);
    List<World.Halt> halts = new ArrayList<>();
    cluster.world.onHalt(halts::add);

    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.world.network().heal();
    cluster.world.runUntil(() -> !halts.isEmpty(), 10_000);

    assertThat(halts).isNotEmpty().allMatch(halt -> halt.reason().contains("lacks committed"));
    return halts.stream().map(halt -> halt.host().address()).toList();
  }

  private static void startTrustAndWrite(SimCluster cluster, Box box) {
    box.start();
    cluster.world.runFor(5_000);
    assertThat(cluster.trust(box, box)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(5_000);
    cluster.write(box, 3);
  }
}
