package squall.cli.rig;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import squall.cli.testing.Launcher;

class FillCommandTest {
  @Test
  void everyRecordOutlastsKillsAndALostDisk() throws IOException {
    String command = "rig fill --records 2000 --ended 300 --rounds 0";
    JsonNode found = new ObjectMapper().readTree(Launcher.run(command.split(" ")).ok());

    assertThat(found.at("/growth/9/records").asLong()).isEqualTo(2_000);
    assertThat(found.at("/growth/9/waiting").asLong()).isEqualTo(1_700);
    assertThat(found.at("/last/records").asLong()).isEqualTo(2_000);
    assertThat(found.get("restart_ms")).hasSize(1);
    assertThat(found.get("rebuild_ms").asLong()).isPositive();
  }
}
