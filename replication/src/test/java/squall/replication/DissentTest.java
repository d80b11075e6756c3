package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.replication.SimCluster.Box;

/** A replica that most others contradict answers nothing, and is not copied. */
class DissentTest {
  private final SimCluster cluster = SimCluster.of(3, 1, 3);
  private final Box wrong = cluster.leader(0);
  private final Box b = cluster.others(wrong).get(0);
  private final Box c = cluster.others(wrong).get(1);

  @Test
  void itHandsOverAndDoesNotLeadAgainEvenAfterAReboot() {
    spoil(wrong);

    assertThat(cluster.leader(0)).isNotSameAs(wrong);
    assertThat(b.view().healthy()).isFalse();
    assertThat(b.view().problems())
        .anyMatch(text -> text.contains("differ from that of server " + wrong));
    wrong.losePower();
    wrong.start();
    assertThat(cluster.world.runUntil(() -> wrong.node().leadsHere(0), 20_000)).isFalse();

    wrong.restartEmpty();
    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void withTheBestLogItLeadsOnlyToPassThatOn() {
    spoil(wrong);
    Box leader = cluster.leader(0);
    Box behind = cluster.others(wrong, leader).getFirst();
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.to(behind) && sent.message().hasAppend());
    cluster.write(leader, 1);

    leader.losePower();
    wires.open();

    cluster.within(10_000, () -> behind.node().leadsHere(0));
    cluster.write(behind, 1);
  }

  @Test
  void itNeitherAnswersNorIsCopiedWhenNoSoundReplicaCanLead() {
    spoil(wrong);
    Wires wires = new Wires(cluster.world);
    wires.block(sent -> sent.message().hasChunk() && !sent.from(wrong));
    c.restartEmpty();
    cluster.world.runFor(3000);

    b.losePower();
    cluster.world.runFor(20_000);

    assertThat(wires.seen).noneMatch(sent -> sent.from(wrong) && sent.message().hasChunk());
    assertThat(cluster.query(wrong, 0)).isNotInstanceOf(Answer.Value.class);
    wires.open();
    b.start();
    cluster.within(20_000, c.node()::caughtUp);
  }

  @Test
  void asTheOnlyCopyLeftItIsKeptAndAnswersOnAnOperatorsWord() {
    spoil(wrong);
    b.losePower();
    c.losePower();
    cluster.world.runFor(3000);
    cluster.remove(wrong, b, true);
    cluster.remove(wrong, c, true);
    cluster.world.runFor(15_000);
    assertThat(cluster.query(wrong, 0)).isNotInstanceOf(Answer.Value.class);
    assertThat(wrong.view().problems())
        .anyMatch(text -> text.contains("--accept-loss"))
        .noneMatch(text -> text.contains("aside"));

    cluster.trust(wrong, wrong, Waiver.LOSS);

    assertThat(cluster.settle().problems()).isEmpty();
  }

  @Test
  void oneOtherCopyOutvotesNobody() {
    c.losePower();

    spoil(b);

    assertThat(cluster.leader(0)).isSameAs(wrong);
    assertThat(b.view().problems()).noneMatch(text -> text.contains("differ"));
  }

  private void spoil(Box box) {
    box.ledger(0).spoil();
    cluster.write(b, 1);
    cluster.world.runFor(5000);
  }
}
