package squall.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.api.Outcome.OUTCOME_FAILED;
import static squall.api.Outcome.OUTCOME_LAUNCH_FAILED;
import static squall.api.Outcome.OUTCOME_OUT_OF_MEMORY;
import static squall.api.Outcome.OUTCOME_TIMEOUT;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.linux.Self;
import squall.worker.process.confinement.JobUser;

class RunningTest extends Bench {
  @Test
  void recordsTheExitCodeAndBothStreams() throws Exception {
    AttemptResult ending = run(script("echo one; echo two > /dev/stderr; echo three; exit 7"));
    assertThat(ending.exitCode()).isEqualTo(7);
    assertThat(ending.output()).isEqualTo("one\ntwo\nthree\n");
  }

  @Test
  void tellsOfTheWaitForAProcessBeforeItsEnd() throws Exception {
    List<String> steps = new CopyOnWriteArrayList<>();
    var _ =
        runner.start(
            command("false").build(),
            new Runner.Events() {
              @Override
              public void starting() {
                steps.add("starting");
              }

              @Override
              public void started() {
                steps.add("started");
              }

              @Override
              public void saved(ByteString checkpoint) {}

              @Override
              public void ended(AttemptResult ending) {
                steps.add("ended");
              }
            });
    eventually(() -> steps.contains("ended"));

    assertThat(steps).containsExactly("starting", "started", "ended");
  }

  @Test
  void argumentsReachTheProgramUntouched() throws Exception {
    assertThat(run(command("printf", "[%s]", "$HOME; *", "", "żółw\n")).output())
        .isEqualTo("[$HOME; *][][żółw\n]");
  }

  @Test
  void aJobSeesExactlyTheDocumentedVariables() throws Exception {
    Lease.Builder lease = command("env").setIndex(7).putParams("Test name", "boot");
    lease.getSpecBuilder().putEnv("MODE", "fast").putEnv("SQUALL_EPOCH", "99");
    List<String> lines = run(lease).output().lines().toList();

    assertThat(lines)
        .map(line -> line.substring(0, line.indexOf('=')))
        .containsExactlyInAnyOrder(
            "PATH",
            "HOME",
            "LANG",
            "DIR",
            "MODE",
            "SQUALL_JOB_ID",
            "SQUALL_EPOCH",
            "SQUALL_ATTEMPT",
            "SQUALL_INDEX",
            "SQUALL_PARAM_TEST_NAME",
            "SQUALL_SLOTS",
            "SQUALL_MEMORY_MIB",
            "SQUALL_TIMEOUT_MS",
            "SQUALL_WORKER",
            "SQUALL_JOB_DIR",
            "SQUALL_CHECKPOINT",
            "SQUALL_SAVER",
            "SQUALL_RESULT",
            "TMPDIR");
    assertThat(lines)
        .contains("SQUALL_JOB_ID=s1:7", "SQUALL_EPOCH=3", "SQUALL_PARAM_TEST_NAME=boot");
  }

  @Test
  void aJobInheritsNoDescriptorAndNoSignalSetting() throws Exception {
    assertThat(run(script("ls /proc/$$/fd; cat")).output()).isEqualTo("0\n1\n2\n");
    assertThat(run(command("grep", "-E", "^Sig(Blk|Ign)", "/proc/self/status")).output())
        .isEqualTo("SigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\n");
  }

  @Test
  void theKernelKillsAJobBeforeTheWorkerFromItsFirstInstruction() throws Exception {
    for (int i = 0; i < 200; i++) {
      String score = run(script("cat /proc/self/oom_score_adj; :")).output().strip();
      assertThat(Integer.parseInt(score)).isGreaterThanOrEqualTo(500);
    }
  }

  @Test
  void itsFolderIsFreshAndIsRemovedWhateverItHolds() throws Exception {
    AttemptResult ending =
        run(script("ls -A; pwd; mkdir -p a/b; touch a/b/c $DIR/keep; ln -s $DIR d; chmod 0 a/b a"));
    assertThat(Path.of(ending.output().strip())).startsWithRaw(dir).doesNotExist();
    assertThat(dir.resolve("keep")).exists();
  }

  @Test
  void twoAttemptsOfOneJobWriteToDifferentPlaces() throws Exception {
    Lease.Builder lease = script("pwd; echo $SQUALL_CHECKPOINT; echo $SQUALL_RESULT");
    List<String> first = run(lease.setEpoch(1)).output().lines().toList();
    assertThat(run(lease.setEpoch(2)).output().lines())
        .hasSize(3)
        .doesNotContainAnyElementsOf(first);
  }

  @Test
  void runsInAnExistingFolderIfAsked() throws Exception {
    assertThat(run(command("pwd").setSpec(JobSpec.newBuilder().setCwd(dir.toString()))).output())
        .isEqualTo(dir + "\n");
    AttemptResult missing = run(command("pwd").setSpec(JobSpec.newBuilder().setCwd("/no/such")));
    assertThat(missing.outcome()).isEqualTo(OUTCOME_LAUNCH_FAILED);
    assertThat(missing.output()).contains("has no folder /no/such");
  }

  @ParameterizedTest
  @CsvSource({
    "no-such-program, no such program",
    "./absent, No such file",
    "/etc/passwd, Permission denied"
  })
  void aCommandThatCannotStartSaysWhy(String program, String why) throws Exception {
    AttemptResult ending = run(command(program));
    assertThat(ending.outcome()).isEqualTo(OUTCOME_LAUNCH_FAILED);
    assertThat(ending.output()).contains(program, why);
  }

  @Test
  void theTailOfEndlessBinaryOutputIsValidTextWithinTheLimit() throws Exception {
    String output = run(script("head -c 5000000 /dev/urandom; echo; echo the end")).output();
    assertThat(output).endsWith("the end\n");
    assertThat(output.getBytes(UTF_8).length)
        .isBetween(Limits.OUTPUT_BYTES - 3, Limits.OUTPUT_BYTES);
  }

  @Test
  void anIntegerTooWideForADoubleKeepsItsDigitsAsText() throws Exception {
    String data = "{\"fits\": 9007199254740992, \"wide\": -9007199254740993}";
    AttemptResult ending = run(script("echo '" + data + "' > $SQUALL_RESULT"));

    assertThat(ending.data().getFieldsOrThrow("fits").getNumberValue()).isEqualTo(0x1p53);
    assertThat(ending.data().getFieldsOrThrow("wide").getStringValue())
        .isEqualTo("-9007199254740993");
  }

  @Test
  void aResultFileOfTheLargestSizeIsStoredHoweverManyNumbersItHolds() throws Exception {
    String data = "{\"n\":[" + "0,".repeat(8_187) + "0]} ";
    Files.writeString(dir.resolve("data"), data);
    AttemptResult ending = run(script("cp $DIR/data $SQUALL_RESULT"));

    assertThat(data).hasSize(Limits.RESULT_DATA_BYTES);
    assertThat(ending.output()).isEmpty();
    assertThat(ending.data().getFieldsOrThrow("n").getListValue().getValuesCount())
        .isEqualTo(8_188);
  }

  @Test
  void aSecretGoesOnlyToAJobThatAsksAndIsNeverRecorded() throws Exception {
    String text =
        "printf 'a hunter2'; sleep 0.1; echo \"${LICENCE#hunter2} b hunter\"; echo \"{\\\"k\\\":"
            + " \\\"$LICENCE\\\"}\" > $SQUALL_RESULT";
    AttemptResult asked = run(script(text).setSpec(JobSpec.newBuilder().addSecrets("LICENCE")));

    assertThat(asked.output()).isEqualTo("a *** b hunter\n");
    assertThat(asked.data().getFieldsOrThrow("k").getStringValue()).isEqualTo("***");
    assertThat(run(command("env")).output()).doesNotContain("LICENCE");
  }

  @Test
  void aSecretWithoutQuotesInTheResultFileIsNotRecorded() throws Exception {
    JobSpec.Builder spec = JobSpec.newBuilder().addSecrets("LICENCE").addSecrets("PIN");
    String writing = "echo \"{\\\"k\\\": $%s, \\\"n\\\": 7}\" > $SQUALL_RESULT";
    AttemptResult number = run(script(writing.formatted("PIN")).setSpec(spec));
    AttemptResult word = run(script(writing.formatted("LICENCE")).setSpec(spec));

    assertThat(number.data().getFieldsOrThrow("k").getStringValue()).isEqualTo("***");
    assertThat(number.data().getFieldsOrThrow("n").getNumberValue()).isEqualTo(7);
    assertThat(word.output()).contains("not valid JSON").doesNotContain("hunter");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo '[1]' >",
        "echo '{\"a\":' >",
        "echo '{\"a\": 1e999}' >",
        "seq 9999 >",
        "mkfifo",
        "ln -s /etc/passwd",
        "mkdir"
      })
  void aJobWhoseResultDataCannotBeStoredFails(String making) throws Exception {
    AttemptResult ending = run(script(making + " $SQUALL_RESULT"));
    assertThat(ending.outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(ending.output()).startsWith("squall: SQUALL_RESULT was not stored");
  }

  @Test
  void aFinallyScriptThatSpoilsTheResultDataLeavesTheCommandsAndItsPass() throws Exception {
    JobSpec.Builder spec = JobSpec.newBuilder().setFinallyScript("echo NaN > $SQUALL_RESULT");
    AttemptResult ending = run(script("echo '{\"a\": 1}' > $SQUALL_RESULT").setSpec(spec));
    assertThat(ending)
        .returns(true, AttemptResult::succeeded)
        .returns(true, AttemptResult::finallyFailed);
    assertThat(ending.data().getFieldsMap()).containsOnlyKeys("a");
  }

  @Test
  void workThatOutlivesTheCommandIsNamedAndChangesNoVerdict() throws Exception {
    String awaitExec = "until [ $(cat /proc/$!/comm) = sleep ]; do :; done";
    AttemptResult ending = run(script("sleep 600 & " + awaitExec));
    assertThat(ending.succeeded()).isTrue();
    assertThat(ending.killedProcesses()).containsExactly("sleep");
    assertThat(ending.output()).startsWith("squall: ").contains("killed: sleep.");
  }

  @Test
  void aJobOverItsTimeIsStoppedAndHasFailedWhateverItExitsWith() throws Exception {
    AttemptResult ending =
        run(
            script("trap 'seq 99999; exit 0' TERM; sleep 60 & wait")
                .setSpec(JobSpec.newBuilder().setTimeoutMs(300)));
    assertThat(ending.outcome()).isEqualTo(OUTCOME_TIMEOUT);
    assertThat(ending.exitCode()).isNotZero();
    assertThat(ending.output()).endsWith("timed out after 300ms.\n");
  }

  @Test
  void aTimeLimitAddsUpTheSlicesSinceTheLastFailure() throws Exception {
    Lease.Builder lease = script("sleep 1");
    lease.getSpecBuilder().setTimeoutMs(600_000).setSliceMs(60_000);
    lease.addAttemptsBuilder().setOutcome(Outcome.OUTCOME_RELEASED).setSpentMs(599_900);
    lease.addAttemptsBuilder().setOutcome(Outcome.OUTCOME_LOST);
    assertThat(run(lease).output()).endsWith("timed out after 10m.\n");

    lease.addAttemptsBuilder().setOutcome(OUTCOME_TIMEOUT);
    assertThat(run(lease).exitCode()).isZero();
  }

  @Test
  void aJobOverItsMemoryIsKilledAndToldSo() throws Exception {
    String hog = "x=$(head -c 40000000 /dev/zero | tr '\\0' x); sleep 60";
    AttemptResult ending = run(script(hog).setSpec(JobSpec.newBuilder().setMemoryMib(20)));
    assertThat(ending.outcome()).isEqualTo(OUTCOME_OUT_OF_MEMORY);
    assertThat(ending.output()).contains("over its limit of 20 MiB");
    assertThat(ending.peakMemoryMib()).isGreaterThan(20);
  }

  @Test
  void memoryThatProcessesShareCountsOnce() throws Exception {
    String forks =
        "x=$(head -c 10000000 /dev/zero | tr '\\0' x); for i in $(seq 12); do (sleep 0.7; :) &"
            + " done; wait";
    AttemptResult ending = run(script(forks).setSpec(JobSpec.newBuilder().setMemoryMib(80)));
    assertThat(ending.succeeded()).isTrue();
    assertThat(ending.peakMemoryMib()).isBetween(10, 80);
  }

  @Test
  void usageIsTheJobsOwnAndNotTheWorkers() throws Exception {
    AttemptResult ending =
        run(script("(i=0; while [ $i -lt 100000 ]; do i=$((i+1)); done); sleep 0.2"));
    assertThat(ending.cpuMs()).isPositive();
    assertThat(ending.peakMemoryMib()).isBetween(1, 15);
  }

  @Test
  void aRootWorkerCanRunJobsAsAnotherUser() throws Exception {
    assumeTrue(Self.userId() == 0, "Only root can become another user.");
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxr-xr-x"));
    runJobsAs(JobUser.named("nobody"));
    Job job =
        start(
            script(
                "id -un; echo $USER $SQUALL_EPOCH > /dev/stdout; printf 1 > f; mv f"
                    + " $SQUALL_CHECKPOINT; cat /proc/$PPID/environ"));

    assertThat(job.end().output())
        .matches("nobody\nnobody 3\ncat: .*(Permission denied|No such file or directory)\n");
    assertThat(job.saves).containsExactly("1");
  }
}
