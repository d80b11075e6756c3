package squall.rig.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReaderTest {
  private static final String SMALLEST =
      """
      seed = 1
      duration_s = 100
      [fleet]
      shapes = [[4, 1]]
      cap = 2
      [[source]]
      name = "a"
      count = 5
      run = { dist = "uniform", min_s = 1, max_s = 2 }
      """;

  static Scenario shipped(String name, double scale, double speed) {
    return ScenarioReader.read(Path.of("../scenarios", name + ".toml"), scale, speed);
  }

  @Test
  void everyShippedScenarioReads() throws IOException {
    try (var files = Files.list(Path.of("../scenarios"))) {
      List<Path> scenarios = files.filter(file -> file.toString().endsWith(".toml")).toList();
      assertThat(scenarios)
          .isNotEmpty()
          .allSatisfy(
              file -> assertThat(ScenarioReader.read(file, null, null).sources()).isNotEmpty());
    }
  }

  @Test
  void scaleMultipliesCountsAndRatesButNotTimes() {
    Scenario tenth = shipped("zone-squeeze", 0.1, 1);
    assertThat(tenth.fleet().cap()).isEqualTo(4000);
    assertThat(tenth.sources().get(0).count()).isEqualTo(120_000);
    assertThat(tenth.sources().get(0).submitters()).isEqualTo(1);
    assertThat(tenth.sources().get(1).jobsPerMs()).isEqualTo(0.49);
    assertThat(tenth.sources().get(1).queues().size()).isEqualTo(100);
    assertThat(tenth.durationMs()).isEqualTo(600_000);
  }

  @Test
  void speedShortensTheScenarioButNotItsFaults() {
    Scenario fast = shipped("corvane", 1, 4);
    assertThat(fast.durationMs()).isEqualTo(7_200_000);
    assertThat(fast.sources().get(1).jobsPerMs()).isEqualTo(19.6);
    assertThat(fast.sources().get(1).recipe().checkpointMs()).isEqualTo(7_500);
    assertThat(fast.reclaim().warningMs()).isEqualTo(120_000);
    assertThat(fast.serverFaults().getFirst().atMs()).isEqualTo(450_000);
    assertThat(fast.serverFaults().getFirst().forMs()).isEqualTo(60_000);
  }

  @Test
  void aSpeedThatMakesServerFaultsOverlapIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> shipped("zombies", 1, 2))
        .withMessageContaining("overlaps the one at 500.0 s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          seed = 1  | sead = 1                  | seed is required
          cap = 2   | cap = 2;caps = 3          | fleet: unknown key caps
          cap = 2   | cap = 2.5                 | cap must be a whole number
          cap = 2   | cap = 2;initial = 3       | initial must not be more than cap
          cap = 2   | cap = 2;zones = [0]       | zones needs a weight above 0
          cap = 2   | cap =                     | line 5: this is not TOML
          [[4, 1]]  | [4, 1]                    | must be [slots, weight]
          count = 5 | count = 5;rate_per_s = 1  | either rate_per_s or count
          count = 5 | count = 5;fail = 2        | source 1: fail is a share
          count = 5 | count = 5;start_s = -1    | start_s must be a number from 0
          count = 5 | count = 5;slice_s = 60    | slice_s needs sweep = true
          uniform   | normal                    | one of uniform, pareto, lognormal
          uniform   | pareto                    | alpha is required
          cap = 2   | cap = 2;[[event]];at_s = 1;kind = "server_kill";target = "all" | every copy
          cap = 2   | cap = 2;[[event]];at_s = 1;kind = "zone_loss";zone = 1 | zone must be from 0 to 0
          cap = 2   | cap = 2;[[event]];at_s = 999;kind = "join";count = 1;for_s = 1 | unknown key for_s
          """)
  void aMistakeIsNamed(String right, String wrong, String message) {
    String toml = SMALLEST.replace(right, wrong.replace(';', '\n'));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ScenarioReader.parse(toml, "x.toml", null, null))
        .withMessageStartingWith("x.toml")
        .withMessageContaining(message);
  }
}
