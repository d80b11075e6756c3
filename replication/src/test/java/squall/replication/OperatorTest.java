package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.World;
import squall.replication.SimCluster.Box;

/** No mistake in a server's settings, and no command that the status advises, costs a copy. */
class OperatorTest {
  private SimCluster cluster = SimCluster.of(3, 3, 3);

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void aNewServerWithAnotherNumberOfPartitionsStopsAndHarmsNobody(int partitions) {
    List<World.Halt> halts = new ArrayList<>();
    cluster.world.onHalt(halts::add);
    Box d = cluster.newBox("");
    cluster.add(box("a"), d);
    NodeConfig right = d.config();
    var wrong = new NodeConfig("test", "d", right.seeds(), partitions, 3, right.tuning());

    d.host.start(
        platform -> {
          try {
            Node.start(
                    platform,
                    wrong,
                    (_, _, state, log) -> new HashChainMachine(state, log, 1, new Audit()))
                .propose(Math.min(3, partitions - 1), bytes("\377"), 5000, Runnable::run, _ -> {});
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    cluster.world.runFor(5000);

    assertThat(halts).singleElement().matches(halt -> halt.reason().contains("`partitions = 3`"));
    assertThat(d.host.isUp()).isFalse();
    d.start();
    cluster.world.runFor(3000);
    assertThat(cluster.settle().servers()).hasSize(4).allMatch(server -> server.replicas() > 0);
  }

  @Test
  void aRemovedServerThatStillRunsGivesNoAdviceAndDeclaresNobodyLost() {
    cluster = SimCluster.of(4, 3, 3);
    Box removed = box("d");
    cluster.remove(box("a"), removed, false);
    cluster.within(30_000, () -> removed.view().servers().size() == 3);
    cluster.world.runFor(5000);

    assertThat(removed.view().problems()).singleElement().asString().contains("not in the cluster");
    assertThat(cluster.remove(removed, box("b"), true)).isInstanceOf(Answer.Unknown.class);
    assertThat(cluster.remove(removed, box("b"), false)).isInstanceOf(Answer.Unknown.class);
    cluster.world.runFor(3000);
    assertThat(cluster.settle().servers()).hasSize(3);
  }

  @Test
  void aServerThatWasRemovedUnawaresIsNotBelievedAboutLosses() {
    cluster = SimCluster.of(4, 3, 3);
    Box removed = box("d");
    cluster.world.network().isolate(removed.host);
    cluster.world.runFor(3000);
    cluster.remove(box("a"), removed, false);
    cluster.within(30_000, () -> box("a").view().servers().size() == 3);
    assertThat(cluster.remove(removed, box("b"), true)).isInstanceOf(Answer.Value.class);

    cluster.world.network().heal();
    cluster.world.runFor(5000);

    assertThat(cluster.settle().servers()).hasSize(3);
  }

  @Test
  void leavingServersKeepTheirCopiesWhenTheirSuccessorsAreLost() {
    List<Box> heirs = List.of(cluster.newBox(""), cluster.newBox(""));
    heirs.forEach(Box::start);
    heirs.forEach(heir -> cluster.add(box("a"), heir));
    heirs.forEach(heir -> heir.host.disk().setStalled(true));
    assertThat(cluster.remove(box("a"), box("b"), false)).isInstanceOf(Answer.Value.class);
    assertThat(cluster.remove(box("a"), box("c"), false)).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(4000);
    heirs.forEach(Box::losePower);
    cluster.world.runFor(3000);

    heirs.forEach(heir -> cluster.remove(box("a"), heir, true));
    cluster.world.runFor(20_000);

    ClusterView view = cluster.settle();
    assertThat(view.partitions()).allMatch(partition -> partition.voters().size() == 3);
    assertThat(view.problems()).anyMatch(text -> text.contains("b cannot finish leaving"));
    for (Box heir : List.of(cluster.newBox(""), cluster.newBox(""))) {
      heir.start();
      cluster.add(box("a"), heir);
    }
    assertThat(cluster.settle().servers())
        .extracting(server -> server.server().name())
        .containsExactly("a", "f", "g");
  }

  @Test
  void whenAllCopiesOfAPartitionAreGoneNoWholeServerIsBlamedOrDeclaredLost() {
    cluster = SimCluster.of(6, 2, 3);
    List<Box> holders =
        box("a").view().partitions().getFirst().voters().stream().map(this::box).toList();
    List<Box> whole = cluster.others(holders.toArray(Box[]::new));

    holders.forEach(Box::restartEmpty);
    cluster.world.runFor(5000);

    List<String> problems = whole.getFirst().view().problems();
    assertThat(problems).anyMatch(text -> text.contains("All copies of partition 0 are gone"));
    for (Box box : whole) {
      assertThat(problems).noneMatch(text -> text.contains("remove " + box + " --lost"));
      assertRefused(cluster.remove(holders.getFirst(), box, true), "is running");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theOnlyCopyCannotBeDeclaredLostHoweverLongItHasBeenAway(boolean askedOneRestarts) {
    cluster = SimCluster.of(3, 3, 1);
    box("c").losePower();
    cluster.world.runFor(2 * Tuning.TINY.replaceMs());
    if (askedOneRestarts) {
      box("a").kill();
      box("a").start();
      cluster.world.runFor(3000);
    }

    assertRefused(cluster.remove(box("a"), box("c"), true), "only copy");

    box("c").start();
    cluster.settle();
  }

  @Test
  void aServerThatAPeerReachesIsNotCalledGoneOrDeclaredLost() {
    cluster.world.network().cut(box("a").host, box("c").host);
    cluster.world.network().cut(box("c").host, box("a").host);
    cluster.world.runFor(5000);

    assertRefused(cluster.remove(box("a"), box("c"), true), "is running");
    assertThat(box("a").view().problems()).isNotEmpty().noneMatch(text -> text.contains("--lost"));
  }

  @Test
  void aLostServerThatRunsKeepsItsCopies() {
    cluster.world.network().isolate(box("c").host);
    cluster.world.runFor(3000);
    cluster.remove(box("a"), box("c"), true);
    cluster.within(10_000, () -> box("a").view().balanced());
    Box heir = cluster.newBox("");
    heir.start();
    cluster.add(box("a"), heir);
    cluster.world.network().heal();
    cluster.world.runFor(10_000);

    assertThat(box("c").node().heldHere()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLostServerThatStartsCannotReplaceTheDirectory(boolean itsNameIsAddedAgain) {
    cluster = SimCluster.of(5, 1, 5);
    Box survivor = box("a");
    Box b = box("b");
    List.of(survivor, box("e")).forEach(Box::kill);
    cluster.world.runFor(3000);
    cluster.remove(b, box("e"), true);
    cluster.within(10_000, () -> b.view().servers().size() == 4);
    for (int i = 0; i < 20; i++) {
      set(b, "of the lost " + i);
    }
    cluster.others(survivor).forEach(Box::kill);
    survivor.start();
    cluster.world.runFor(3000);
    cluster.audits.forEach(Audit::forgiveLoss);
    cluster.others(survivor).forEach(lost -> cluster.remove(survivor, lost, true));
    cluster.within(10_000, () -> survivor.view().servers().size() == 1);
    set(survivor, "of the survivor");
    if (itsNameIsAddedAgain) {
      assertThat(cluster.add(survivor, b)).isInstanceOf(Answer.Value.class);
    }

    b.start();
    cluster.world.runFor(5000);

    assertThat(survivor.node().settings()).containsOnlyKeys("founded", "of the survivor");
  }

  @Test
  void aLateCopyOfALossSparesTheNewServerOfThatName() {
    cluster = SimCluster.of(3, 1, 3);
    Box a = box("a");
    Box c = box("c");
    Function<Box, Answer> loseC =
        via ->
            cluster.await(
                done ->
                    via.node().removeServer("c", true, new Receipt(7, 7), cluster.clients, done));
    c.kill();
    cluster.world.runFor(3000);
    assertThat(loseC.apply(a)).isInstanceOf(Answer.Value.class);
    cluster.within(10_000, () -> a.view().servers().size() == 2);
    assertThat(cluster.add(a, c)).isInstanceOf(Answer.Value.class);

    assertThat(loseC.apply(box("b"))).isInstanceOf(Answer.Value.class);
    cluster.world.runFor(20_000);

    assertThat(a.view().servers()).hasSize(3);
  }

  @Test
  void serversCanBeAddedAgainStraightAfterTheyAreDeclaredLost() {
    List<Box> lost = cluster.others(box("a"));
    lost.forEach(Box::losePower);
    cluster.world.runFor(3000);
    lost.forEach(box -> cluster.remove(box("a"), box, true));
    assertThat(box("a").view().servers())
        .filteredOn(server -> server.state().equals("lost"))
        .hasSize(2);

    for (Box box : lost) {
      assertThat(cluster.add(box("a"), box)).isInstanceOf(Answer.Value.class);
      box.restartEmpty();
    }

    assertThat(cluster.settle().partitions()).allMatch(p -> p.voters().size() == 3);
  }

  private void set(Box via, String key) {
    Answer answer =
        cluster.await(
            done ->
                via.node()
                    .changeSetting(key, null, bytes("x"), Receipt.NONE, cluster.clients, done));
    assertThat(answer).isInstanceOf(Answer.Value.class);
  }

  private Box box(String name) {
    return cluster.box(name);
  }

  private static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  private static void assertRefused(Answer answer, String reason) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Refused.class, refused -> assertThat(refused.reason()).contains(reason));
  }
}
