package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.product;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.RerunRequest;
import squall.api.Sweep;
import squall.api.Verb;

/** A dependency goes by the verdict that a gate would give, for a whole sweep or for each job. */
class PipelinesTest {
  private static final String ENDED = "succeeded,failed,cancelled";

  private final Desk desk = new Desk();

  private String afterEach(String other, String indexes) {
    return desk.submit(array(indexes).setJob(job("post").setAfterEach(other)));
  }

  private List<String> passAll() {
    return desk.run(_ -> 0);
  }

  private JobState state(String job) {
    desk.cluster.advance(500);
    return desk.get(job).getState();
  }

  @Test
  void aJobStartsOnlyAfterAllOfItsPrerequisites() {
    String one = desk.submit(job("one"));
    String many = desk.submit(array("1-1500"));
    String any = desk.submit(job("any"));
    List<Lease> leases = desk.lease(1_502);
    JobSpec.Builder last = job("last").setAfter(one).addAfterAll(many).addAfterAll(many + ":3");
    String report = desk.submit(last.addAfterAll(one).addAfterEnded(any));
    assertThat(desk.call(JobsService::explain, request(report)).getText())
        .contains(many + ":3 to succeed", any + " to end");

    for (String next : List.of(any, many, one)) {
      assertThat(passAll()).isEmpty();
      desk.end(
          leases.stream().filter(lease -> lease.getJobId().startsWith(next)).toList(),
          _ -> next.equals(any) ? "broken" : "");
    }

    assertThat(passAll()).containsExactly(report);
  }

  @ParameterizedTest
  @CsvSource({"2, broke", "2, ''", "1100, broke", "1100, ''"})
  void aRerunCountsWhileAnyOtherPrerequisiteRuns(int size, String failure) {
    String tests = desk.submit(array("1-" + size));
    passAll();
    String slow = desk.submit(job("slow"));
    List<Lease> other = desk.lease(1);
    String ship = desk.submit(job("ship").addAfterAll(tests).addAfterAll(slow));
    desk.cluster.advance(1_000);
    desk.rerun(id(tests).setIndexes("2").putWhere("state", ENDED));
    List<Lease> again = desk.lease(1);

    desk.end(other, _ -> "");
    desk.cluster.advance(1_000);
    assertThat(desk.lease(1)).isEmpty();
    desk.end(again, _ -> failure);

    desk.cluster.advance(1_000);
    assertThat(passAll()).isEqualTo(failure.isEmpty() ? List.of(ship) : List.of());
    assertThat(state(ship)).isNotEqualTo(JobState.JOB_STATE_QUEUED);
  }

  @ParameterizedTest
  @CsvSource({"2, broke", "2, ''", "1100, broke", "1100, ''"})
  void soDoesARerunOfTheJobWithItsIndex(int size, String failure) {
    String builds = desk.submit(array("1-" + size));
    passAll();
    String slow = desk.submit(job("slow"));
    List<Lease> other = desk.lease(1);
    String ship =
        desk.submit(array("1-" + size).setJob(job("ship").setAfterEach(builds).setAfter(slow)));
    desk.cluster.advance(1_000);
    desk.rerun(id(builds).setIndexes("2").putWhere("state", ENDED));
    List<Lease> again = desk.lease(1);

    desk.end(other, _ -> "");
    desk.cluster.advance(1_000);
    assertThat(passAll()).hasSize(size - 1).doesNotContain(ship + ":2");
    desk.end(again, _ -> failure);

    desk.cluster.advance(1_000);
    assertThat(passAll()).isEqualTo(failure.isEmpty() ? List.of(ship + ":2") : List.of());
    assertThat(state(ship + ":2")).isNotEqualTo(JobState.JOB_STATE_QUEUED);
  }

  @ParameterizedTest
  @CsvSource({"'', 1", ":1, 1", "'', 0"})
  void aRerunThatSkippedAFailedTestFreesNothing(String job, int firstExitCode) {
    String tests = desk.submit(array("1").setJob(job("test").addSkipOn(77)));
    desk.run(_ -> firstExitCode);
    String rerun = desk.rerun(id(tests).putWhere("state", ENDED));
    desk.run(_ -> 77);

    String ship = desk.submit(job("ship").setAfter(rerun + job));

    assertThat(state(ship))
        .isEqualTo(firstExitCode == 0 ? JobState.JOB_STATE_QUEUED : JobState.JOB_STATE_CANCELLED);
  }

  @Test
  void norDoesItOnceItsOriginalIsDeletedUntilARerunPasses() {
    String tests = desk.submit(array("1").setJob(job("test").addSkipOn(77)));
    desk.run(_ -> 1);
    String rerun = desk.rerun(id(tests));
    desk.run(_ -> 77);
    desk.act(Verb.VERB_DELETE, id(tests));

    for (int exitCode : List.of(77, 0)) {
      assertThat(state(desk.submit(job("ship").setAfter(rerun))))
          .isEqualTo(JobState.JOB_STATE_CANCELLED);
      desk.rerun(id(rerun).putWhere("state", ENDED));
      desk.run(_ -> exitCode);
    }

    assertThat(state(desk.submit(job("ship").setAfter(rerun))))
        .isEqualTo(JobState.JOB_STATE_QUEUED);
  }

  @Test
  void theFirstPrerequisiteThatFailsCancelsIt() {
    String bad = desk.submit(job("bad"));
    desk.run(_ -> 1);
    String report = desk.submit(job("x").addAfterAll(desk.submit(job("slow"))).addAfterAll(bad));

    assertThat(state(report)).isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertThat(desk.get(report).getCancelReason()).contains(bad);
  }

  @ParameterizedTest
  @CsvSource({"100,100", "1500,100", "1500,1400"})
  void eachJobFollowsItsOwnAndNoOther(int size, int fewer) {
    String tests = desk.submit(array("1-" + size));
    desk.act(Verb.VERB_HOLD, id(tests).setIndexes("70-72"));
    desk.act(Verb.VERB_CANCEL, id(tests + ":5"));
    List<Lease> running = desk.lease(size);
    String post = afterEach(tests, "2-" + fewer);
    String last = afterEach(post, "5-7");
    assertThat(passAll()).isEmpty();

    desk.end(running, lease -> lease.getIndex() == 6 ? "broken" : "");

    assertThat(passAll()).hasSize(fewer - 6).noneMatch(job -> job.endsWith(":71"));
    assertThat(passAll()).containsExactly(last + ":7");
    assertThat(desk.sweep(post))
        .extracting(Sweep::getQueued, Sweep::getCancelled)
        .containsExactly(3, 2);
    assertThat(desk.get(post + ":6").getCancelReason()).contains(tests, "did not succeed");
    assertThat(desk.call(JobsService::explain, request(post + ":71")).getReason())
        .isEqualTo("after");
    assertThat(desk.sweep(post).getNotesList()).anyMatch(note -> note.startsWith("3 jobs wait"));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void noActionLetsAJobStartBeforeItsOwn(int size) {
    String tests = desk.submit(array("1-" + size));
    List<Lease> running = desk.lease(size);
    String post = afterEach(tests, "1-" + size);
    desk.act(Verb.VERB_HOLD, id(post));
    desk.act(Verb.VERB_RELEASE, queue("default"));
    desk.act(
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_PRIORITIZE)
            .setSelector(queue("default"))
            .setPriority(3));
    desk.act(Verb.VERB_HOLD, id(post + ":2"));
    desk.act(Verb.VERB_CANCEL, id(post + ":3"));
    assertThat(passAll()).isEmpty();

    desk.end(running, _ -> "");

    assertThat(desk.lease(size))
        .hasSize(size - 2)
        .allMatch(lease -> lease.getSpec().getPriority() == 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void whatIsWaivedOrRerunBeforeTheLastJobEndsCounts(int size) {
    String tests = desk.submit(array("1-" + size));
    String report = desk.submit(job("report").setAfter(tests));
    desk.act(Verb.VERB_HOLD, id(tests + ":1"));
    desk.run(index -> index == 70 || index == 71 ? 1 : 0);
    desk.cluster.advance(1_000);

    desk.waive(id(tests + ":70"), "known");
    desk.rerun(id(tests).setIndexes("71"));
    List<Lease> rerun = desk.lease(1);
    desk.act(Verb.VERB_RELEASE, id(tests));
    assertThat(passAll()).containsExactly(tests + ":1");
    assertThat(passAll()).isEmpty();
    desk.end(rerun, _ -> "");

    assertThat(passAll()).containsExactly(report);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void aFailedRerunCountsAgainstItsOriginalThoughBothAreDeleted(int seeds) {
    String tests = desk.submit(product(seeds, 1));
    passAll();
    RerunRequest.Builder other = RerunRequest.newBuilder().putSet("firmware", "new");
    other.setSelector(id(tests).setIndexes("70").putWhere("state", ENDED));
    desk.call(JobsService::rerun, other.build());
    List<Lease> rerun = desk.lease(1);
    String ship = desk.submit(job("ship").setQueue("later").setAfter(tests));
    String one = desk.submit(job("one").setQueue("later").setAfter(tests + ":70"));

    desk.end(rerun, _ -> "broken");
    desk.deleteQueue("default");

    assertThat(List.of(state(ship), state(one))).containsOnly(JobState.JOB_STATE_CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1_500})
  void stepsThatWereCancelledStaySoAndTheirRerunsMakeANewPipeline(int size) {
    String tests = desk.submit(array("1-" + size));
    List<Lease> running = desk.lease(size);
    String post = afterEach(tests, "1-" + size);
    String report = desk.submit(array("1").setJob(job("report").setAfter(post)));
    desk.end(running, lease -> lease.getIndex() == 70 || lease.getIndex() == 71 ? "broken" : "");
    passAll();
    assertThat(state(report + ":1")).isEqualTo(JobState.JOB_STATE_CANCELLED);

    desk.waive(id(tests + ":70"), "known");
    desk.rerun(id(tests).setIndexes("71"));
    List<Lease> retest = desk.lease(1);
    String again = desk.rerun(id(post).putWhere("state", "cancelled"));
    String secondReport = desk.rerun(id(report).putWhere("state", "cancelled"));

    assertThat(passAll()).containsExactly(again + ":70");
    desk.end(retest, _ -> "");
    assertThat(passAll()).containsExactly(again + ":71");
    assertThat(passAll()).containsExactly(secondReport + ":1");
    assertThat(desk.sweep(post).getCancelled()).isEqualTo(2);
  }

  @Test
  void aRerunStartsOnlyIfWhatItsOriginalAwaitedHasPassedThoughThatIsGone() {
    String build = desk.submit(job("build"));
    String tests = desk.submit(array("1-2").setJob(job("test").setAfter(build)));
    String post = afterEach(tests, "1-2");
    desk.run(_ -> 1);
    desk.cluster.advance(500);

    String tooSoon = desk.rerun(id(tests).putWhere("state", ENDED));
    assertThat(state(tooSoon + ":1")).isEqualTo(JobState.JOB_STATE_CANCELLED);
    desk.waive(id(build), "built by hand");
    desk.act(Verb.VERB_DELETE, id(build));
    String retest = desk.rerun(id(tests).setIndexes("1").putWhere("state", ENDED));
    assertThat(passAll()).containsExactly(retest + ":1");
    desk.act(Verb.VERB_DELETE, id(tests));
    String again = desk.rerun(id(post).putWhere("state", ENDED));
    assertThat(passAll()).containsExactly(again + ":1");
    assertThat(state(again + ":2")).isEqualTo(JobState.JOB_STATE_CANCELLED);
  }

  @Test
  void whatCannotBePairedOrFoundIsRefused() {
    String tests = desk.submit(array("1-3000:2"));

    assertRefused(400, () -> afterEach(tests, "1,3,4,6")).contains("lacks 2", "first is 4");
    assertRefused(400, () -> afterEach(tests + ":1", "1")).contains("no sweep has that ID");
    assertRefused(400, () -> desk.submit(job("x").setAfterEach(tests)))
        .contains("only for a sweep");
    for (String missing : List.of("", "nothing", tests + ":2")) {
      assertRefused(400, () -> desk.submit(job("x").addAfterAll(tests).addAfterEnded(missing)))
          .contains("no job or sweep has that ID");
    }
    assertThat(desk.count(queue("default"))).isEqualTo(1_500);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_100})
  void aQueuesDeleteLeavesASweepWhoseRerunHasNotEnded(int size) {
    String tests = desk.submit(Desk.array("1-" + size).setJob(job("test").setQueue("tests")));
    desk.run(_ -> 0);
    desk.rerun(id(tests).setIndexes("2").putWhere("state", "succeeded"));
    List<Lease> again = desk.lease(1);
    String report = desk.submit(job("report").setAfter(tests));

    assertThat(desk.deleteQueue("tests")).isZero();

    desk.cluster.advance(1_000);
    assertThat(desk.lease(1)).isEmpty();
    desk.end(again, _ -> "");
    desk.cluster.advance(1_000);
    assertThat(desk.lease(1)).map(Lease::getJobId).containsExactly(report);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_100})
  void noDeleteByNameLetsADependantPastARerunThatHasNotEnded(int size) {
    String tests = desk.submit(Desk.array("1-" + size));
    desk.run(_ -> 0);
    desk.rerun(id(tests).setIndexes("2").putWhere("state", "succeeded"));
    List<Lease> again = desk.lease(1);
    String ship = desk.submit(job("ship").setAfter(tests));

    assertRefused(409, () -> desk.act(Verb.VERB_DELETE, id(tests)))
        .contains("or of its reruns, have not ended");

    desk.cluster.advance(1_000);
    assertThat(desk.lease(1)).isEmpty();
    desk.end(again, _ -> "broke");
    assertThat(desk.act(Verb.VERB_DELETE, id(tests))).isEqualTo(size);
    desk.cluster.advance(1_000);
    assertThat(desk.get(ship).getState()).isEqualTo(JobState.JOB_STATE_CANCELLED);
  }
}
