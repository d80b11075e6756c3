package squall.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.replication.SimCluster.Box;

/** Spares fill vacancies, and dead servers are retired, with no operator. */
class HealingTest {
  private static final long SILENCE_MS = Tuning.TINY.replaceMs();

  @ParameterizedTest
  @CsvSource({"3, 3, 10", "4, 3, 4", "5, 3, 5", "5, 5, 5", "7, 3, 3"})
  void serversDieInTurnAndSparesTakeTheirPlaces(int size, int replicas, int deaths) {
    SimCluster cluster = SimCluster.of(size, 3, replicas);
    for (int round = 0; round < deaths; round++) {
      cluster.running().getFirst().losePower();
      Box via = cluster.running().getLast();
      Box spare = cluster.newBox("");
      cluster.within(SILENCE_MS + 2_000, () -> admitted(cluster, via, spare, size));
      spare.start();
      cluster.write(via, 2);
      cluster.within(20_000, () -> names(via).equals(namesOf(cluster.running())));
      assertThat(cluster.settle().problems()).isEmpty();
      assertThat(via.view().retired()).isEmpty();
    }
  }

  @Test
  void oneDeathAdmitsOneSpareAndOnlyAfterItsSilence() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box first = cluster.newBox("");
    Box second = cluster.newBox("");
    cluster.box("c").losePower();
    cluster.world.runFor(SILENCE_MS - 1_000);
    assertThat(cluster.admit(a, first, 3)).isInstanceOf(Answer.Refused.class);

    cluster.world.runFor(2_000);
    assertThat(admitted(cluster, a, first, 3)).isTrue();
    assertThat(admitted(cluster, cluster.box("b"), first, 3)).as("a repeat").isTrue();
    assertThat(cluster.admit(cluster.box("b"), second, 3)).isInstanceOf(Answer.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVacancyGoesToItsOwnZoneIfASpareWaitsThere(boolean oneWaits) {
    SimCluster cluster = new SimCluster(1, List.of("x", "y", "z"), 2, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    Box a = cluster.box("a");
    Box other = cluster.newBox("x");
    Box own = cluster.newBox("z");
    cluster.box("c").losePower();

    for (int second = 0; second < SILENCE_MS / 1_000 + 8; second++) {
      cluster.world.runFor(1_000);
      for (Box spare : oneWaits ? List.of(other, own) : List.of(other)) {
        cluster.admit(a, spare, 3);
      }
    }

    assertThat(names(a)).contains(oneWaits ? own.name : other.name).hasSize(4);
  }

  @Test
  void aZoneThatReturnsGetsItsCopiesBack() {
    SimCluster cluster = new SimCluster(1, List.of("x", "y", "z"), 2, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    Box a = cluster.box("a");
    Box other = cluster.newBox("x");
    cluster.box("c").losePower();
    cluster.world.runFor(SILENCE_MS + 6_000);
    assertThat(admitted(cluster, a, other, 3)).isTrue();
    other.start();
    cluster.within(20_000, () -> names(a).equals(List.of("a", "b", other.name)));

    assertThat(admitted(cluster, a, cluster.newBox("new"), 3)).as("of another zone").isFalse();
    Box own = cluster.newBox("z");
    assertThat(admitted(cluster, a, own, 3)).isTrue();
    own.start();

    cluster.within(20_000, () -> names(a).equals(List.of("a", "b", own.name)));
    cluster.within(5_000, other.node()::superseded);
    assertThat(admitted(cluster, a, cluster.newBox("z"), 3)).as("a second").isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"declared lost", "retired", "followed by another"})
  void soItDoesIfItsServerWas(String fate) {
    List<String> zones =
        fate.equals("retired") ? List.of("x", "y", "z", "y") : List.of("x", "y", "z");
    SimCluster cluster = new SimCluster(1, zones, 2, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    Box b = cluster.box("b");
    cluster.box("c").losePower();
    cluster.world.runFor(3 * SILENCE_MS);
    if (fate.equals("declared lost")) {
      assertThat(cluster.remove(b, cluster.box("c"), true)).isInstanceOf(Answer.Value.class);
      cluster.within(20_000, () -> !names(b).contains("c"));
    }
    standIn(cluster, "x", zones.size());
    if (fate.equals("followed by another")) {
      cluster.box("a").losePower();
      standIn(cluster, "y", zones.size());
    }

    assertThat(admitted(cluster, b, cluster.newBox("new"), zones.size())).isFalse();
    standIn(cluster, "z", zones.size());

    assertThat(b.node().listed()).map(Server::zone).contains("x", "y", "z");
    assertThat(zones).noneMatch(zone -> admitted(cluster, b, cluster.newBox(zone), zones.size()));
  }

  @ParameterizedTest
  @CsvSource({"eu/c, za/a", "eu/a, za/b", "us/c, za/b"})
  void aRegionThatReturnsGetsItsPlaceBack(String first, String second) {
    SimCluster cluster = inThreeRegions();
    Box b = cluster.box("b");
    cluster.box("e").losePower();
    cluster.world.runFor(SILENCE_MS);
    standIn(cluster, first, 5);
    assertThat(b.view().problems())
        .singleElement()
        .asString()
        .startsWith("Region " + Server.regionOf(first) + " has most");

    assertThat(admitted(cluster, b, cluster.newBox("new/a"), 5)).as("of another region").isFalse();
    standIn(cluster, second, 5);

    assertThat(b.node().listed())
        .map(Server::zone)
        .containsExactly("eu/a", "eu/b", "us/a", "us/b", second);
    assertThat(b.view().problems()).isEmpty();
    assertThat(List.of("za/a", "za/c", first))
        .noneMatch(zone -> admitted(cluster, b, cluster.newBox(zone), 5));
  }

  @Test
  void aVacancyGoesToItsOwnRegionIfASpareWaitsThere() {
    SimCluster cluster = inThreeRegions();
    Box other = cluster.newBox("eu/c");
    Box own = cluster.newBox("us/a");
    cluster.box("d").losePower();

    for (int second = 0; second < SILENCE_MS / 1_000 + 12; second++) {
      cluster.world.runFor(1_000);
      List.of(other, own).forEach(spare -> cluster.admit(cluster.box("a"), spare, 5));
    }

    assertThat(names(cluster.box("a"))).contains(own.name).doesNotContain(other.name);
  }

  private static SimCluster inThreeRegions() {
    List<String> zones = List.of("eu/a", "eu/b", "us/a", "us/b", "za/a");
    SimCluster cluster = new SimCluster(1, zones, 2, 5, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    return cluster;
  }

  private static void standIn(SimCluster cluster, String zone, int size) {
    Box b = cluster.box("b");
    Box spare = cluster.newBox(zone);
    cluster.within(3 * SILENCE_MS, () -> admitted(cluster, b, spare, size));
    spare.start();
    cluster.within(20_000, () -> names(b).size() == size && b.view().balanced());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aSpareIsHealthyOnlyOnceTheLostCopiesAreRebuilt(int size) {
    SimCluster cluster = SimCluster.of(size, 12, 3);
    Box spare = replace(cluster, "c", size);

    cluster.within(30_000, spare.node()::healthy);

    assertThat(spare.view().healthy()).isTrue();
  }

  /** With these seeds the first such move begins before the last copy is seen to be rebuilt. */
  @ParameterizedTest
  @ValueSource(longs = {4, 5, 23})
  void aMoveThatOnlyEvensOutTheReplicasIsNoLostCopy(long seed) {
    SimCluster cluster = new SimCluster(seed, Collections.nCopies(5, ""), 12, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    Box spare = replace(cluster, "c", 5);

    cluster.within(30_000, spare.node()::healthy);

    assertThat(spare.view().healthy()).isTrue();
  }

  /** See journal/bugs/spare-dies-as-the-fourth-voter.md. */
  @Test
  @Tag("known-issue")
  void aPartitionServesThoughItsSpareDiesAsItsFourthVoter() {
    SimCluster cluster = SimCluster.of(3, 1, 3);
    Box a = cluster.box("a");
    Box spare = replace(cluster, "c", 3);
    new Wires(cluster.world).await(sent -> sent.changesMembers(it -> it.getVotersCount() == 4));
    spare.losePower();
    cluster.world.runFor(20_000);

    Answer answer = cluster.propose(a, 0);

    assertThatThrownBy(() -> assertThat(answer).as("it serves").isInstanceOf(Answer.Value.class))
        .hasMessageContaining("it serves");
    for (Box dead : List.of(cluster.box("c"), spare)) {
      assertThat(a.view().problems()).anyMatch(it -> it.contains(dead.name + " --lost"));
      assertThat(cluster.remove(a, dead, true)).isInstanceOf(Answer.Value.class);
    }
    cluster.within(30_000, () -> cluster.propose(a, 0) instanceof Answer.Value);
  }

  @Test
  void sparesThatAreSlowToStartDoNotReplaceEachOtherForEver() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    cluster.box("c").losePower();
    Box starting = null;
    Box waiting = cluster.newBox("");
    long startsMs = Long.MAX_VALUE;

    while (cluster.world.nowMs() < startsMs) {
      assertThat(cluster.world.nowMs()).as("no spare has started").isLessThan(12 * SILENCE_MS);
      if (admitted(cluster, a, waiting, 3)) {
        starting = waiting;
        startsMs = cluster.world.nowMs() + 5 * SILENCE_MS / 2;
        waiting = cluster.newBox("");
      }
      cluster.world.runFor(1_000);
    }
    Box spare = requireNonNull(starting);
    spare.start();

    cluster.within(30_000, () -> spare.node().caughtUp() && names(a).size() == 3);
    assertThat(names(a)).containsExactly("a", "b", spare.name);
    spare.losePower();
    cluster.world.runFor(SILENCE_MS + 1_000);
    assertThat(admitted(cluster, a, waiting, 3)).as("once heard, it has the usual time").isTrue();
  }

  private static Box replace(SimCluster cluster, String dying, int size) {
    cluster.box(dying).losePower();
    Box spare = cluster.newBox("");
    cluster.within(2 * SILENCE_MS, () -> admitted(cluster, cluster.box("a"), spare, size));
    spare.start();
    return spare;
  }

  @Test
  void aSpareWithNoRoomGivesWayToOneThatHasIt() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    cluster.write(a, 100);
    cluster.box("c").losePower();
    cluster.world.runFor(SILENCE_MS + 1_000);
    Box small = cluster.newBox("");
    assertThat(admitted(cluster, a, small, 3)).isTrue();
    small.start();
    small.node().setDiskReserve(small.host.disk().freeBytes() - 1_000);
    cluster.world.runFor(10_000);

    Box asSmall = cluster.newBox("");
    asSmall.host.disk().setCapacity(1_000);
    assertThat(admitted(cluster, a, asSmall, 3)).isFalse();
    Box sound = cluster.newBox("");
    assertThat(admitted(cluster, a, sound, 3)).isTrue();
    sound.start();

    Box next = cluster.newBox("");
    cluster.within(20_000, () -> admitted(cluster, a, next, 3) || names(a).size() == 3);
    assertThat(names(a)).containsExactly("a", "b", sound.name);
  }

  @Test
  void aServerThatWasReplacedIsAdmittedAgainWithTheSameKey() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box first = cluster.newBox("");
    Box dying = cluster.box("c");
    for (Box spare : List.of(first, cluster.newBox(""), first)) {
      dying.losePower();
      dying.host.disk().wipe();
      cluster.world.runFor(SILENCE_MS + 1_000);
      assertThat(admitted(cluster, a, spare, 3)).isTrue();
      spare.start();
      cluster.within(20_000, () -> names(a).equals(List.of("a", "b", spare.name)));
      dying = spare;
    }
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void aLiveServersAddressAndKeyAdmitNobodyElse() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box spare = cluster.newBox("");
    assertThat(admitted(cluster, a, spare, 4)).isTrue();
    spare.start();
    cluster.settle();

    Answer answer =
        cluster.await(
            done ->
                a.node()
                    .admitSpare(
                        new Applicant(spare.server, spare.name, "a guess", 0),
                        4,
                        cluster.clients,
                        done));

    assertThat(answer).isInstanceOf(Answer.Refused.class);
    assertThat(admitted(cluster, a, spare, 4)).as("its own repeat").isTrue();
  }

  @Test
  void rebuildingBeginsWithinHalfAMinuteOfADeathIfAServerIsAdded() {
    SimCluster cluster = SimCluster.of(3, 3, 3, Tuning.DEFAULT);
    Box a = cluster.box("a");
    cluster.box("c").losePower();
    cluster.world.runFor(5_000);
    Box added = cluster.newBox("");
    assertThat(cluster.add(a, added)).isInstanceOf(Answer.Value.class);
    added.start();

    cluster.within(
        25_000, () -> a.view().partitions().stream().anyMatch(it -> !it.voters().contains("c")));
    cluster.within(15_000, () -> a.view().retired().contains("c"));
  }

  @Test
  void aServerThatAnotherReachesLeavesNoVacancy() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    cluster.world.network().cut(a.host, cluster.box("c").host);
    cluster.world.runFor(2 * SILENCE_MS);

    assertThat(cluster.admit(a, cluster.newBox(""), 3)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void anOutageOfTheWholeNetworkLeavesNoVacancyForTheLastToReturn() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    cluster.boxes().forEach(box -> cluster.world.network().isolate(box.host));
    cluster.world.runFor(2 * SILENCE_MS);
    cluster.world.network().heal();
    cluster.world.network().isolate(cluster.box("c").host);
    cluster.world.runFor(5_000);

    assertThat(cluster.admit(a, cluster.newBox(""), 3)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void aSpareThatNeverStartsTakesNoVoteAndIsReplacedInTurn() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    cluster.box("c").losePower();
    cluster.world.runFor(SILENCE_MS + 1_000);
    assertThat(admitted(cluster, a, cluster.newBox(""), 3)).isTrue();
    cluster.world.runFor(2 * SILENCE_MS);
    assertThat(a.view().partitions())
        .allSatisfy(it -> assertThat(it.voters()).containsExactlyInAnyOrder("a", "b", "c"));

    Box next = cluster.newBox("");
    assertThat(admitted(cluster, a, next, 3)).isTrue();
    next.start();
    cluster.within(20_000, () -> names(a).equals(List.of("a", "b", "e")));
    cluster.settle();
  }

  @Test
  void aSpareAtASilentServersAddressBecomesThatServer() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box c = cluster.box("c");
    Server spare = new Server("spare", c.server.url(), c.server.peerAddress(), "");
    c.losePower();
    cluster.world.runFor(SILENCE_MS + 1_000);

    Answer answer =
        cluster.await(
            done ->
                a.node().admitSpare(new Applicant(spare, "k", "p", 0), 3, cluster.clients, done));
    assertThat(answer).isInstanceOf(Answer.Value.class);
    c.restartEmpty();
    assertThat(cluster.settle().servers())
        .extracting(it -> it.server().name())
        .containsExactly("a", "b", "c");
  }

  @Test
  void soDoesOneAtTheAddressOfAServerWhoseSuccessorNeverCame() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box c = cluster.box("c");
    c.losePower();
    cluster.world.runFor(SILENCE_MS + 1_000);
    assertThat(admitted(cluster, a, cluster.newBox(""), 3)).isTrue();
    assertThat(a.view().problems()).anyMatch(it -> it.endsWith("A spare is taking its place."));

    cluster.within(2 * SILENCE_MS, () -> admitted(cluster, a, c, 3));
    c.restartEmpty();
    cluster.within(20_000, () -> names(a).equals(List.of("a", "b", "c")));
    cluster.settle();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aSupersededServerThatIsBackTakesADeadOnesPlace(boolean declaredLost) {
    SimCluster cluster = SimCluster.of(5, 2, 5);
    Box a = cluster.box("a");
    cluster.box("b").host.pause();
    cluster.world.runFor(3_000);
    cluster.box("c").losePower();
    Box spare = cluster.newBox("");
    cluster.within(2 * SILENCE_MS, () -> admitted(cluster, a, spare, 5));
    spare.start();
    if (declaredLost) {
      cluster.within(
          SILENCE_MS, () -> cluster.remove(a, cluster.box("c"), true) instanceof Answer.Value);
    }
    cluster.box("b").host.resume();

    cluster.within(3 * SILENCE_MS, () -> names(a).equals(List.of("a", "b", "d", "e", "f")));
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void noServerIsRetiredWhileAReplicaIsInDoubt() {
    SimCluster cluster = SimCluster.of(4, 1, 3);
    Box wrong = cluster.leader(0);
    Box dead = cluster.others(wrong).getLast();
    Box asked = cluster.others(wrong, dead).getFirst();
    wrong.ledger(0).spoil();
    cluster.write(asked, 1);
    cluster.world.runFor(5_000);
    dead.losePower();
    cluster.world.runFor(3 * SILENCE_MS);
    assertThat(names(asked)).contains(dead.name);

    wrong.restartEmpty();
    cluster.within(3 * SILENCE_MS, () -> asked.view().retired().contains(dead.name));
  }

  @Test
  void theStatusOffersNoTrustThatAnEmptyDiskWouldMakeUseless() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    cluster.boxes().forEach(Box::losePower);
    a.start();
    cluster.box("c").restartEmpty();
    cluster.world.runFor(5_000);

    assertThat(a.view().problems())
        .anyMatch(it -> it.contains("wait for server b"))
        .noneMatch(it -> it.contains("cluster trust"));
  }

  @Test
  void aServerWhosePlaceWasTakenLearnsOfItAndStaysOut() {
    SimCluster cluster = SimCluster.of(3, 2, 3);
    Box a = cluster.box("a");
    Box c = cluster.box("c");
    c.host.pause();
    Box spare = cluster.newBox("");
    cluster.within(2 * SILENCE_MS, () -> admitted(cluster, a, spare, 3));
    spare.start();
    cluster.within(20_000, () -> !names(a).contains("c"));

    c.host.resume();
    cluster.within(5_000, () -> c.node().superseded());
    cluster.world.runFor(5_000);
    assertThat(names(a)).containsExactly("a", "b", "d");
  }

  @Test
  void aRebuiltServerIsRetiredAndNobodyWaitsForItAfterAPowerCut() {
    SimCluster cluster = withRetired();
    assertThat(cluster.box("a").view().problems()).isEmpty();

    List<Box> left = cluster.running();
    left.forEach(Box::losePower);
    left.forEach(Box::start);
    cluster.settle();
  }

  /** It would otherwise keep its idle workers for good. */
  @Test
  void aRetiredServerThatOnlyHearsKnowsThatItIsCutOff() {
    SimCluster cluster = SimCluster.of(4, 2, 3);
    Box d = cluster.box("d");
    cluster.others(d).forEach(other -> cluster.world.network().cut(d.host, other.host));
    cluster.within(3 * SILENCE_MS, () -> cluster.box("a").view().retired().contains("d"));
    cluster.world.runFor(1_000);

    assertThat(d.node().members()).filteredOn(Cluster.Member::reachable).hasSize(1);
  }

  @Test
  void aRetiredServerReturnsByItself() {
    SimCluster cluster = withRetired();
    cluster.box("d").start();

    cluster.within(10_000, () -> names(cluster.box("a")).contains("d"));
    assertThat(cluster.settle().servers()).hasSize(4).allMatch(server -> server.replicas() == 3);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aRetiredServerThatIsRemovedDoesNotReturn(boolean lost) {
    SimCluster cluster = withRetired();
    Box a = cluster.box("a");
    assertThat(cluster.remove(a, cluster.box("d"), lost)).isInstanceOf(Answer.Value.class);
    cluster.box("d").start();
    cluster.world.runFor(10_000);

    assertThat(names(a)).containsExactly("a", "b", "c");
    assertThat(a.view().retired()).isEmpty();
    assertThat(cluster.box("d").node().superseded()).isFalse();
  }

  @Test
  void silenceRetiresNoServerWhoseZoneKeepsTheDirectoryAtFive() {
    SimCluster cluster =
        new SimCluster(1, List.of("x", "x", "x", "y", "y", "z"), 2, 3, Tuning.TINY);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
    cluster.box("e").losePower();
    cluster.world.runFor(4 * SILENCE_MS);

    assertThat(names(cluster.box("a"))).contains("e");
  }

  private static SimCluster withRetired() {
    SimCluster cluster = SimCluster.of(4, 4, 3);
    cluster.box("d").losePower();
    cluster.within(3 * SILENCE_MS, () -> cluster.box("a").view().retired().contains("d"));
    assertThat(names(cluster.box("a"))).containsExactly("a", "b", "c");
    cluster.write(cluster.box("a"), 2);
    return cluster;
  }

  private static boolean admitted(SimCluster cluster, Box via, Box spare, int size) {
    return cluster.admit(via, spare, size) instanceof Answer.Value;
  }

  private static List<String> names(Box via) {
    return via.node().listed().stream().map(Server::name).toList();
  }

  private static List<String> namesOf(List<Box> boxes) {
    return boxes.stream().map(box -> box.name).toList();
  }
}
