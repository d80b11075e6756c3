package squall.rig.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.rig.scenario.ScenarioReaderTest.shipped;

import com.google.common.collect.Maps;
import com.google.common.math.StatsAccumulator;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.rig.check.Evidence;

class WorkloadTest {
  private final Source harness = shipped("corvane", 1, 1).sources().get(1);
  private final Workload workload = new Workload(harness);

  @Test
  void jobsBehaveAsTheirSourceSays() {
    List<Behaviour> jobs =
        IntStream.range(0, 20_000)
            .mapToObj(i -> workload.job(0, Workload.tokenAt(1, i)).getCommandList())
            .map(command -> requireNonNull(Workload.behaviour(command)))
            .toList();
    var runMs = jobs.stream().mapToInt(Behaviour::runMs).summaryStatistics();
    assertThat(runMs.getMin()).isGreaterThanOrEqualTo(60_000);
    assertThat(runMs.getMax()).isLessThanOrEqualTo(2_400_000);
    assertThat(runMs.getAverage()).isBetween(148_000.0, 156_000.0);
    assertThat(jobs.stream().filter(job -> job.exitCode() != 0)).hasSizeBetween(520, 680);
    assertThat(jobs).allMatch(job -> job.nextStopMs(0) > 0 && job.nextStopMs(0) <= 30_000);
  }

  @Test
  void aShareHangsAndAllElseAboutTheJobsStaysAsItWas() {
    Recipe sound = harness.recipe();
    Recipe hanging = Recipe.parse(sound.text() + " 0 0.01");
    List<Behaviour> jobs =
        IntStream.range(0, 20_000).mapToObj(i -> Recipe.parse(hanging.text()).draw(i, 0)).toList();

    assertThat(jobs.stream().filter(Behaviour::hangs)).hasSizeBetween(150, 250);
    assertThat(jobs).allMatch(job -> job.runMs() == sound.draw(job.token(), 0).runMs());
  }

  @Test
  void estimatesAreOffByTheirSigma() {
    Workload release = new Workload(shipped("corvane-ordered", 1, 1).sources().getFirst());
    StatsAccumulator errors = new StatsAccumulator();
    for (int index = 1; index <= 5_000; index++) {
      JobSpec job = release.sweep(0, 7).toBuilder().setCommand(4, "" + index).build();
      double runMs = requireNonNull(Workload.behaviour(job.getCommandList())).runMs();
      errors.add(Math.log((double) release.estimateMs(0, Workload.tokenAt(7, index)) / runMs));
    }
    assertThat(errors.mean()).isBetween(-0.01, 0.01);
    assertThat(errors.populationStandardDeviation()).isBetween(0.09, 0.11);
  }

  @Test
  void aCommandHasAbout200Bytes() {
    assertThat(String.join(" ", workload.job(3, 42).getCommandList())).hasSizeBetween(190, 220);
  }

  @Test
  void outputsAreLogNormalSignedAndCompressAboutFourTimes() {
    Recipe recipe = shipped("release-day", 1, 1).sources().get(1).recipe();
    List<String> outputs =
        IntStream.range(0, 2_000)
            .mapToObj(i -> Evidence.output("j" + i, 1, Recipe.parse(recipe.text()).draw(i, 0)))
            .toList();
    int[] sizes = outputs.stream().mapToInt(String::length).sorted().toArray();
    assertThat(sizes[1_000]).isBetween(900, 1_100);
    assertThat(sizes[1_683]).isBetween(3_800, 5_200);
    assertThat(sizes[1_999]).isEqualTo(Limits.OUTPUT_BYTES);
    double packed = outputs.stream().mapToInt(WorkloadTest::deflatedBytes).sum();
    assertThat(IntStream.of(sizes).sum() / packed).isBetween(3.5, 4.5);
    String output = outputs.getFirst();
    assertThat(Evidence.ending("j0", 1, 0, output, false).getSigned()).isTrue();
    assertThat(Evidence.ending("j0", 1, 0, output.substring(1), false).getSigned()).isFalse();
  }

  private static int deflatedBytes(String text) {
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(text.getBytes(StandardCharsets.UTF_8));
      deflater.finish();
      return deflater.deflate(new byte[Limits.OUTPUT_BYTES]);
    }
  }

  @Test
  void jobsDifferInTheirNameAndOneOfTheirVariables() {
    Workload real = new Workload(shipped("release-day", 1, 1).sources().get(1));
    JobSpec one = real.job(0, 1);
    JobSpec other = real.job(0, 2);
    assertThat(one.getName()).isNotEqualTo(other.getName());
    assertThat(one.getEnvMap())
        .hasSize(40)
        .allSatisfy((name, value) -> assertThat(name + value).hasSize(50));
    assertThat(Maps.difference(one.getEnvMap(), other.getEnvMap()).entriesInCommon()).hasSize(39);
  }

  @Test
  void aSweepsJobFollowsFromItsIndex() {
    List<String> seventh =
        workload.sweep(3, 42).getCommandList().stream()
            .map(word -> word.replace("{index}", "7"))
            .toList();
    assertThat(Workload.behaviour(seventh))
        .isEqualTo(harness.recipe().draw(Workload.tokenAt(42, 7), 3));
  }

  @Test
  void anotherUsersCommandIsNotTakenForTheRigs() {
    assertThat(Workload.behaviour(List.of("make", "test"))).isNull();
    assertThat(Workload.behaviour(List.of("squall-rig-job", "a", "b", "c", "d"))).isNull();
  }
}
