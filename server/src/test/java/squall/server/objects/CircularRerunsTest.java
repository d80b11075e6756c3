package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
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
    passAll();

    List<Job> jobs = reruns.stream().map(it -> desk.get(it + ":" + size)).toList();
    assertThat(jobs).noneMatch(job -> job.getState() == JobState.JOB_STATE_QUEUED);
    assertThat(jobs.toString()).contains("would have waited for itself");
  }

  @Test
  void aRepeatedCallEndsACircleThatItsFirstServerCouldNotCheck() {
    Circle circle = closeACircleUnchecked();

    var _ = depot.cluster.call(depot.cluster.front(0).jobs()::rerun, circle.laterCall());

    assertEnds(circle.earlier());
  }

  @Test
  @Tag("known-issue")
  void suchACircleEndsThoughTheCallIsNeverRepeated() {
    Circle circle = closeACircleUnchecked();

    assertThatThrownBy(() -> assertEnds(circle.earlier())).hasMessageContaining("JOB_STATE_QUEUED");
  }

  @Test
  void twoThatCloseNoCircleBothRun() {
    String first = passedSweep(1);
    String second = passedSweep(1);
    String third = passedSweep(1);

    List<String> reruns = together(rerun(second, first), rerun(third, second));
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

  private record Circle(String earlier, RerunRequest laterCall) {}

  /** The later rerun commits, but its server reads nothing more for that call, as if it died. */
  private Circle closeACircleUnchecked() {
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
    assertThat(later).isCompletedExceptionally();
    cluster.setBlind(1, false);
    return new Circle(earlier, request);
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
