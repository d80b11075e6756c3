package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_RELEASED;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.Credit;
import squall.api.WorkerMessage;

/** A checkpoint goes only against credit from the server, unless its job is stopping. */
class CreditTest {
  private static final String LIGHT = "";
  private static final String LARGE = "x".repeat(100_000);
  private static final String SMALL = "x".repeat(1_000);

  private final FakeServers cluster = new FakeServers(1);
  private final FakeTime time = cluster.time;
  private final FakeMachine machine = new FakeMachine(cluster, 4);
  private final List<FakeJob> jobs = cluster.sweep(4, 3_600_000);

  @BeforeEach
  void start() {
    jobs.getFirst().spec.setQueue("flood");
    time.advance(1_100);
  }

  @Test
  void aQueueWithoutCreditSendsItsNewestSaveLaterAndHoldsUpNoOtherQueue() {
    cluster.paced.add("flood");
    machine.copies.forEach(copy -> copy.save(LARGE));
    time.advance(100);
    machine.copies.getFirst().save(LARGE);

    time.advance(9_000);
    assertThat(sequences()).containsExactly(0L, 1L, 1L, 1L);
    assertThat(wanted()).filteredOn(it -> it.getQueue().equals("flood")).hasSize(1);
    machine.session().credit("flood", LARGE.length());
    time.advance(10);
    assertThat(sequences()).containsExactly(2L, 1L, 1L, 1L);
    assertThat(machine.reports()).hasSize(4);
  }

  @Test
  void aJobThatIsHandedBackSavesWithoutCredit() {
    cluster.paced.add("flood");
    machine.copies.getFirst().save(LARGE);
    time.advance(100);
    machine.worker.leave(Duration.ZERO);
    time.advance(1_000);

    assertThat(jobs.getFirst().checkpoint.getSequence()).isOne();
    assertThat(jobs.getFirst().outcomes()).containsExactly(OUTCOME_RELEASED);
  }

  @Test
  void smallSavesAreHeavyIfTheyAreFrequent() {
    cluster.paced.add("flood");
    for (int gapMs : new int[] {100, 30_000, 500}) {
      time.advance(gapMs);
      machine.copies.getFirst().save(SMALL);
    }
    time.advance(100);

    assertThat(jobs.getFirst().checkpoint.getSequence()).isEqualTo(2);
  }

  @Test
  void aLightSaveThatIsReplacedByALargeOneWaitsWithItsQueue() {
    cluster.paced.add("flood");
    machine.copies.getFirst().save(SMALL);
    machine.copies.getFirst().save(LARGE);
    time.advance(1_000);

    assertThat(machine.reports()).isEmpty();
  }

  @Test
  void creditIsGoodForOneMessageAndAFailurePassesWhatWaitsForMore() {
    cluster.paced.add(LIGHT);
    machine.copies.get(0).save(SMALL);
    time.advance(100);
    machine.copies.get(1).save(SMALL);
    machine.copies.get(2).save(SMALL);
    machine.copies.get(2).endIn(10, AttemptResult.of(OUTCOME_FAILED, 1, "failed"));
    time.advance(5_000);

    assertThat(sequences()).containsExactly(1L, 0L, 1L, 0L);
    assertThat(jobs.get(2).outcomes()).containsExactly(OUTCOME_FAILED);
  }

  @Test
  void checkpointsThatWereNotAnsweredDoNotFloodTheNextServer() {
    cluster.paced.add(LIGHT);
    cluster.reportDelayMs = 1_000;
    cluster.kill(machine.session().server);
    machine.copies.forEach(copy -> copy.save(SMALL));
    time.advance(10_000);
    assertThat(machine.session().received).allMatch(it -> it.getReportsCount() == 0);
    assertThat(wanted().getLast().getBytes()).isBetween(4_000, 4_500);

    machine.session().credit(LIGHT, 1_500);
    time.advance(100);
    assertThat(machine.session().received).flatMap(WorkerMessage::getReportsList).hasSize(2);

    machine.session().credit(LIGHT, 2_500);
    time.advance(1_100);
    assertThat(sequences()).containsOnly(1L);
  }

  @Test
  void aCheckpointThatIsTurnedAwayIsSentAgainAndHoldsUpNoResult() {
    time.advance(10_000);
    cluster.reportsToBounce = 1;
    machine.copies.get(1).save(SMALL);
    while (cluster.reportsToBounce > 0) {
      time.advance(10);
    }
    machine.copies.get(2).save(SMALL);
    machine.copies.get(2).endIn(10, AttemptResult.of(OUTCOME_FAILED, 1, "failed"));
    time.advance(100);
    assertThat(jobs.get(2).outcomes()).containsExactly(OUTCOME_FAILED);
    assertThat(sequences()).containsExactly(0L, 0L, 1L, 0L);

    time.advance(5_000);
    assertThat(sequences()).containsExactly(0L, 1L, 1L, 0L);
  }

  private List<Long> sequences() {
    return jobs.stream().map(job -> job.checkpoint.getSequence()).toList();
  }

  private List<Credit> wanted() {
    return machine.messages().stream().flatMap(it -> it.getWantedList().stream()).toList();
  }
}
