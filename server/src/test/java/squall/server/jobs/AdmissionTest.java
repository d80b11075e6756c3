package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.call.Calls;
import squall.server.config.FrontConfig;

class AdmissionTest {
  private static Desk withLimit(long limit, long seed) {
    return new Desk(new TestCluster(seed, 3, 4, new FrontConfig(30_000, limit, 256 << 20)));
  }

  /** Starts submissions at once, and gives how many jobs were accepted. */
  private static int submitAtOnce(Desk desk, int calls, int jobsEach) {
    List<CompletableFuture<Integer>> accepted =
        Stream.generate(() -> offer(desk, jobsEach, "q")).limit(calls).toList();
    return sum(desk, accepted);
  }

  private static CompletableFuture<Integer> offer(Desk desk, int count, String queue) {
    return desk.start(JobsService::submit, jobs(count, queue).build())
        .handle((reply, refusal) -> refusal == null ? reply.getIdsCount() : 0);
  }

  private static int sum(Desk desk, List<CompletableFuture<Integer>> accepted) {
    return desk.cluster.await(Calls.all(accepted)).stream().mapToInt(Integer::intValue).sum();
  }

  @Test
  void aSmallLimitIsExactThroughDifferentServersAndLiftsAsJobsEnd() {
    Desk desk = withLimit(20, 1);
    List<String> ids = Stream.generate(() -> desk.submit(job("x"))).limit(20).toList();

    assertRefused(429, () -> desk.submit(job("x"))).contains("its limit is 20", "Repeat it in");
    desk.call(JobsService::cancelJob, request(ids.getFirst()));
    assertThat(desk.submit(job("x"))).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"20, 1, 20", "20, 5, 20", "20, 50, 50", "1000, 3, 999"})
  void concurrentCallsNeitherPassTheLimitNorStopShortOfIt(int limit, int jobsEach, int expected) {
    for (long seed = 0; seed < 5; seed++) {
      Desk desk = withLimit(limit, seed);

      assertThat(submitAtOnce(desk, 400, jobsEach)).isBetween(expected, expected + limit / 50);
    }
  }

  @Test
  void slowCommitsMakeCallsWaitTheirTurnAndRefuseNoneThatFits() {
    Desk desk = withLimit(200, 1);
    IntStream.range(0, 4).forEach(number -> desk.cluster.partition(number).setCommitMs(350));

    assertThat(submitAtOnce(desk, 50, 1)).isEqualTo(50);
  }

  @Test
  void submissionsGoOnWhileTheServerThatCountsIsSilent() {
    Desk desk = withLimit(20, 1);
    desk.cluster.setDeaf(0, true);

    assertThat(submitAtOnce(desk, 3, 5)).isEqualTo(15);
  }

  /** Two servers count at once: the first is silent, and the third cannot reach the second. */
  @ParameterizedTest
  @CsvSource({"1000, 10, 1030", "20, 5, 25"})
  void whileTheServerThatCountsIsSilentTheLimitHoldsToAFewPercentOrOneSubmission(
      int limit, int jobsEach, int most) {
    Desk desk = withLimit(limit, 1);
    IntStream.range(0, 4).forEach(number -> desk.cluster.partition(number).setCommitMs(30));
    desk.cluster.setDeaf(0, true);
    desk.cluster.setDeaf(1, true);

    // The third waits for two others, so it begins earlier by one wait.
    for (int server : List.of(2, 1)) {
      for (int call = 0; call < 200; call++) {
        var _ =
            desk.cluster.start(
                desk.cluster.front(server).jobs()::submit, jobs(jobsEach, "q").build());
      }
      desk.cluster.advance(2_500);
    }
    desk.cluster.advance(10_000);

    assertThat(desk.count(queue("q"))).isBetween(limit, most);
  }

  @Test
  void whatASlowServerMayYetSaveIsNeverCalledRefused() {
    Desk desk = withLimit(5, 1);
    desk.submit(job("x"));
    desk.cluster.setDeaf(0, true);
    var handedOver = desk.start(JobsService::submit, jobs(1, "q").build());
    desk.cluster.advance(100);
    desk.cluster.setDeaf(0, false);

    desk.submit(jobs(4, "q"));

    assertRefused(503, () -> desk.cluster.await(handedOver)).contains("may have been saved");
  }

  @Test
  void aRepeatIsAnsweredWhenNothingNewWouldBe() {
    Desk desk = withLimit(5, 1);
    List<String> ids = desk.submit(jobs(5, "q").setKey("k"));

    assertThat(desk.submit(jobs(5, "q").setKey("k"))).isEqualTo(ids);
    assertRefused(409, () -> desk.submit(jobs(4, "q").setKey("k")));
    desk.cluster.setDiskShort(true);
    desk.cluster.advance(5_000);
    assertRefused(429, () -> desk.submit(jobs(1, "q").setKey("new"))).contains("disk");
    assertThat(desk.submit(jobs(5, "q").setKey("k"))).isEqualTo(ids);
  }

  @Test
  void aPartitionThatFullDisksHaveStoppedRefusesWithAHint() {
    Desk desk = new Desk(new TestCluster(1, 3, 1, TestCluster.DEFAULTS));
    desk.cluster.partition(0).setDown(true);
    desk.cluster.setDiskFull(0, true);
    desk.cluster.advance(10_000);
    assertRefused(503, () -> desk.submit(jobs(1, "q").setKey("k")));

    desk.cluster.setDiskFull(2, true);
    assertRefused(503, () -> desk.submit(jobs(1, "q").setKey("k")))
        .contains("full at s0, s2", "Repeat it in");
    assertRefused(429, () -> desk.submit(jobs(1, "q"))).contains("Repeat it in");

    desk.cluster.partition(0).setDown(false);
    desk.cluster.advance(10_000);
    assertThat(desk.submit(jobs(1, "q").setKey("k"))).hasSize(1);
  }

  @Test
  void aSmallSubmitterGetsIntoABacklogThatAFloodHasFilled() {
    Desk desk = withLimit(10_000, 1);

    assertThat(submitAtOnce(desk, 300, 50)).isBetween(10_000, 10_200);
    assertRefused(429, () -> desk.submit(jobs(1, "q")));
    assertThat(desk.submit(jobs(10, "engineer"))).hasSize(10);
  }

  @Test
  void underPressureTheHeavyQueueIsRefusedAndTheLightOneIsNot() {
    Desk desk = new Desk(new TestCluster(1, 1, 1, new FrontConfig(30_000, 0, 64 << 20)));
    desk.cluster.partition(0).setCommitMs(300);
    SubmitRequest flood =
        SubmitRequest.newBuilder()
            .addAllJobs(Collections.nCopies(500, job("x".repeat(300)).setQueue("flood").build()))
            .build();
    List<CompletableFuture<Integer>> heavy = new ArrayList<>();
    List<CompletableFuture<Integer>> light = new ArrayList<>();

    for (int step = 0; step < 400; step++) {
      heavy.add(
          desk.start(JobsService::submit, flood).handle((_, refusal) -> refusal == null ? 1 : 0));
      light.add(offer(desk, 1, "engineer " + step % 20));
      desk.cluster.advance(10);
    }

    assertThat(sum(desk, heavy)).isBetween(100, 300);
    assertThat(sum(desk, light)).isEqualTo(400);
  }

  @Test
  void waitingOutAnElectionRefusesNobody() {
    Desk desk = new Desk(new TestCluster(1, 1, 1, TestCluster.DEFAULTS));
    desk.cluster.partition(0).loseAnswers(100);
    List<CompletableFuture<Integer>> accepted = new ArrayList<>();

    for (int step = 0; step < 3_000; step++) {
      accepted.add(offer(desk, 1, "q"));
      desk.cluster.advance(1);
    }

    assertThat(sum(desk, accepted)).isEqualTo(3_000);
    assertThat(desk.count(queue("q"))).isEqualTo(3_000);
  }
}
