package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.core.TestPartition.spec;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Attempt;
import squall.api.Cause;
import squall.api.Lease;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.Strikes;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Troubled;
import squall.core.proto.Verdict;

/** Which endings count against a job. */
class StrikesTest {
  private final TestPartition partition = new TestPartition();
  private final JobId job = partition.submitOne(spec());

  @BeforeEach
  void useAStream() {
    partition.secret = 7;
  }

  /**
   * Each attempt is an ending, then "+" if it saved or "=" if always the same, then its machine,
   * then how long it ran.
   */
  @ParameterizedTest
  @CsvSource({
    "lost:a lost:b lost:c lost:d lost:e lost:f, 6",
    "lost:a lost:a lost:a lost:a lost:a lost:a, 6",
    "outlived:a outlived:a outlived:b outlived:a outlived:a outlived:b outlived:a, 0",
    "lost:a outlived:b lost:c, 2",
    "lost:a lost:b lost+:c, 0",
    "lost=:a lost=:b lost=:c lost=:d, 3",
    "lost:a lost:b released+:c, 0",
    "lost:a sliced:b setup:b room:b full:b lost:c, 2",
    "lost:a lost:b released:c lost:d, 1",
    "lost:a:60 lost:b:60 lost:c:60 lost:d:65, 4",
    "lost:a:60 lost:b:60 lost:c:60 lost:d:75, 1",
    "lost:a:60 lost:b:60 lost:c:60 full:d:75, 0",
    "lost:a:10 lost:b:100, 2",
    "shutdown:a:20 shutdown:b:22 shutdown:c:19 shutdown:d:23, 4",
    "shutdown:a:20 shutdown:b:22 shutdown:c:9, 1",
    "shutdown:a:20 shutdown+:b:20, 0",
    "trouble:a trouble:a trouble:a trouble:a trouble:a, 1",
    "trouble:a trouble:b trouble:a trouble:b, 4",
    "trouble:a trouble:b trouble+:a, 1",
    "term:a term:a term:a term:a, 4",
    "term:a term:b term:a term:b, 1",
    "stop:a stop:b stop:c, 3",
    "lost:a trouble:b stop:c trouble:d lost:e stop:f, 6"
  })
  void theCountAfterSomeAttempts(String attempts, int strikes) {
    Splitter.on(' ').split(attempts).forEach(this::run);

    assertThat(partition.lease().getLosses()).isEqualTo(strikes);
  }

  @ParameterizedTest
  @CsvSource({"trouble:a, 17", "trouble+:a, 17", "stop+:a, 17", "outlived:a, 30"})
  void neitherChanceNorProgressExcusesAnEndingForEver(String attempt, int most) {
    for (int i = 1; i < most; i++) {
      assertThat(Strikes.areTooMany(run(attempt))).isFalse();
    }
    run(attempt);

    assertThat(Strikes.areTooMany(partition.lease())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 6, false", "1, 29, false", "1, 30, true", "5, 10, false", "6, 6, true"})
  void leasesThatWereLostUnderTheLastReleaseCountOnceForEachMachine(
      int machines, int losses, boolean tooMany) {
    Lease.Builder lease = Lease.newBuilder().setLosses(losses);
    for (int i = Math.max(0, losses - 20); i < losses; i++) {
      lease.addAttemptsBuilder().setOutcome(Outcome.OUTCOME_LOST).setWorker("w" + i % machines);
    }

    assertThat(Strikes.areTooMany(lease.build())).isEqualTo(tooMany);
  }

  @ParameterizedTest
  @CsvSource({"lost+:a", "shutdown+:a", "released:a", "sliced+:a", "setup:a", "room:a"})
  void whatTheJobCannotHaveCausedNeverCounts(String attempt) {
    for (int i = 0; i < 40; i++) {
      assertThat(run(attempt).getLosses()).isZero();
    }
  }

  /** See journal/bugs/saving-job-kills-machines-for-ever.md. */
  @Test
  @Tag("known-issue")
  void aJobThatSavesAndThenKillsEachMachineEndsAtLast() {
    boolean ends = IntStream.range(0, 200).anyMatch(i -> Strikes.areTooMany(run("lost+:m" + i)));

    assertThatThrownBy(() -> assertThat(ends).as("whether it ends").isTrue())
        .hasMessageContaining("whether it ends");
  }

  @ParameterizedTest
  @CsvSource({"a, 1", "b, 0"})
  void aSaveInTheStoreIsProgressOnlyIfItsDigestIsNew(String secondDigest, int strikes) {
    partition.secret = 0;
    for (String digest : List.of("a", secondDigest)) {
      Lease lease = partition.lease();
      partition.renew(lease);
      ObjectRef.Builder object = ObjectRef.newBuilder().setName("of " + lease.getEpoch());
      ByteString data = object.setSha256(digest).build().toByteString();
      int sizeByReference = data.size() | Integer.MIN_VALUE;
      partition.apply(
          Commands.newBuilder()
              .addSaves(partition.save(lease, lease.getEpoch(), data).setSize(sizeByReference)),
          data);
      partition.letLeasesLapse();
    }

    assertThat(partition.lease().getLosses()).isEqualTo(strikes);
  }

  @Test
  void aWorkerWithNoStreamCannotSayThatItLivesSoItsNameCountsOnce() {
    partition.secret = 0;
    List.of("lost:a", "lost:a", "lost:a", "lost:b").forEach(this::run);

    assertThat(partition.lease().getLosses()).isEqualTo(2);
  }

  @Test
  void aSuspectLeavesItsLaneWhenALossTurnsOutToBeOutlivedThoughThatIsSaidTwice() {
    Lease first = run("lost:a");
    List.of("lost:b", "lost:c").forEach(this::run);
    assertThat(partition.hints().getLanesList())
        .allMatch(it -> it.getKey().getShape().getSuspect());

    partition.send(partition.report(first).setOutlived(true));
    partition.send(partition.report(first).setOutlived(true));

    assertThat(partition.hints().getLanesList())
        .noneMatch(it -> it.getKey().getShape().getSuspect());
    assertThat(partition.lease().getLosses()).isEqualTo(2);
    assertThat(partition.job(job).getAttemptsList())
        .map(Attempt::getStrike)
        .containsExactly(false, true, true, false);
  }

  @Test
  void aLossFromBeforeTheLastProgressTakesNoLaterStrikeOff() {
    Lease first = run("lost:a");
    List.of("released+:b", "lost:c").forEach(this::run);

    partition.send(partition.report(first).setOutlived(true));

    assertThat(partition.lease().getLosses()).isEqualTo(1);
  }

  private Lease run(String attempt) {
    List<String> words = Splitter.on(':').splitToList(attempt);
    int seconds = words.size() > 2 ? Integer.parseInt(words.get(2)) : 1;
    partition.worker = words.get(1);
    Lease lease = partition.lease();
    for (int left = seconds; left > 0; left -= 5) {
      partition.advance(1_000 * Math.min(5, left));
      partition.renew(lease);
    }
    if (words.getFirst().matches(".*[+=]")) {
      ByteString data =
          ByteString.copyFromUtf8(
              words.getFirst().endsWith("+") ? "step " + lease.getEpoch() : "the same");
      partition.apply(
          Commands.newBuilder()
              .addSaves(partition.save(lease, lease.getEpoch(), data))
              .addSavers(partition.secret),
          data);
    }
    end(lease, words.getFirst().replaceAll("[+=]", ""), seconds);
    return lease;
  }

  private void end(Lease lease, String how, int seconds) {
    Verdict.Builder said =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED).setRanMs(1_000L * seconds);
    Finish.Builder report = partition.report(lease);
    switch (how) {
      case "lost" -> partition.letLeasesLapse();
      case "outlived" -> {
        partition.letLeasesLapse();
        partition.send(report.setOutlived(true));
      }
      case "released" -> partition.send(report.setReleased(said));
      case "full" -> partition.send(report.setReleased(said.setCause(Cause.CAUSE_SHORTAGE)));
      case "sliced" -> partition.send(report.setSliced(said));
      case "setup" ->
          partition.send(report.setSetupFailed(said.setOutcome(Outcome.OUTCOME_SETUP_FAILED)));
      case "room" -> {
        partition.send(report.setNoRoom(said.setCause(Cause.CAUSE_NO_ROOM)));
        assertThat(partition.lease(1)).as("it pauses").isEmpty();
        partition.advance(60_000);
      }
      case "term" -> partition.send(report.setTermToAll(said.setCause(Cause.CAUSE_TERM_TO_ALL)));
      case "stop" ->
          partition.send(report.setStoppedWorker(said.setCause(Cause.CAUSE_STOPPED_WORKER)));
      case "shutdown" -> {
        partition.send(report.setShutDown(said));
        partition.advance(10_000);
      }
      case "trouble" -> {
        said.setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setCause(Cause.CAUSE_SHORTAGE);
        partition.send(report.setTroubled(Troubled.newBuilder().setReport(said)));
      }
      default -> throw new IllegalArgumentException(how);
    }
  }
}
