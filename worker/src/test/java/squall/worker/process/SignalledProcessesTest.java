package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;

/** Which of the processes below a suite that handles the checkpoint signal get it too. */
class SignalledProcessesTest extends Bench {
  private static final String TRAPS = "trap : EXIT; trap 'echo asked' USR1\n";

  private static final String TEST =
      "f() { sh -c 'touch $DIR/ready; until [ -e $DIR/go ]; do sleep 0.02; done'; echo ran; }\n";

  /** As an emulator does for its guest, it catches every signal, and ends on any. */
  private static final String CATCHES_ALL =
      """
      $SIG{$_} = sub { print "signalled\\n"; exit 1 } for qw(USR1 ABRT XCPU PWR);
      open(F, ">", "$ENV{DIR}/ready");
      select(undef, undef, undef, 0.02) until -e "$ENV{DIR}/go";
      print "ran\\n";
      """;

  @BeforeEach
  void writePrograms() throws IOException {
    Files.writeString(dir.resolve("catches-all"), CATCHES_ALL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "out=$(f); echo $out",
        "f | cat",
        "(f; :)",
        "f & until wait; do :; done",
        "echo | while read; do f; done",
        "cat < <(f)",
        "out=$(g=$(f); echo $g); echo $out",
        "(trap : HUP; f; :)"
      })
  void aSubshellIsSparedThoughItsParentTrapsTheSignal(String step) throws Exception {
    assertThat(askedOutput("bash", TRAPS + TEST + step)).contains("asked", "ran");
  }

  @ParameterizedTest
  @ValueSource(strings = {"f | cat", "(f; :)"})
  void soIsOneWhoseTrapsCannotBeRead(String step) throws Exception {
    assertThat(askedOutput(closedBash(), TRAPS + TEST + step)).contains("asked", "ran");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "rm $DIR/bash-5.2; "})
  void soIsOneOfABashThatHasAVersionInItsNameOrIsReplaced(String upgrade) throws Exception {
    Files.copy(Path.of("/bin/bash"), dir.resolve("bash-5.2"));
    assertThat(askedOutput("$DIR/bash-5.2", TRAPS + TEST + upgrade + "f | cat"))
        .contains("asked", "ran");
  }

  @ParameterizedTest
  @ValueSource(strings = {"(%s)", "out=$(%s); echo $out", "{ %s; } | cat", "cat < <(%s)"})
  void aSubshellWithATrapOfItsOwnGetsIt(String form) throws Exception {
    String step = form.replace("%s", "trap 'echo own' USR1; f");
    assertThat(askedOutput("bash", TRAPS + TEST + step)).contains("asked", "own", "ran");
  }

  @Test
  void aTestScriptThatMayOrMayNotTrapItIsSpared() throws Exception {
    Files.writeString(dir.resolve("test"), "trap : EXIT; eval :\n" + TEST + "f\n");
    assertThat(askedOutput("bash", TRAPS + closedBash() + " $DIR/test")).contains("asked", "ran");
  }

  @ParameterizedTest
  @ValueSource(strings = {"qemu-arm", "qemu-aarch64-static", "memcheck-amd64-linux"})
  void anEmulatorIsSpared(String name) throws Exception {
    assertThat(askedOutput("bash", TRAPS + catchingAll(name))).contains("asked", "ran");
  }

  @Test
  void anEmulatorGetsItIfNothingAboveItHandlesIt() throws Exception {
    assertThat(askedOutput("bash", "trap : EXIT\n" + catchingAll("qemu-arm")))
        .contains("signalled");
  }

  /** Every Go program catches all signals, and is harmed by none that it did not ask for. */
  @Test
  void anotherProgramThatCatchesAllGetsIt() throws Exception {
    assertThat(askedOutput("bash", TRAPS + catchingAll("simulate"))).contains("signalled");
  }

  private String catchingAll(String name) throws Exception {
    assertThat(outside("cp \"$(command -v perl)\" " + name)).isTrue();
    return "$DIR/" + name + " $DIR/catches-all";
  }

  private String askedOutput(String shell, String suite) throws Exception {
    Files.writeString(dir.resolve("suite"), suite + "\n:\n");
    Job job =
        start(
            script("exec " + shell + " $DIR/suite")
                .setSpec(JobSpec.newBuilder().setCheckpointSignal("USR1").setSaveTimeMs(60_000)));
    eventually(() -> Files.exists(dir.resolve("ready")));
    job.run.askToSaveOrRunOn(60_000);
    eventually(job.run::wasToldToSave);
    Files.createFile(dir.resolve("go"));
    return job.end().output();
  }
}
