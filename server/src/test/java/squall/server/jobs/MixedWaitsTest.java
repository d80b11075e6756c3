package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.request;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.model.EntryLayout;

/** A job with both an `after` and an `after_each` goes by both as they stand when its wait ends. */
class MixedWaitsTest {
  private static final String ENDED = "succeeded,failed,cancelled";

  private final Desk desk = new Desk();
  private String build = "";
  private String tests = "";
  private String ship = "";
  private List<Lease> running = List.of();

  /** The build passes, and every test runs. */
  private void begin(int builds, String buildsJob, int steps) {
    build = desk.submit(array("1-" + builds));
    desk.run(_ -> 0);
    tests = desk.submit(array("1-" + steps));
    running = new ArrayList<>(desk.lease(steps));
    var step = job("ship").setAfterEach(tests).setAfter(build + buildsJob);
    ship = desk.submit(array("1-" + steps).setJob(step));
    desk.cluster.advance(1_000);
  }

  @ParameterizedTest
  @CsvSource({"1, '', 3", "1100, '', 1100", "1100, :1, 3", "1, '', 1100"})
  void aRerunCountsWhileOnlyTheJobWithItsIndexRuns(int builds, String buildsJob, int steps) {
    begin(builds, buildsJob, steps);
    assertThat(passTest(1)).isEqualTo(JobState.JOB_STATE_QUEUED);
    assertThat(desk.run(_ -> 0)).containsExactly(ship + ":1");

    desk.end(rerunBuild(), _ -> "broke");

    assertThat(passTest(2)).isEqualTo(JobState.JOB_STATE_CANCELLED);
    assertThat(desk.get(ship + ":2").toString()).contains("after " + build, "did not succeed");
    desk.end(rerunBuild(), _ -> "");
    passTest(3);
    assertThat(desk.run(_ -> 0)).containsExactly(ship + ":3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "broke"})
  void itsPartnerIsJudgedAgainAfterAWaitForThatRerun(String failure) {
    begin(1, "", 1);
    List<Lease> rebuild = rerunBuild();
    passTest(1);
    assertThat(desk.lease(1)).isEmpty();
    assertThat(desk.call(JobsService::explain, request(ship)).getText())
        .contains("any rerun of " + build);
    desk.rerun(id(tests).putWhere("state", ENDED));
    desk.end(desk.lease(1), _ -> failure);

    desk.end(rebuild, _ -> "");

    desk.cluster.advance(1_000);
    assertThat(desk.run(_ -> 0)).hasSize(failure.isEmpty() ? 1 : 0);
    assertThat(desk.get(ship + ":1").getState()).isNotEqualTo(JobState.JOB_STATE_QUEUED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "broke"})
  void aDeleteHidesNoRerun(String failure) {
    begin(1, "", 2);
    passTest(1);
    desk.run(_ -> 0);
    desk.end(rerunBuild(), _ -> failure);
    desk.act(Verb.VERB_DELETE, id(build));

    passTest(2);

    assertThat(desk.run(_ -> 0)).hasSize(failure.isEmpty() ? 1 : 0);
  }

  @Test
  void aStepFromBeforeAnUpgradeIsHeldToItToo() {
    setFormat(10);
    begin(1, "", 1);
    desk.end(rerunBuild(), _ -> "broke");
    setFormat(EntryLayout.FORMAT);

    assertThat(passTest(1)).isEqualTo(JobState.JOB_STATE_CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aQuestionThatALossHasTakenIsAskedAgain(int partition) {
    begin(1, "", 1);
    List<Lease> rebuild = rerunBuild();
    Runnable back = desk.cluster.partition(partition).copy();
    passTest(1);
    back.run();
    desk.cluster.advance(5_000);
    desk.end(running.stream().filter(this::stillRuns).toList(), _ -> "");
    desk.submit(array("1-1100").setJob(job("held").setAfter(ship)));
    desk.cluster.advance(5_000);

    desk.end(rebuild, _ -> "");

    desk.cluster.advance(5_000);
    assertThat(desk.run(_ -> 0)).containsExactly(ship + ":1");
  }

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 30);
  }

  /** Tests end, and the build is rerun, failed, mended and waived, in any order. */
  @ParameterizedTest
  @MethodSource("seeds")
  void eachJobGoesByTheBuildAsItStandsWhenBothHaveEnded(int seed) {
    Random random = new Random(seed * 7_919L);
    begin(seed % 5 == 0 ? 1_100 : 2, random.nextBoolean() ? "" : ":1", seed % 3 == 0 ? 1_100 : 20);
    Collections.shuffle(running, random);
    List<Lease> rebuild = List.of();
    List<String> ready = new ArrayList<>();
    boolean buildPasses = true;
    for (int step = 0; step < 20; step++) {
      int choice = random.nextInt(6);
      if (choice < 3) {
        Lease test = running.get(step);
        desk.end(List.of(test), _ -> "");
        ready.add(ship + ":" + test.getIndex());
      } else if (!rebuild.isEmpty()) {
        buildPasses = random.nextBoolean();
        String failure = buildPasses ? "" : "broke";
        desk.end(rebuild, _ -> failure);
        rebuild = List.of();
      } else if (choice == 3 && !buildPasses) {
        desk.waive(id(build), "known");
        buildPasses = true;
      } else {
        rebuild = rerunBuild();
      }
      desk.cluster.advance(500);
      boolean isJudged = rebuild.isEmpty();
      assertThat(desk.run(_ -> 0)).hasSameElementsAs(isJudged && buildPasses ? ready : List.of());
      if (isJudged) {
        ready.forEach(
            it -> assertThat(desk.get(it).getState()).isNotEqualTo(JobState.JOB_STATE_QUEUED));
        ready.clear();
      }
    }
  }

  private boolean stillRuns(Lease lease) {
    return desk.get(lease.getJobId()).getState() == JobState.JOB_STATE_RUNNING;
  }

  /** Returns the state of the job that waited for it. */
  private JobState passTest(int index) {
    desk.end(running.stream().filter(it -> it.getIndex() == index).toList(), _ -> "");
    desk.cluster.advance(1_000);
    return desk.get(ship + ":" + index).getState();
  }

  private List<Lease> rerunBuild() {
    desk.rerun(id(build).setIndexes("1").putWhere("state", ENDED));
    return desk.lease(1);
  }

  private void setFormat(int format) {
    IntStream.range(0, 4).forEach(p -> desk.cluster.partition(p).setEntryFormat(format));
  }
}
