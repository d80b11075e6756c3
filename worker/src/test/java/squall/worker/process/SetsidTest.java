package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.worker.AttemptResult;

/** Commands that end as setsid, which forks since they lead their process group. */
class SetsidTest extends Bench {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "exec setsid false",
        "exec setsid -f sleep 60",
        "/bin/true && exec setsid false",
        "/bin/true && exec setsid 'false' 'a & b' 2>&1"
      })
  void oneThatDoesNotWaitCannotPass(String text) throws Exception {
    AttemptResult ending = run(script(text));
    assertThat(ending.exitCode()).isOne();
    assertThat(ending.output()).contains("Use setsid -w");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "exec setsid -w true",
        "exec setsid --wait sh -c 'setsid sleep 60 &'",
        "setsid true; w=-w; exec setsid $w true",
        "setsid true; exit $?",
        "/bin/true; setsid sleep 60 2>&1 & s=setsid; exec $s -w true",
        "setsid sleep 60 & exec true"
      })
  void otherUsesPass(String text) throws Exception {
    assertThat(run(script(text)))
        .returns(0, AttemptResult::exitCode)
        .returns("", AttemptResult::output);
  }

  @Test
  void oneThatWaitsKeepsItsProgramsCode() throws Exception {
    assertThat(run(command("setsid", "-w", "sh", "-c", "exit 3")).exitCode()).isEqualTo(3);
  }

  /** See journal/bugs/setsid-passes-at-once.md. */
  @Test
  @Tag("known-issue")
  void aScriptFileThatRunsAProgramAndThenBecomesSetsidPasses() throws Exception {
    String file = Files.writeString(dir.resolve("s"), "/bin/true; exec setsid false").toString();
    AttemptResult ending = run(command("sh", file));
    assertThatThrownBy(() -> assertThat(ending.exitCode()).as("the exit code").isNotZero())
        .hasMessageContaining("the exit code");
  }
}
