package squall.cli.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import squall.cli.testing.Launcher;

class DemoTest {
  @Test
  void theDemoGivesEachJobOneResultAndLeavesNothingBehind(@TempDir Path dir) {
    var before = ProcessHandle.current().children().toList();
    Launcher.Result demo = Launcher.run("demo", "--dir=" + dir);

    assertThat(demo.ok())
        .contains("150 ended, and each has exactly one result")
        .endsWith("Every promise held.");
    assertThat(demo.err()).contains("Dashboard: http://", "is killed", "vanish", "freeze");
    assertThat(dir).isEmptyDirectory();
    assertThat(ProcessHandle.current().children()).isSubsetOf(before);
  }
}
