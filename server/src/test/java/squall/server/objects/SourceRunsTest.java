package squall.server.objects;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.RerunRequest;
import squall.api.ResolveInputRequest;
import squall.api.Stored;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.server.jobs.Desk;
import squall.server.jobs.JobsService;

/** A `job:` input has the runs that counted when its job was freed, in every run of that job. */
class SourceRunsTest {
  private static final String ENDED = "succeeded,failed,cancelled";

  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void eachReportKeepsTheFilesOfTheVerdictThatFreedIt(int seed) {
    Random random = new Random(seed * 7_919L);
    JobSpec.Builder test = job("test").addOutputsOnFailure("out").addSkipOn(77);
    String tests = desk.submit(array("1-3").setJob(test));
    List<String> family = new ArrayList<>(List.of(tests));
    Map<String, String> counting = new TreeMap<>();
    Map<Lease, Map<String, String>> reports = new LinkedHashMap<>();
    for (int round = 0; round < 6; round++) {
      for (Lease lease : depot.leaseAll()) {
        String index = "" + lease.getIndex();
        switch (random.nextInt(round == 0 ? 3 : 5)) {
          case 0, 1 -> counting.put(index, depot.finish(lease, random.nextInt(2)));
          case 2 -> {
            depot.complete(lease, random.nextInt(2), Stored.newBuilder());
            counting.remove(index);
          }
          case 3 -> depot.finish(lease, 77);
          default -> desk.act(Verb.VERB_CANCEL, id(lease.getJobId()));
        }
      }
      desk.submit(job("report").addAfterEnded(tests).addInputs(Depot.from(tests)));
      reports.put(depot.lease(), Map.copyOf(counting));
      if (round == 5) {
        family.forEach(sweep -> desk.act(Verb.VERB_DELETE, id(sweep)));
      } else {
        family.add(rerun(again(family.get(random.nextInt(family.size())))));
      }
      reports.forEach((lease, files) -> assertThat(depot.resolve(lease, tests)).isEqualTo(files));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 1_100})
  void aRerunTestsTheBuildThatFailedOrSaysWhichItMeans(int size) {
    String build = build("1");
    String first = depot.finish(depot.lease(), 0);
    String tests = desk.submit(array("1-" + size).setJob(testOf(build, "1/out")));
    depot.leaseAll().forEach(lease -> depot.complete(lease, 1, Stored.newBuilder()));
    String rebuild = rerun(again(build));
    assertRefused(400, () -> rerun(again(tests))).contains(rebuild, "--input", "--reuse");
    String second = depot.finish(depot.lease(), 0);
    assertRefused(400, () -> rerun(again(tests))).contains(rebuild);

    rerun(again(tests).setReuse(true));
    assertThat(depot.leaseAll())
        .hasSize(size)
        .allSatisfy(lease -> assertThat(depot.resolve(lease, build)).containsValue(first));
    rerun(again(tests).addInputs(Depot.from(rebuild)));
    assertThat(depot.resolve(depot.leaseAll().getFirst(), rebuild)).containsValue(second);
  }

  @Test
  void aRerunWithANewValueGetsTheNewBuild() {
    String build = build("1");
    depot.finish(depot.lease(), 0);
    var sweep = array("").setJob(testOf(build, "1/out"));
    sweep.addProductBuilder().setName("firmware").addValues("old");
    String tests = desk.submit(sweep);
    depot.complete(depot.lease(), 1, Stored.newBuilder());
    rerun(again(build));
    String second = depot.finish(depot.lease(), 0);

    rerun(again(tests).putSet("firmware", "new").setReuse(true));

    assertThat(depot.resolve(depot.lease(), build)).containsValue(second);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_100})
  void aValueThatATestAlreadyHadGetsItNoNewBuild(int size) {
    String build = build("1");
    String first = depot.finish(depot.lease(), 0);
    String tests = failedOn(build, size);
    rerun(again(build));
    depot.finish(depot.lease(), 0);

    rerun(withFirmware(tests, "" + size, "fw" + size));

    assertThat(depot.resolve(depot.lease(), build)).containsValue(first);
  }

  @Test
  void testsThatFailedOnTwoBuildsAreRerunApart() {
    String build = build("1");
    depot.finish(depot.lease(), 0);
    String tests = failedOn(build, 2);
    rerun(again(build));
    String second = depot.finish(depot.lease(), 0);
    rerun(withFirmware(tests, "1", "fw2"));
    depot.complete(depot.lease(), 1, Stored.newBuilder());

    assertRefused(400, () -> rerun(withFirmware(tests, "1-2", "fw2"))).contains("which runs");

    rerun(withFirmware(tests, "1", "fw2"));
    assertThat(depot.resolve(depot.lease(), build)).containsValue(second);
  }

  @Test
  void aStepForEachTestWaitsForTheNewSourceInPlaceOfTheOld() {
    String old = build("1-2");
    String post = desk.submit(array("1-2").setJob(testOf(old, "{index}").setAfterEach(old)));
    depot.leaseAll().forEach(lease -> depot.finish(lease, 1));
    String tooSmall = build("1");
    depot.finish(depot.lease(), 0);
    String anew = build("1-2");
    List<Lease> leases = depot.leaseAll();
    String files = depot.finish(leases.get(0), 0);
    depot.finish(leases.get(1), 1);
    Input.Builder input = Depot.from(tooSmall).toBuilder().setPath("{index}");

    assertRefused(400, () -> rerun(again(post).addInputs(input))).contains("lacks 1");
    rerun(again(post).addInputs(input.setJob(anew)));

    assertThat(depot.leaseAll())
        .flatMap(lease -> depot.resolve(lease, anew + ":" + lease.getIndex()).values())
        .containsExactly(files);
    rerun(again(post).addInputs(depot.input("uploaded")));
    assertThat(depot.leaseAll()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"4.2, 0", "4.3, 1"})
  void theSameBytesAreTheSameTestWhereverTheyAreStored(String bytes, int failed) {
    String tests = desk.submit(array("1").setJob(job("test").addInputs(depot.input("4.2"))));
    depot.complete(depot.lease(), 1, Stored.newBuilder());

    rerun(again(tests).addInputs(depot.input(bytes)));
    depot.complete(depot.lease(), 0, Stored.newBuilder());

    assertThat(desk.call(JobsService::count, id(tests).setWithReruns(true).build()).getFailed())
        .isEqualTo(failed);
  }

  @ParameterizedTest
  @CsvSource({"4.2, 0", "4.3, 1"})
  void soIsALoneFileWhateverItWasCalled(String bytes, int failed) {
    String tests = desk.submit(array("1").setJob(job("test").addInputs(loneFile("a.bin", "4.2"))));
    depot.complete(depot.lease(), 1, Stored.newBuilder());

    rerun(again(tests).addInputs(loneFile("b.bin", bytes)));
    depot.complete(depot.lease(), 0, Stored.newBuilder());

    assertThat(desk.call(JobsService::count, id(tests).setWithReruns(true).build()).getFailed())
        .isEqualTo(failed);
  }

  @Test
  void aRerunClosesNoCircleByItsAfterEach() {
    String seeds = desk.submit(array("1-2").setJob(job("seed").addInputs(depot.input("corpus"))));
    String fuzz =
        desk.submit(array("1-2").setJob(job("fuzz").addOutputs("out").setAfterEach(seeds)));
    depot.leaseAll().forEach(lease -> depot.complete(lease, 0, Stored.newBuilder()));
    depot.finish(depot.leaseAll().getFirst(), 1);
    rerun(again(seeds).addInputs(Depot.from(fuzz)));

    assertRefused(400, () -> desk.rerun(id(fuzz))).contains("wait for itself");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void testsThatRanBeforeAnUpgradeGetNoBuildThatCameAfterThem(boolean reuse) {
    IntStream.range(0, 4).forEach(p -> depot.cluster.partition(p).setEntryFormat(9));
    String build = build("1");
    depot.finish(depot.lease(), 1);
    rerun(again(build));
    String mended = depot.finish(depot.lease(), 0);
    depot.pass(1_000);
    String tests = failedOn(build, 1);
    String others = failedOn(build, 1);
    IntStream.range(0, 4).forEach(p -> depot.cluster.partition(p).setEntryFormat(10));
    rerun(again(others).setReuse(reuse));
    assertThat(depot.resolve(depot.lease(), build)).containsValue(mended);

    String rebuild = rerun(again(build));

    assertRefused(400, () -> rerun(again(tests).setReuse(reuse))).contains(rebuild, "upgrade");
  }

  @ParameterizedTest
  @CsvSource({"9, false", "9, true", "10, false", "10, true"})
  void norDoTheyOnceThatBuildIsDeleted(int deletedInFormat, boolean reuse) {
    setFormat(9);
    String build = build("1");
    depot.finish(depot.lease(), 0);
    String tests = failedOn(build, 1);
    String rebuild = rerun(again(build));
    depot.finish(depot.lease(), 0);
    setFormat(deletedInFormat);
    desk.act(Verb.VERB_DELETE, id(build));
    setFormat(10);

    assertRefused(400, () -> rerun(again(tests).setReuse(reuse))).contains(rebuild, "upgrade");
  }

  /** An earlier release's delete leaves no times, so only one run may have had files. */
  @ParameterizedTest
  @ValueSource(ints = {9, 10})
  void theyKeepADeletedBuildThatWasMendedBeforeThem(int deletedInFormat) {
    setFormat(9);
    String build = build("1");
    if (deletedInFormat == 9) {
      depot.complete(depot.lease(), 1, Stored.newBuilder());
    } else {
      depot.finish(depot.lease(), 1);
    }
    rerun(again(build));
    String mended = depot.finish(depot.lease(), 0);
    depot.pass(1_000);
    String tests = failedOn(build, 1);
    setFormat(deletedInFormat);
    desk.act(Verb.VERB_DELETE, id(build));
    setFormat(10);

    rerun(again(tests));

    assertThat(depot.resolve(depot.lease(), build)).containsValue(mended);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true"})
  void jobsThatWereFreedBeforeAnUpgradeGetNoBuildFromAfterIt(int exitCode, boolean deleted) {
    setFormat(9);
    String build = build("1");
    String first = depot.finish(depot.lease(), 0);
    desk.submit(array("1").setJob(testOf(build, "1/out")));
    Lease test = depot.lease();
    setFormat(10);

    rerun(again(build));
    depot.finish(depot.lease(), exitCode);
    if (deleted) {
      desk.act(Verb.VERB_DELETE, id(build));
    }

    assertThat(depot.resolve(test, build)).containsValue(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRerunFromBeforeAnUpgradeGivesItsFilesIfTheGateCountsIt(boolean deleted) {
    setFormat(9);
    var sweep = array("").setJob(job("build").addOutputs("out"));
    sweep.addProductBuilder().setName("firmware").addValues("fw1");
    String build = desk.submit(sweep);
    depot.finish(depot.lease(), 1);
    String rebuild = rerun(withFirmware(build, "1", "fw1"));
    String mended = depot.finish(depot.lease(), 0);
    setFormat(10);

    desk.submit(testOf(build, "1/out"));
    if (deleted) {
      List.of(build, rebuild).forEach(it -> desk.act(Verb.VERB_DELETE, id(it)));
      depot.pass(Depot.TEN_MINUTES_MS);
    }

    assertThat(depot.resolve(depot.lease(), build)).containsValue(mended);
  }

  @Test
  void jobsThatWereFreedBeforeAnUpgradeKeepTheirBuildBesideACancelledFailure() {
    setFormat(9);
    String build = desk.submit(array("1").setJob(job("build").addOutputs("out").setRetries(1)));
    String first = depot.finish(depot.lease(), 0);
    String rebuild = rerun(again(build));
    depot.complete(depot.lease(), 1, Stored.newBuilder());
    desk.act(Verb.VERB_CANCEL, id(rebuild));
    desk.submit(array("1").setJob(testOf(build, "1/out")));
    Lease test = depot.lease();
    setFormat(10);

    assertThat(depot.resolve(test, build)).containsValue(first);
  }

  /** It was not held to the cases that had failed. */
  @Test
  void aRerunThatWasAnotherTestBeforeAnUpgradeStaysSo() {
    setFormat(9);
    String tests = desk.submit(array("1").setJob(job("test").addInputs(depot.input("4.2"))));
    depot.complete(depot.lease(), 1, Stored.newBuilder());
    rerun(again(tests).addInputs(depot.input("4.2")));
    depot.complete(depot.lease(), 0, Stored.newBuilder());
    setFormat(10);
    desk.act(Verb.VERB_HOLD, id(tests));

    assertThat(desk.call(JobsService::count, id(tests).setWithReruns(true).build()).getFailed())
        .isOne();
  }

  @Test
  void twoRerunsWithTheSameNewBytesAreOneTest() {
    String tests = desk.submit(array("1").setJob(job("test").addInputs(depot.input("4.2"))));
    depot.complete(depot.lease(), 0, Stored.newBuilder());
    for (int exitCode : List.of(1, 1, 0)) {
      rerun(again(tests).addInputs(depot.input("4.3")));
      depot.complete(depot.lease(), exitCode, Stored.newBuilder());
    }

    assertThat(desk.call(JobsService::count, id(tests).setWithReruns(true).build()).getTotal())
        .isEqualTo(2);
  }

  @Test
  void aJobGetsTheBuildThatCountsWhenItsLastWaitEnds() {
    String build = build("1");
    depot.finish(depot.lease(), 0);
    String slow = desk.submit(job("slow"));
    Lease other = depot.lease();
    desk.submit(testOf(build, "1/out").addAfterAll(slow));
    depot.pass(1_000);
    rerun(again(build));
    String second = depot.finish(depot.lease(), 0);

    depot.complete(other, 0, Stored.newBuilder());

    assertThat(depot.resolve(depot.lease(), build)).containsValue(second);
  }

  /** So many others wait that the first is asked again before the second's turn comes. */
  @Test
  void soDoTwoRunsOfOneSweepThatWaitTogether() {
    String build = build("1");
    depot.finish(depot.lease(), 0);
    String slow = desk.submit(job("slow"));
    Lease other = depot.lease();
    String tests = desk.submit(array("1-2").setJob(testOf(build, "1/out").addAfterAll(slow)));
    desk.act(Verb.VERB_CANCEL, id(tests + ":1"));
    IntStream.range(0, 4_000)
        .forEach(_ -> desk.submit(array("1").setJob(job("other").addAfterAll(slow))));
    rerun(again(tests));
    depot.pass(1_000);
    rerun(again(build));
    String second = depot.finish(depot.lease(), 0);

    depot.complete(other, 0, Stored.newBuilder());
    depot.pass(5_000);

    assertThat(depot.leaseAll())
        .filteredOn(lease -> lease.getSpec().getInputsCount() > 0)
        .flatMap(lease -> depot.resolve(lease, build).values())
        .containsExactly(second, second);
  }

  @Test
  void testsThatStillWaitAreRerunOnTheNewBuild() {
    String build = build("1");
    depot.finish(depot.lease(), 0);
    String slow = desk.submit(job("slow"));
    Lease other = depot.lease();
    String tests = desk.submit(array("1").setJob(testOf(build, "1/out").addAfterAll(slow)));
    depot.pass(1_000);
    desk.act(Verb.VERB_CANCEL, id(tests));
    rerun(again(build));
    String second = depot.finish(depot.lease(), 0);

    rerun(again(tests));
    depot.complete(other, 0, Stored.newBuilder());

    assertThat(depot.resolve(depot.lease(), build)).containsValue(second);
  }

  @Test
  void aReportOnFailuresOnlyWaitsForItsNewSourceToEnd() {
    String old = build("1");
    depot.finish(depot.lease(), 1);
    String report = desk.submit(array("1").setJob(testOf(old, "").addAfterEnded(old)));
    depot.complete(depot.lease(), 0, Stored.newBuilder());
    String anew = build("1");
    String files = depot.finish(depot.lease(), 1);

    rerun(again(report).addInputs(Depot.from(anew)));

    assertThat(depot.resolve(depot.lease(), anew)).containsValue(files);
  }

  @Test
  void aDeletedSourceThatKeptOnlyDumpsMayStillHaveNone() {
    String tests = desk.submit(array("1").setJob(job("test").addOutputsOnFailure("out")));
    depot.complete(depot.lease(), 0, Stored.newBuilder());
    desk.submit(testOf(tests, ""));
    desk.act(Verb.VERB_DELETE, id(tests));
    Lease report = depot.lease();

    var request =
        ResolveInputRequest.newBuilder()
            .setJobId(report.getJobId())
            .setEpoch(report.getEpoch())
            .setSource(tests);

    assertThat(depot.call(ObjectsService::resolveInput, request.build()).getMayBeEmpty()).isTrue();
  }

  @Test
  void testsThatNeverRanWaitForABuildThatPasses() {
    String build = build("1");
    String tests = desk.submit(array("1").setJob(testOf(build, "1/out")));
    depot.finish(depot.lease(), 1);
    depot.pass(1_000);
    String tooSoon = rerun(again(tests));
    depot.pass(1_000);
    assertThat(desk.get(tooSoon + ":1").getState()).isEqualTo(JobState.JOB_STATE_CANCELLED);

    rerun(again(build));
    rerun(again(tests));
    String mended = depot.finish(depot.lease(), 0);

    assertThat(depot.resolve(depot.lease(), build)).containsValue(mended);
  }

  @Test
  void testsWhoseBuildWasSubmittedAnewNoLongerWaitForTheOldOne() {
    String failed = build("1");
    String tests = desk.submit(array("1").setJob(testOf(failed, "1/out")));
    depot.finish(depot.lease(), 1);
    String anew = build("1");
    String files = depot.finish(depot.lease(), 0);

    assertRefused(400, () -> rerun(again(tests).addInputs(Depot.from(anew + ":2"))));
    rerun(again(tests).addInputs(Depot.from(anew)));

    assertThat(depot.resolve(depot.lease(), anew)).containsValue(files);
  }

  @Test
  void aStepForEachTestIsSettledTestByTest() {
    String tests = build("1-2");
    String post = desk.submit(array("1-2").setJob(testOf(tests, "{index}").setAfterEach(tests)));
    List<Lease> leases = depot.leaseAll();
    String one = depot.finish(leases.get(0), 0);
    depot.finish(leases.get(1), 1);
    depot.complete(depot.lease(), 1, Stored.newBuilder());
    desk.rerun(id(tests));
    String two = depot.finish(depot.lease(), 0);

    rerun(again(post));

    assertThat(depot.leaseAll())
        .flatMap(lease -> depot.resolve(lease, tests + ":" + lease.getIndex()).values())
        .containsExactlyInAnyOrder(one, two);
    rerun(again(tests));
    assertRefused(400, () -> rerun(again(post))).contains("--reuse");
  }

  @Test
  void aNewValueNeedsEachInputReplacedOrChosenByIt() {
    Input firmware = depot.input("4.2").toBuilder().setName("fw").build();
    Input byRow = depot.input("all").toBuilder().setName("notes").setPath("{firmware}").build();
    var sweep = array("").setJob(job("test").addInputs(firmware).addInputs(byRow));
    sweep.getJobBuilder().addInputs(depot.input("vectors"));
    sweep.addProductBuilder().setName("firmware").addValues("4.2");
    String tests = desk.submit(sweep);
    desk.act(Verb.VERB_CANCEL, id(tests));
    var rerun = again(tests).putSet("firmware", "4.3").addInputs(depot.input("new vectors"));

    assertRefused(400, () -> rerun(rerun)).contains("original: 'fw'.");
    assertThat(rerun(rerun.addInputs(depot.input("4.3").toBuilder().setName("fw")))).isNotEmpty();
  }

  @Test
  void aRerunThatWouldWaitForItselfIsRefused() {
    JobSpec.Builder test = job("test").addOutputs("out").addInputs(depot.input("firmware"));
    String tests = desk.submit(array("1-2").setJob(test));
    List<Lease> leases = depot.leaseAll();
    depot.finish(leases.get(1), 1);
    String after = desk.submit(job("rebuild").addOutputs("out").addAfterEnded(tests));
    var second = RerunRequest.newBuilder().setSelector(id(tests));

    for (String source : List.of(tests, tests + ":2", after)) {
      assertRefused(400, () -> rerun(second.clone().addInputs(Depot.from(source))))
          .contains("wait for itself");
    }
    String sound = rerun(second.addInputs(Depot.from(tests + ":1")));
    depot.finish(leases.get(0), 0);
    assertThat(depot.lease().getJobId()).isEqualTo(sound + ":2");
  }

  /** One partition loses its part of the source, its results, or the rerun that had passed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aJobThatWasFreedBeforeALossGetsNoPartOfItsInput(int moment) {
    List<List<Runnable>> copies = new ArrayList<>();
    Runnable copy =
        () ->
            copies.add(
                IntStream.range(0, 4).mapToObj(p -> depot.cluster.partition(p).copy()).toList());
    copy.run();
    String tests = build("1-1100");
    copy.run();
    depot.leaseAll().forEach(lease -> depot.finish(lease, lease.getIndex() % 64 == 1 ? 1 : 0));
    copy.run();
    desk.rerun(id(tests));
    depot.leaseAll().forEach(lease -> depot.finish(lease, 0));
    desk.submit(job("merge").addInputs(Depot.from(tests)));
    Lease merge = depot.lease();
    assertThat(depot.resolve(merge, tests)).hasSize(1_100);

    int own = requireNonNull(JobId.parse(merge.getJobId(), 4)).partition(4);
    copies.get(moment).get(own == 1 ? 2 : 1).run();
    depot.pass(10_000, merge);
    if (moment == 1) {
      assertRefused(503, () -> depot.resolve(merge, tests)).contains("has not ended");
      desk.act(Verb.VERB_CANCEL, id(tests));
    }

    assertRefused(404, () -> depot.resolve(merge, tests)).contains("no longer stand");
  }

  private void setFormat(int format) {
    IntStream.range(0, 4).forEach(p -> depot.cluster.partition(p).setEntryFormat(format));
  }

  private String failedOn(String build, int size) {
    var sweep = array("").setJob(testOf(build, "1/out"));
    var firmware = sweep.addProductBuilder().setName("firmware");
    IntStream.rangeClosed(1, size).forEach(index -> firmware.addValues("fw" + index));
    String tests = desk.submit(sweep);
    depot.leaseAll().forEach(lease -> depot.complete(lease, 1, Stored.newBuilder()));
    return tests;
  }

  private static RerunRequest.Builder withFirmware(String sweep, String indexes, String value) {
    return again(sweep)
        .setSelector(id(sweep).setIndexes(indexes))
        .putSet("firmware", value)
        .setReuse(true);
  }

  private Input.Builder loneFile(String path, String bytes) {
    Input.Builder input = depot.input(bytes).toBuilder().setPath(path);
    input.getFilesBuilder().setSha256(Hashing.sha256().hashUnencodedChars(path + bytes).toString());
    input.getFilesBuilder().getFilesBuilder(0).setPath(path);
    return input;
  }

  private String build(String indexes) {
    return desk.submit(array(indexes).setJob(job("build").addOutputs("out")));
  }

  private static JobSpec.Builder testOf(String source, String path) {
    return job("test").addInputs(Depot.from(source).toBuilder().setPath(path));
  }

  private static RerunRequest.Builder again(String sweep) {
    return RerunRequest.newBuilder().setSelector(id(sweep).putWhere("state", ENDED));
  }

  private String rerun(RerunRequest.Builder request) {
    return desk.call(JobsService::rerun, request.build()).getId();
  }
}
