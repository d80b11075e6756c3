package squall.cli.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.cli.ExitCode;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;

/** The rig, on real servers. */
class RigCommandTest {
  private static final String SMOKE = "../scenarios/smoke.toml";

  @Test
  @Tag("alone")
  void theSmokeScenarioKeepsEveryPromise(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("smoke.json");
    String port = "--port=" + Ports.reserve();
    String summary =
        Launcher.run("rig", "run", SMOKE, "--lease=5s", port, "--dir=" + dir, "--report=" + file)
            .ok();

    assertThat(summary).endsWith("Every promise held.");
    JsonNode report = new ObjectMapper().readTree(file.toFile());
    assertThat(report.at("/sources/release/accepted").asLong()).isEqualTo(600);
    assertThat(report.at("/jobs/ended").asLong())
        .isEqualTo(report.at("/jobs/accepted").asLong())
        .isEqualTo(report.at("/jobs/readBack").asLong());
    assertThat(report.at("/faults").findValuesAsText("what"))
        .containsExactly("killed, to restart", "let back in", "serving again");
    JsonNode point = report.at("/timeline/9");
    assertThat(point.at("/accepted").asLong()).isPositive();
    assertThat(point.at("/serverLogBytes/0").asLong())
        .isBetween(1L, point.at("/serverDiskBytes/0").asLong());
    assertThat(dir.resolve("smoke.html")).isNotEmptyFile();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --scale=0           | scale must be more than 0
          --server-count=0    | --server-count must be at least 1
          --until=nobody      | no source named nobody
          --keepers           | --keepers needs --listen
          --faults-file=x     | --faults-file needs --servers
          --port=70000        | are not all free
          --report=/no/x.json | cannot be written
          """)
  void aBadOptionIsNamedBeforeAnythingStarts(String option, String message, @TempDir Path dir) {
    Launcher.Result result = Launcher.run("rig", "run", SMOKE, "--dir=" + dir, option);
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.err()).contains(message);
    assertThat(dir).isEmptyDirectory();
  }
}
