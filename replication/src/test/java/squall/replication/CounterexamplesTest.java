package squall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.sim.Host.BootMemory;
import squall.platform.sim.SimDisk;
import squall.replication.SimCluster.Box;
import squall.replication.Wires.Sent;
import squall.replication.wire.Append;
import squall.replication.wire.Ballot;
import squall.replication.wire.Envelope;

/** The traces with which a model checker broke simpler restart rules, played on the real code. */
class CounterexamplesTest {
  private SimCluster cluster;
  private Wires wires;
  private Box a;
  private Box b;
  private Box c;

  CounterexamplesTest() {
    cluster = SimCluster.of(3, 1, 3);
    wires = new Wires(cluster.world);
    a = cluster.leader(0);
    b = cluster.others(a).get(0);
    c = cluster.others(a).get(1);
  }

  @Test
  void aWipedReplicaWaitsForTheLeaderThatHoldsItsAcknowledgement() {
    useVoters(5);
    wires.block(sent -> sent.from(a) && !sent.to(b) && sent.message().hasAppend());
    cluster.propose(a, 0, 100, _ -> {});
    wires.await(sent -> sent.from(b) && sent.message().hasAck());

    cluster.world.network().cut(a.host, b.host);
    b.restartEmpty();

    assertSilentAndWaitingFor(b, a);
  }

  @Test
  void aVoteCountsOnlyForTheStartThatAskedForIt() {
    SimDisk.Backup beforeItsCampaign = b.host.disk().backup();
    wires.blockPulses();
    wires.block(
        sent ->
            sent.message().hasAppend()
                || sent.isRealBallot()
                || (sent.message().hasBallot() && !sent.from(b)));
    cluster.world.runFor(50);
    Sent oldBallot = wires.await(sent -> sent.isRealBallot() && sent.to(c));
    b.losePower();
    b.host.disk().restore(beforeItsCampaign);
    b.start();
    Sent newBallot = wires.await(sent -> sent.isRealBallot() && sent.to(c));
    assertThat(newBallot.message().getTerm()).isEqualTo(oldBallot.message().getTerm());

    wires.deliver(oldBallot);
    assertThat(wires.await(sent -> sent.message().hasVote()).message().getVote().getGranted())
        .isTrue();
    cluster.world.runFor(20);
    assertThat(b.node().leadsHere(0)).isFalse();

    wires.deliver(newBallot);
    cluster.world.runFor(20);
    assertThat(b.node().leadsHere(0)).isTrue();
  }

  @Test
  void aFloorThatNoLogReachesAnyMoreIsLowered() {
    wires.block(sent -> sent.message().hasAppend() || sent.message().hasBallot());
    a.host.disk().setStalled(true);
    cluster.propose(a, 0, 100, _ -> {});
    cluster.world.runFor(10);
    b.losePower();
    b.start();
    cluster.world.runFor(300);

    a.losePower();
    a.host.disk().setStalled(false);
    a.start();
    cluster.world.runFor(1000);
    c.losePower();
    wires.open();

    cluster.write(a, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPollGoesRoundAgainIfAMemberRestartsBetweenItsRounds(boolean reboots) {
    wires.blockPulses();
    b.losePower();
    b.start();
    // The first round tells it which incarnation to draw, and the second announces that.
    List<Long> rounds = new ArrayList<>();
    wires.block(
        sent -> {
          if (!sent.from(b) || !sent.message().hasPoll()) {
            return false;
          }
          long nonce = sent.message().getPoll().getNonce();
          if (!rounds.contains(nonce)) {
            rounds.add(nonce);
          }
          return sent.to(c) && rounds.indexOf(nonce) > 1;
        });
    cluster.world.runFor(300);
    assertThat(rounds).hasSize(3);

    if (reboots) {
      c.losePower();
    } else {
      c.kill();
    }
    c.start();
    wires.open();
    wires.await(sent -> sent.from(b) && sent.isRaft());

    // A poll that only seeks a lower floor asks for no entry.
    assertThat(
            wires.seen.stream()
                .filter(sent -> sent.from(b) && sent.message().getPoll().getEntryAfter() > 0))
        .extracting(sent -> sent.message().getPoll().getNonce())
        .doesNotContain(rounds.get(0), rounds.get(1))
        .satisfies(
            nonces -> assertThat(nonces.stream().distinct()).hasSizeBetween(2, reboots ? 4 : 2));
  }

  @Test
  void anUncommittedRemovalDoesNotHideTheRealLeaderFromAPoll() {
    Box heir = cluster.newBox("");
    heir.start();
    cluster.add(a, heir);
    Predicate<Sent> removal =
        sent -> sent.changesMembers(to -> !to.getVotersList().contains(c.name));
    wires.block(removal);
    cluster.remove(a, c, false);
    wires.await(removal);
    cluster.world.network().isolate(a.host);
    wires.block(
        sent ->
            sent.message().hasAppend()
                ? !(sent.from(c) && sent.to(b))
                : sent.message().hasBallot() && !sent.from(c));
    wires.await(sent -> sent.from(b) && sent.to(c) && sent.message().getAck().getIndex() > 0);

    cluster.world.network().heal();
    cluster.world.network().isolate(c.host);
    b.restartEmpty();

    assertSilentAndWaitingFor(b, c);
  }

  @Test
  void aRolledBackReplicaAsksLearnersToo() {
    makeLearner(c);
    SimDisk.Backup whileItWasALearner = a.host.disk().backup();
    wires.block(sent -> sent.to(b) && sent.message().hasAppend());
    cluster.write(a, 1);

    cluster.world.network().isolate(c.host);
    a.losePower();
    a.host.disk().restore(whileItWasALearner);
    a.start();

    assertSilentAndWaitingFor(a, c);
  }

  @Test
  void aLearnerIsSentOnlyCommittedEntries() {
    makeLearner(c);
    wires.block(sent -> sent.message().hasAck());
    wires.seen.clear();

    assertThat(cluster.propose(a, 0)).isInstanceOf(Answer.Unknown.class);

    assertThat(wires.seen.stream().filter(sent -> sent.message().getAppend().getEntriesCount() > 0))
        .isNotEmpty()
        .noneMatch(sent -> sent.to(c));
    wires.open();
    cluster.boxes().forEach(Box::losePower);
    cluster.boxes().forEach(Box::start);
    cluster.settle();
  }

  @Test
  void twoOfFourVotersNeitherCommitNorConfirmARead() {
    useVoters(4);
    wires.block(sent -> !sent.to(b) && sent.message().hasAppend());

    assertThat(cluster.propose(a, 0)).isInstanceOf(Answer.Unknown.class);
    assertThat(cluster.query(a, 0)).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void norDoesOneOfThemByPassingItOn() {
    useVoters(4);
    wires.block(sent -> !sent.to(b) && sent.message().hasAppend());

    assertThat(cluster.query(b, 0)).isInstanceOf(Answer.Unknown.class);
  }

  @Test
  void aReadThatOneOfThreeVotersPassesOnNeedsNoCheck() {
    wires.block(sent -> sent.message().hasAppend());

    assertThat(cluster.query(b, 0)).isInstanceOf(Answer.Value.class);
  }

  @Test
  void aVoterThatHasMovedOnIsNoWitnessForItsFormerLeader() {
    wires.block(sent -> sent.message().hasForward() || sent.message().hasAppend());
    List<Answer> answers = new ArrayList<>();
    cluster.query(b, 0, answers::add);
    Wires.Sent asked = wires.await(sent -> sent.message().hasForward());

    var later = asked.message().toBuilder().setTerm(asked.message().getTerm() + 1);
    wires.deliver(new Wires.Sent(asked.from(), asked.to(), later.build()));
    cluster.world.runFor(300);

    assertThat(answers).isEmpty();
  }

  @Test
  void anOldDiskDoesNotVoteForALogBelowItsFloor() {
    SimDisk.Backup old = b.host.disk().backup();
    wires.block(sent -> sent.to(c) && sent.message().hasAppend());
    cluster.write(a, 1);
    wires.block(sent -> sent.message().hasAppend());
    b.losePower();
    b.host.disk().restore(old);
    b.start();
    cluster.world.runFor(300);

    a.losePower();
    wires.open();
    cluster.world.runFor(5000);

    assertThat(cluster.leaders(0)).isEmpty();
    a.start();
    cluster.settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFloorThatIsGivenUpWithALostServerIsALoss(boolean restarts) {
    SimDisk.Backup old = b.host.disk().backup();
    wires.block(sent -> sent.to(c) && sent.message().hasAppend());
    cluster.write(a, 1);
    wires.block(sent -> sent.message().hasAppend());
    b.losePower();
    b.host.disk().restore(old);
    b.start();
    cluster.world.runFor(300);
    a.losePower();
    wires.open();
    if (restarts) {
      b.kill();
      b.start();
    }
    cluster.world.runFor(5000);
    cluster.audits.forEach(Audit::forgiveLoss);

    assertThat(cluster.remove(b, a, true)).isInstanceOf(Answer.Value.class);

    cluster.write(cluster.leader(0), 1);
    assertThat(cluster.audits.getFirst().knowsOfLoss()).isTrue();
  }

  @Test
  void theBestLogIsElectedThoughItIsManyTermsBehind() {
    wires.block(sent -> sent.to(c) && sent.message().hasAppend());
    cluster.write(a, 1);
    cluster.world.network().isolate(b.host);
    wires.block(
        sent ->
            sent.message().hasAppend()
                || (sent.message().hasVote() && !sent.message().getVote().getPre()));
    wires.blockPulses();
    int term = wires.await(Sent::isRealBallot).message().getTerm();
    wires.await(sent -> sent.message().hasVote() && sent.message().getTerm() > term + 2);

    a.losePower();
    cluster.world.network().heal();
    wires.open();

    assertThat(cluster.leader(0)).isEqualTo(b);
  }

  @Test
  void anOldDiskNeverVotesInATermThatItMayHaveVotedIn() {
    SimDisk.Backup old = b.host.disk().backup();
    a.kill();
    a.start();
    cluster.settle();
    int term = currentTerm();
    wires.blockPulses();
    wires.block(sent -> sent.message().hasAppend() || sent.message().hasBallot());
    b.losePower();
    b.host.disk().restore(old);
    b.start();
    cluster.world.runFor(300);

    assertThat(grantsVote(b, term)).isFalse();
    assertThat(grantsVote(b, term + 1)).isTrue();
  }

  @Test
  void aVoteWaitsUntilItsTermIsSynced() {
    int term = currentTerm();
    b.host.disk().setStalled(true);

    assertThat(grantsVote(b, term + 1)).isFalse();
    b.host.disk().setStalled(false);
    assertThat(wires.await(sent -> sent.message().hasVote()).message().getVote().getGranted())
        .isTrue();
  }

  @Test
  void whatMatchedOneLeadersLogIsNotAcknowledgedToTheNext() {
    int term = currentTerm();
    wires.block(sent -> sent.message().hasAppend() || sent.message().hasBallot());
    a.kill();
    cluster.world.runFor(500);
    Envelope.Builder beat = Envelope.newBuilder().setAppend(Append.getDefaultInstance());

    wires.deliver(new Sent(c.name, b.name, beat.setTerm(term + 1).build()));

    assertThat(wires.await(sent -> sent.message().hasAck()).message().getAck().getIndex()).isZero();
  }

  @Test
  void aPollIsNotEndedByCommitsFromBeforeItsStart() {
    useVoters(5);
    Box absent = cluster.others(a).getLast();
    cluster.world.network().isolate(absent.host);
    wires.block(sent -> sent.message().hasAck());

    b.restartEmpty();

    assertSilentAndWaitingFor(b, absent);
  }

  @Test
  void aMemberThatAnsweredFromAnotherMachineVouchesForNoOldMarkOnceItIsBack() {
    Runnable rollBackB = moveAway(b);
    Runnable rollBackC = moveAway(c);
    wires.block(sent -> sent.from(c) && sent.message().hasPoll());
    b.start();
    c.start();
    cluster.within(10_000, b.node()::caughtUp);
    cluster.write(a, 1);
    b.kill();
    wires.open();
    rollBackC.run();
    cluster.world.runFor(3000);

    a.losePower();
    rollBackB.run();

    assertSilentAndWaitingFor(b, a, a::start);
  }

  @Test
  void aServerThatWasRemovedUnawaresVouchesForNoMarkBelowItsFloor() {
    SimDisk.Backup whileItWasAMember = b.host.disk().backup();
    Box heir = cluster.newBox("");
    cluster.world.network().isolate(c.host);
    heir.start();
    cluster.add(a, heir);
    cluster.within(40_000, () -> !a.view().partitions().getFirst().voters().contains(c.name));
    cluster.world.runFor(500);
    wires.block(sent -> sent.to(b) && (sent.message().hasAppend() || sent.message().hasChunk()));
    b.kill();
    b.host.disk().restore(whileItWasAMember);
    cluster.world.network().heal();
    for (Box other : List.of(a, heir)) {
      cluster.world.network().cut(other.host, c.host);
    }
    b.start();
    cluster.world.runFor(1000);
    cluster.world.network().isolate(c.host);
    Runnable rollBack = moveAway(b);
    wires.open();
    b.start();
    cluster.within(10_000, b.node()::caughtUp);

    b.kill();
    List.of(a, heir).forEach(box -> box.host.pause());
    cluster.world.runFor(500);
    cluster.world.network().heal();
    rollBack.run();
    wires.seen.clear();
    cluster.world.runFor(5000);

    assertThat(wires.seen.stream().filter(sent -> sent.from(b) && sent.message().hasPoll()))
        .isNotEmpty()
        .allMatch(CounterexamplesTest::isMarked);
  }

  @Test
  void serversThatAllRebootedVouchForNoMarkFromBefore() {
    Runnable rollBack = moveAway(b);
    b.start();
    cluster.settle();
    cluster.world.network().isolate(b.host);
    for (Box box : List.of(a, c)) {
      box.losePower();
      box.start();
    }
    cluster.world.runFor(3000);
    cluster.trust(a, a);
    cluster.trust(a, c);
    cluster.within(10_000, a.node()::caughtUp);

    c.losePower();
    rollBack.run();
    cluster.world.network().heal();

    assertSilentAndWaitingFor(b, c, c::start);
  }

  @Test
  void aReplicaThatPollsWithAMarkSpreadsNoIncarnations() {
    b.kill();
    b.start();

    Sent poll = wires.await(sent -> sent.from(b) && sent.message().hasPoll());

    assertThat(poll.message().getIncarnationsMap()).isEmpty();
    Sent answer = wires.await(sent -> sent.to(b) && sent.message().hasPollAnswer());
    assertThat(answer.message().getIncarnationsMap()).containsKey(b.name);
  }

  @Test
  void anIncarnationDrawnWhileTakingPartGivesAMarkOnlyOnceAMajorityHasIt() {
    b.kill();
    b.start();
    Sent answer = wires.await(sent -> sent.to(b) && sent.message().hasPollAnswer());
    cluster.settle();

    tellOfAnAbandonedIncarnation(answer, 10);
    cluster.world.runFor(500);
    assertThat(restartsWithAMark(b)).isTrue();
    cluster.settle();

    wires.blockPulses();
    tellOfAnAbandonedIncarnation(answer, 20);
    cluster.world.runFor(500);
    assertThat(restartsWithAMark(b)).isFalse();
  }

  @Test
  void anOldCopyOfATrustedDiskHeedsOneServerThatKnowsItToBeOld() {
    Runnable rollBack = moveAwayAndTrustWithout(a);
    b.kill();
    cluster.world.network().heal();
    cluster.world.network().cut(c.host, a.host);
    wires.block(sent -> sent.from(c) && sent.isRaft());

    rollBack.run();
    cluster.world.runFor(5000);

    assertThat(cluster.leaders(0)).doesNotContain(a, b);
    wires.open();
    cluster.world.network().heal();
    cluster.settle();
  }

  @Test
  void aServerThatMissedATrustVouchesForNoOldMarkOnceItHasHeardAnother() {
    Runnable rollBack = moveAwayAndTrustWithout(a);
    b.kill();
    wires.block(Sent::isRaft);
    cluster.world.network().heal();
    cluster.world.runFor(300);

    c.losePower();
    wires.open();
    rollBack.run();

    assertSilentAndWaitingFor(b, c, c::start);
  }

  @Test
  void aTrustedReplicaLearnsThatAnAbsentMemberHasRunElsewhere() {
    Runnable rollBack = moveAway(b);
    b.start();
    cluster.settle();
    b.kill();
    c.losePower();
    c.start();
    cluster.world.runFor(3000);
    cluster.trust(c, c);
    cluster.within(10_000, () -> !cluster.leaders(0).isEmpty());

    a.losePower();
    rollBack.run();

    assertSilentAndWaitingFor(b, a, a::start);
  }

  @Test
  void aTrustSparesNoMarkOnTheWordOfAServerThatMissedAnElection() {
    Runnable rollBack = moveAwayAndTrustWithout(a);
    b.kill();
    c.losePower();
    cluster.world.network().heal();
    wires.block(Sent::isRaft);
    c.start();
    cluster.world.runFor(3000);
    cluster.trust(c, c);
    cluster.world.runFor(1000);

    a.losePower();
    wires.open();
    rollBack.run();

    assertSilentAndWaitingFor(b, a, a::start);
  }

  @Test
  void aDiskThatHasRunElsewhereVouchesForNoOldMark() {
    Runnable rollBack = moveAway(b);
    c.kill();
    BootMemory formerOfC = c.host.moveTo(new BootMemory());
    wires.block(sent -> sent.to(c) && sent.message().hasAppend());
    b.start();
    c.start();
    cluster.within(5000, b.node()::caughtUp);
    cluster.write(a, 1);

    a.losePower();
    c.kill();
    c.host.moveTo(formerOfC);
    c.start();
    rollBack.run();

    assertSilentAndWaitingFor(b, a, a::start);
  }

  @Test
  void twoOldMarksAndAReplicaThatMissedOneMoveAreNoMajority() {
    useVoters(5);
    Box d = cluster.others(a).get(2);
    Box e = cluster.others(a).get(3);
    Runnable rollBackB = moveAway(b);
    Runnable rollBackC = moveAway(c);
    cluster.world.runFor(200);
    b.start();
    cluster.within(5000, b.node()::caughtUp);
    cluster.world.network().isolate(e.host);
    c.start();
    cluster.within(5000, c.node()::caughtUp);

    a.losePower();
    d.losePower();
    rollBackB.run();
    rollBackC.run();
    cluster.world.network().heal();

    assertSilentAndWaitingFor(c, a, () -> List.of(a, d).forEach(Box::start));
  }

  @Test
  void aLearnerThatMissedAMoveVouchesForNoOldMarkOnceItIsAVoter() {
    Box heir = cluster.newBox("");
    wires.block(sent -> sent.from(heir) && sent.message().hasAck());
    heir.start();
    cluster.add(a, heir);
    cluster.remove(a, c, false);
    cluster.world.runFor(5000);
    Runnable rollBack = moveAway(b);
    cluster.world.network().cut(b.host, heir.host);
    b.start();
    wires.await(sent -> sent.from(b) && sent.message().hasAck());
    wires.open();
    cluster.within(10_000, () -> !a.view().partitions().getFirst().voters().contains(c.name));
    cluster.world.runFor(500);

    a.losePower();
    rollBack.run();
    cluster.world.network().heal();

    assertSilentAndWaitingFor(b, a, a::start);
  }

  /** Leaves it down. What it returns starts it on the first machine again, as it was on leaving. */
  private static Runnable moveAway(Box box) {
    box.kill();
    SimDisk.Backup asItLeft = box.host.disk().backup();
    BootMemory former = box.host.moveTo(new BootMemory());
    return () -> {
      box.kill();
      box.host.moveTo(former);
      box.host.disk().restore(asItLeft);
      box.start();
    };
  }

  /** The third reboots as well, so that only the absent one remembers the first machine. */
  private Runnable moveAwayAndTrustWithout(Box absent) {
    cluster.world.network().isolate(absent.host);
    Runnable rollBack = moveAway(b);
    c.losePower();
    b.start();
    c.start();
    cluster.world.runFor(3000);
    cluster.trust(b, b, Waiver.MOVED);
    cluster.trust(b, c);
    cluster.within(10_000, b.node()::caughtUp);
    cluster.write(b, 1);
    return rollBack;
  }

  /** Delivers an answer again, naming a later incarnation of its receiver. */
  private void tellOfAnAbandonedIncarnation(Sent answer, long draws) {
    long later = answer.message().getIncarnationsOrThrow(answer.to()) + (draws << 20);
    Envelope news = answer.message().toBuilder().putIncarnations(answer.to(), later).build();
    wires.deliver(new Sent(answer.from(), answer.to(), news));
  }

  private boolean restartsWithAMark(Box box) {
    box.kill();
    box.start();
    return isMarked(wires.await(sent -> sent.from(box) && sent.message().hasPoll()));
  }

  private static boolean isMarked(Sent poll) {
    return poll.message().getIncarnationsCount() == 0;
  }

  private int currentTerm() {
    cluster.propose(a, 0, 100, _ -> {});
    int term = wires.await(sent -> sent.message().hasAck()).message().getTerm();
    cluster.world.runFor(50);
    return term;
  }

  /** Asks on behalf of a candidate whose log is beyond doubt. */
  private boolean grantsVote(Box voter, int term) {
    Ballot.Builder best = Ballot.newBuilder().setInvited(true).setLastTerm(term).setLastIndex(1000);
    wires.seen.clear();
    wires.deliver(
        new Sent(c.name, voter.name, Envelope.newBuilder().setTerm(term).setBallot(best).build()));
    cluster.world.runFor(50);
    return wires.seen.stream()
        .anyMatch(sent -> sent.from(voter) && sent.message().getVote().getGranted());
  }

  private void useVoters(int count) {
    cluster = SimCluster.of(count, 1, 5);
    wires = new Wires(cluster.world);
    a = cluster.leader(0);
    b = cluster.others(a).get(0);
    c = cluster.others(a).get(1);
  }

  /** It is declared lost and added again, but the leader does not hear that it has caught up. */
  private void makeLearner(Box box) {
    box.host.pause();
    cluster.world.runFor(3000);
    cluster.remove(a, box, true);
    cluster.within(10_000, () -> a.view().partitions().getFirst().voters().size() == 2);
    wires.block(sent -> sent.from(box) && sent.message().hasAck());
    box.host.resume();
    cluster.world.runFor(1000);
    cluster.add(a, box);
    cluster.world.runFor(4000);
    assertThat(a.view().partitions().getFirst().catchingUp()).isEqualTo(List.of(box.name));
  }

  private void assertSilentAndWaitingFor(Box restarted, Box absent) {
    assertSilentAndWaitingFor(restarted, absent, () -> {});
  }

  private void assertSilentAndWaitingFor(Box restarted, Box absent, Runnable bringBack) {
    wires.seen.clear();
    cluster.world.runFor(3000);
    assertThat(wires.seen).noneMatch(sent -> sent.from(restarted) && sent.isRaft());
    assertThat(restarted.view().problems())
        .anyMatch(
            text ->
                text.matches(
                    "Restarted replicas of partition 0.* wait for server " + absent + ",.*"));
    wires.open();
    cluster.world.network().heal();
    bringBack.run();
    cluster.settle();
  }
}
