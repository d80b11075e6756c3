package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Credit;
import squall.api.Hello;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.SubmitRequest;
import squall.api.WorkerMessage;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.config.FrontConfig;
import squall.server.config.Thresholds;

/** What a crowded server holds back as its entries get slower. */
class PacingTest {
  private static final int JOBS_IN_FLIGHT = 80;
  private static final Credit LIGHT = Credit.newBuilder().setBytes(100_000).build();

  private final Thresholds crowded =
      new Thresholds(1, 0, JOBS_IN_FLIGHT, 1, 0.4, 0.15, Integer.MAX_VALUE);
  private final TestCluster cluster =
      new TestCluster(
          1, 1, 2, new FrontConfig(30_000, 0, 256 << 20, Long.MAX_VALUE, 16 << 20, crowded));
  private final List<Credit> credits = new ArrayList<>();
  private int keys;

  @Test
  void whileWorkersRushInEvenStallsHoldSavesBack() {
    submitWithStalls(() -> askForCredit(1, true));
    credits.clear();

    askForCredit(50, false);

    assertThat(credits).hasSizeLessThan(10);
  }

  @Test
  void otherwiseTheyHoldBackNone() {
    submitWithStalls(() -> {});

    askForCredit(50, false);

    assertThat(credits).hasSize(50);
  }

  @Test
  void slowEntriesDoAndTheCreditThatWaitedIsForAWholeMessage() {
    submitFor(10_000, 900);
    askForCredit(50, false);
    assertThat(credits).hasSizeLessThan(10);

    submitFor(15_000, 300);

    assertThat(credits).hasSize(50).containsOnly(Credits.AMPLE);
  }

  @Test
  void aDeadServersWorkersSaveAtOnceThoughEntriesQueue() {
    submitFor(1_000, 10);
    submitFor(1_000, 200);

    askForCredit(50, true);

    assertThat(credits).hasSize(50);
  }

  @Test
  void aNewFleetFillsAtFullSpeedWhileEntriesAreQuick() {
    assertThat(grantedInTwoEntries(100)).isGreaterThanOrEqualTo(JOBS_IN_FLIGHT);
  }

  @Test
  void itFillsAtAnEighthOfThatWhileTheyAreSlow() {
    assertThat(grantedInTwoEntries(200)).isBetween(1, 2 * JOBS_IN_FLIGHT / 8);
  }

  private int grantedInTwoEntries(int entryMs) {
    submitFor(3_000, entryMs);
    List<ToyMachine> fleet =
        IntStream.range(0, 200)
            .mapToObj(number -> new ToyMachine(cluster, 0, ToyMachine.hello("m" + number, 1)))
            .toList();
    submitFor(5 * entryMs / 2, entryMs);
    return fleet.stream().mapToInt(machine -> machine.granted.size()).sum();
  }

  /** Entries queue, and in each second one of the partitions is slow. */
  private void submitWithStalls(Runnable everySecond) {
    for (int second = 0; second < 10; second++) {
      everySecond.run();
      submitFor(1_000, 450, 100);
    }
  }

  private void submitFor(int ms, int entryMs) {
    submitFor(ms, entryMs, entryMs);
  }

  /** Keeps entries going that each take so long. */
  private void submitFor(int ms, int firstMs, int secondMs) {
    cluster.partition(0).setCommitMs(firstMs);
    cluster.partition(1).setCommitMs(secondMs);
    JobSpec job = JobSpec.newBuilder().addCommand("600000").build();
    var request = SubmitRequest.newBuilder().addAllJobs(Collections.nCopies(3, job));
    for (int passedMs = 0; passedMs < ms; passedMs += 20) {
      var _ = cluster.start(cluster.front(0).jobs()::submit, request.setKey("k" + keys++).build());
      cluster.advance(20);
    }
  }

  private void askForCredit(int workers, boolean reconnect) {
    for (int number = 0; number < workers; number++) {
      Hello.Builder hello = ToyMachine.hello("w" + number, 1).setProtocol(Limits.WORK_PROTOCOL);
      var message = WorkerMessage.newBuilder().setHello(hello.setReconnect(reconnect));
      cluster
          .front(0)
          .leases()
          .work(SlowPartitionTest.collecting(credits))
          .onNext(message.addWanted(LIGHT).build());
    }
    cluster.advance(100);
  }
}
