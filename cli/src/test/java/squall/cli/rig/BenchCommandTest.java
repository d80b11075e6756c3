package squall.cli.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.cli.testing.Launcher;
import squall.cli.testing.Ports;

class BenchCommandTest {
  /** A benchmark refuses a job's second lease, which an election among starved servers brings. */
  @Test
  @Tag("alone")
  void everyLifecycleThatItCountsIsOnTheServers() throws IOException {
    JsonNode figures = checkedRun("5s");
    if (figures.get("lifecycles_per_s").asLong() == 0) {
      // On a slow machine, cold servers may end no job in that time.
      figures = checkedRun("60s");
    }

    assertThat(figures.get("lifecycles_per_s").asLong()).isPositive();
    assertThat(figures.get("server_cpu_s_per_1000").asDouble()).isPositive();
  }

  private static JsonNode checkedRun(String measure) throws IOException {
    String command = "rig bench --checkpoints 2 --warmup 0s --batch 20 --window 40";
    String[] words = (command + " --measure " + measure + " --port " + Ports.reserve()).split(" ");
    JsonNode figures = new ObjectMapper().readTree(Launcher.run(words).ok());

    long submitted = figures.get("submitted").asLong();
    assertThat(figures.get("verified").asBoolean()).isTrue();
    assertThat(figures.get("server_results").asLong()).isEqualTo(submitted);
    assertThat(figures.get("checkpoints").asLong()).isEqualTo(2 * submitted);
    return figures;
  }
}
