package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A dry run accepts no more than a server would. */
class DryRunTest {
  private final Desk desk = new Desk(Map.of("HOME", "/nonexistent"));

  @Test
  void aStepThatServersRefuseIsRefused() {
    assertThat(dryRun("0-39999999:20").err()).contains("Use a smaller step");
    assertThat(dryRun("0-29999999:20").out()).contains("1,500,000 jobs");
  }

  private Desk.Run dryRun(String range) {
    return desk.run("submit", "--dry-run", "--array", range, "--", "true");
  }
}
