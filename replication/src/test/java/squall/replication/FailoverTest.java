package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.sim.SimNetwork.BadLink;
import squall.replication.SimCluster.Box;
import squall.replication.wire.Envelope;
import squall.replication.wire.Vote;

/** How soon a silent server is replaced, and which silences replace nobody. */
class FailoverTest {
  /** By then the pauses of the start are forgotten. */
  private static final long CALM_MS = 31_000;

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 40", "3, 80", "5, 20", "5, 60"})
  void noCallWaitsFourTenthsOfASecondForASilentLeader(int servers, long offsetMs) {
    SimCluster cluster = calm(servers);
    Box leader = cluster.leader(0);
    SteadyLoad load = new SteadyLoad(cluster, cluster.others(leader), 2);
    cluster.world.runFor(200 + offsetMs);

    leader.losePower();
    cluster.world.runFor(1_500);
    load.stop();

    assertThat(load.slowestMs).isLessThan(400);
    assertThat(load.failures).isNotEmpty().allMatch(Answer.Unknown.class::isInstance);
  }

  @Test
  void pausesThatGrowAsInAnOverloadMoveNoLeader() {
    SimCluster cluster = calm(3);
    long before = elections(cluster);
    SteadyLoad load = new SteadyLoad(cluster, cluster.boxes(), 5);

    for (long pauseMs = 150; pauseMs <= 450; pauseMs += 100) {
      for (Box box : cluster.boxes()) {
        cluster.world.runFor(1_000);
        box.host.pause();
        cluster.world.runFor(pauseMs);
        box.host.resume();
      }
    }
    load.stop();

    assertThat(elections(cluster)).isEqualTo(before);
    assertThat(load.failures).isEmpty();
  }

  @Test
  void distantServersWhoseLinksLosePacketsKeepTheirLeaders() {
    SimCluster cluster = calm(3);
    long before = elections(cluster);
    BadLink far = new BadLink(0.002, 100_000_000, 40);
    cluster.boxes().forEach(box -> cluster.world.network().setBadLink(box.host, far));

    cluster.world.runFor(120_000);

    assertThat(elections(cluster)).isEqualTo(before);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void aPreVoteCountsOnlyForTheTermThatItWasGivenFor(int termsLate, boolean counts) {
    SimCluster cluster = SimCluster.of(3, 1, 3, Tuning.DEFAULT);
    List<Box> followers = cluster.others(cluster.leader(0));
    Box asker = followers.getFirst();
    Wires wires = new Wires(cluster.world);
    cluster.world.network().isolate(asker.host);
    Envelope ballot = wires.await(sent -> sent.from(asker) && sent.message().hasBallot()).message();

    Vote.Builder vote = Vote.newBuilder().setPre(true).setGranted(true);
    Envelope.Builder answer = Envelope.newBuilder().setTerm(ballot.getTerm() - termsLate);
    answer.setVote(vote.setForStart(ballot.getStart()));
    wires.deliver(new Wires.Sent(followers.getLast().name, asker.name, answer.build()));
    cluster.world.runFor(50);

    assertThat(wires.seen.stream().anyMatch(Wires.Sent::isRealBallot)).isEqualTo(counts);
  }

  @Test
  void aCandidateThatGetsNoVotesRaisesItsTermOnlyOnceAndDeposesNobody() {
    SimCluster cluster = SimCluster.of(5, 1, 5, Tuning.DEFAULT);
    Wires wires = new Wires(cluster.world);
    cluster.leader(0).losePower();
    Wires.Sent first = wires.await(Wires.Sent::isRealBallot);
    Box candidate = cluster.box(first.from());
    cluster.world.network().isolate(candidate.host);
    cluster.world.runFor(20_000);
    Box leader = cluster.leader(0);
    long before = elections(cluster);

    cluster.world.network().heal();
    cluster.world.runFor(1_000);

    assertThat(wires.seen)
        .filteredOn(sent -> sent.from(candidate) && sent.isRealBallot())
        .allMatch(sent -> sent.message().getTerm() == first.message().getTerm());
    assertThat(cluster.leader(0)).isEqualTo(leader);
    assertThat(elections(cluster)).isEqualTo(before);
  }

  private static SimCluster calm(int servers) {
    SimCluster cluster = SimCluster.of(servers, 2 * servers, 3, Tuning.DEFAULT);
    cluster.world.runFor(CALM_MS);
    return cluster;
  }

  private static long elections(SimCluster cluster) {
    return cluster.boxes().stream().mapToLong(box -> box.node().counters().elections()).sum();
  }
}
