package squall.rig.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.rig.scenario.ScenarioReaderTest.shipped;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
  void aCommandHasAbout200Bytes() {
    assertThat(String.join(" ", workload.job(3, 42).getCommandList())).hasSizeBetween(190, 220);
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
