package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OlderServersTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"delete --queue q --older-than 30d", "rerun s1 --set fw=4.3 --setup fetch"})
  void noRequestGoesToServersThatWouldObeyOnlyPartOfIt(String command) throws IOException {
    try (FakeCluster older = new FakeCluster()) {
      var run = older.desk().run(command.split(" "));

      assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
      assertThat(run.err()).contains("older than this command");
    }
  }
}
