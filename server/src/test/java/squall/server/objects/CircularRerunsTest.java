package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.RerunRequest;
import squall.api.SubmitSweepReply;
import squall.server.TestCluster;
import squall.server.jobs.Desk;
import squall.server.jobs.JobsService;

/** No rerun waits for itself, however its circle is closed. */
class CircularRerunsTest {
  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;
  private final JobSpec.Builder build =
      job("build").addOutputs("out").addInputs(depot.input("seed"));

  @ParameterizedTest
  @ValueSource(ints = {1, 1_100})
  void ofTwoThatComeTogetherAtLeastOneIsCancelled(int size) {
    String one = passedSweep(size);
    String other = passedSweep(size);

    List<String> reruns = together(rerun(one, other), rerun(other, one));
    depot.cluster.advance(10_000);
    passAll();

    List<Job> jobs = reruns.stream().map(it -> desk.get(it + ":" + size)).toList();
    assertThat(jobs).noneMatch(job -> job.getState() == JobState.JOB_STATE_QUEUED);
    assertThat(jobs.toString()).contains("would have waited for itself");
  }

  @Test
  void suchACircleEndsThoughTheCallIsNeverRepeated() {
    assertEnds(closeACircleUnchecked());
  }

  @Test
  void andThoughNoLeaderCanCheckItUntilOthersLead() {
    TestCluster cluster = depot.cluster;
    String one = passedSweep(1);
    String other = passedSweep(1);
    List<String> reruns = together(rerun(one, other), rerun(other, one));
    IntStream.range(0, 3).forEach(server -> cluster.setBlind(server, true));
    cluster.advance(60_000);

    cluster.moveLeaders();
    IntStream.range(0, 3).forEach(server -> cluster.setBlind(server, false));

    reruns.forEach(this::assertEnds);
  }

  @Test
  void aRerunThatMerelyWaitsIsCheckedOnceAndLeftAlone() {
    String one = passedSweep(1);
    String other = desk.submit(array("1").setJob(build));
    int idle = queriesInAMinute();
    String rerun = desk.call(JobsService::rerun, rerun(one, other)).getId();

    assertThat(queriesInAMinute()).isGreaterThan(idle);
    assertThat(queriesInAMinute()).isLessThanOrEqualTo(idle);
    passAll();
    passAll();
    assertThat(desk.get(rerun + ":1").getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void twoThatCloseNoCircleBothRun() {
    String first = passedSweep(1);
    String second = passedSweep(1);
    String third = passedSweep(1);

    List<String> reruns = together(rerun(second, first), rerun(third, second));
    depot.cluster.advance(10_000);
    passAll();
    passAll();

    assertThat(reruns)
        .allMatch(it -> desk.get(it + ":1").getState() == JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aRerunTakesNoInputFromAStepThatWouldWaitForIt() {
    String builds = passedSweep(1);
    String tests = desk.submit(array("1"));
    Lease test = depot.lease();
    String ship = desk.submit(array("1").setJob(build.setAfter(builds).setAfterEach(tests)));
    depot.pass(1_000, test);

    assertRefused(400, () -> desk.call(JobsService::rerun, rerun(builds, ship)))
        .contains("wait for itself");
  }

  /**
   * The later rerun commits, but its server reads nothing more for that call, as if it died. Gives
   * the earlier rerun.
   */
  private String closeACircleUnchecked() {
    TestCluster cluster = depot.cluster;
    String one = passedSweep(1);
    // Its second job keeps the earlier rerun waiting until the circle is closed.
    String other = desk.submit(array("1-2").setJob(build));
    depot.finish(depot.leaseAll().getFirst(), 0);
    RerunRequest request = rerun(other, one).toBuilder().setKey("later").build();
    cluster.setEntryDelayMs(1, 1_000);
    CompletableFuture<SubmitSweepReply> later =
        cluster.start(cluster.front(1).jobs()::rerun, request);
    cluster.advance(200);
    cluster.setEntryDelayMs(1, 0);
    String earlier = cluster.call(cluster.front(0).jobs()::rerun, rerun(one, other)).getId();
    assertThat(later).isNotDone();
    cluster.setBlind(1, true);
    cluster.advance(60_000);
    assertThat(later).isDone();
    cluster.setBlind(1, false);
    return earlier;
  }

  private int queriesInAMinute() {
    IntSupplier queries =
        () -> IntStream.range(0, 4).map(it -> depot.cluster.partition(it).queries()).sum();
    int before = queries.getAsInt();
    depot.cluster.advance(60_000);
    return queries.getAsInt() - before;
  }

  private void assertEnds(String rerun) {
    depot.cluster.advance(Depot.TEN_MINUTES_MS);
    passAll();
    passAll();
    passAll();
    assertThat(desk.get(rerun + ":1").getState()).isNotEqualTo(JobState.JOB_STATE_QUEUED);
  }

  private String passedSweep(int size) {
    String sweep = desk.submit(array("1-" + size).setJob(build));
    passAll();
    return sweep;
  }

  private void passAll() {
    depot.leaseAll().forEach(lease -> depot.finish(lease, 0));
  }

  private static RerunRequest rerun(String sweep, String source) {
    return RerunRequest.newBuilder()
        .setSelector(id(sweep).putWhere("state", "succeeded"))
        .addInputs(Depot.from(source))
        .build();
  }

  private List<String> together(RerunRequest one, RerunRequest other) {
    List<CompletableFuture<SubmitSweepReply>> calls =
        List.of(
            depot.cluster.start(depot.cluster.front(0).jobs()::rerun, one),
            depot.cluster.start(depot.cluster.front(1).jobs()::rerun, other));
    return calls.stream().map(call -> depot.cluster.await(call).getId()).toList();
  }
}
