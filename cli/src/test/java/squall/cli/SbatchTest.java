package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;

class SbatchTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Map<String, String> here = new HashMap<>();
  private final Path script;

  SbatchTest(@TempDir Path folder) throws IOException {
    script = folder.resolve("job.sbatch");
  }

  @Test
  void directivesBecomeOptionsAndTheCommandLineOutweighsThem() throws IOException {
    String lines =
        """
        #SBATCH -J "night # 1" -c4 --ntasks-per-node 2  # as 'many
        ##SBATCH --nodes=9
        #SBATCH --array=0-9:3%2 --mem-per-cpu=1gb --no-requeue

        #SBATCH --gres=gpu:a100:2 --part=long -t 5 --export=A=1,B=2
        true
        #SBATCH --time=9
        """;
    Desk.Run run = submit(lines, "--queue", "ours", "--env", "B=3", "--", "--seed", "7");

    assertThat(run.err()).contains("--time=9' is indented or follows a command");
    SubmitSweepRequest sweep = cluster.received(SubmitSweepRequest.class).getLast();
    assertThat(sweep.getIndexes()).isEqualTo("0-9:3");
    assertThat(sweep.getOptions().getMaxRunning()).isEqualTo(2);
    JobSpec job = sweep.getJob();
    assertThat(job.getName()).isEqualTo("night # 1");
    assertThat(job.getQueue()).isEqualTo("ours");
    assertThat(job.getSlots()).isEqualTo(8);
    assertThat(job.getMemoryMib()).isEqualTo(8_192);
    assertThat(job.getTimeoutMs()).isEqualTo(300_000);
    assertThat(job.getAtMostOnce()).isTrue();
    assertThat(job.getUseMap()).isEqualTo(Map.of("gpu", 2));
    assertThat(job.getRequireMap()).isEqualTo(Map.of("gpu", "a100"));
    assertThat(job.getEnvMap())
        .containsAllEntriesOf(Map.of("A", "1", "B", "3", "SLURM_ARRAY_TASK_COUNT", "4"));
    assertThat(job.getCommandList()).endsWith("./job.sbatch", "--seed", "7");
  }

  @ParameterizedTest
  @CsvSource({"2,120", "2:3,123", "1:2:3,3723", "1-2,93600", "1-0:2,86520", "0-0:0:9,9", "0,0"})
  void timesAreReadAsSlurmReadsThem(String time, long seconds) throws IOException {
    submit("#SBATCH --time=" + time);

    JobSpec job = cluster.received(SubmitRequest.class).getLast().getJobs(0);
    assertThat(job.getTimeoutMs()).isEqualTo(1_000 * seconds);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nodes=2",
        "exclusive",
        "mail-type=END",
        "mem=0",
        "time=1h",
        "constraint=a|b",
        "dependency=singleton",
        "licenses=a:2",
        "array=a,b",
        "cpus-per-task=$2",
        "output=/%z",
        "ntasks=2"
      })
  void whatCannotBeHonouredIsRefusedByNameUnlessItIsIgnored(String directive) throws IOException {
    String lines = "#SBATCH --" + directive + "\nsrun true";
    String name = directive.replaceFirst("=.*", "");

    Desk.Run run = submit(lines);
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(run.err()).contains("--" + name);
    assertThat(submit(lines, "--sbatch-ignore", name).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--mem=1G --mem-per-cpu=4G",
        "--gres=gpu:1 --gpus=4",
        "--gres=gpu:a100:1,gpu:v100:1",
        "--constraint=gpu --gres=gpu:a100:1",
        "--export=A=1,A=2",
        "--ntasks=8 --ntasks-per-node=4"
      })
  void directivesThatCannotBothBeHonouredAreRefused(String directives) throws IOException {
    assertThat(submit("#SBATCH " + directives).err()).contains("cannot be honoured");
  }

  @Test
  void memoryForEachCoreFollowsTheCommandLineAndALaterRequeueCounts() throws IOException {
    String lines = "#SBATCH --mem-per-cpu=1G --no-requeue --requeue\n#PBS -t 1-5";

    assertThat(submit(lines, "--slots=4").err()).contains("'#PBS -t 1-5' is skipped");
    JobSpec job = cluster.received(SubmitRequest.class).getLast().getJobs(0);
    assertThat(job.getMemoryMib()).isEqualTo(4_096);
    assertThat(job.getAtMostOnce()).isFalse();
  }

  @Test
  void aScriptThatWouldNotRunAsWrittenIsRefused() throws IOException {
    assertThat(submit("set -e\r\nfalse\r\n").err()).contains("carriage returns");
    assertThat(submit("run $SLURM_ARRAY_TASK_ID").err()).contains("needs --array");
    assertThat(submit("seed=$((SLURM_ARRAY_JOB_ID % 1000))").err()).contains("no number");
    assertThat(submit("#SBATCH -o /logs/%03a\nrun $SLURM_JOB_ID $((1 + 2))").exitCode()).isZero();
    assertThat(submit("run ${SLURM_ARRAY_TASK_ID:-1}").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"v=FW_$1; run ${!v}", "eval run \\$${1}_B2"})
  void aVariableWhoseNameIsPutTogetherIsNotDropped(String lines) throws IOException {
    assertThat(submit(lines).exitCode()).isZero();
    here.put("FW_B2", "candidate");
    assertThat(submit(lines).err()).contains("--env FW_B2");
  }

  @Test
  void eachDirectiveSetsItsVariable() throws IOException {
    submit("#SBATCH --ntasks-per-node=2 -G a100:3 --mem-per-cpu=1G -p long -D /x --export=D=a\\#b");

    assertThat(cluster.received(SubmitRequest.class).getLast().getJobs(0).getEnvMap())
        .containsAllEntriesOf(
            Map.of(
                "SLURM_NTASKS_PER_NODE", "2",
                "SLURM_TASKS_PER_NODE", "2",
                "SLURM_GPUS", "a100:3",
                "SLURM_GPUS_ON_NODE", "3",
                "SLURM_MEM_PER_CPU", "1024",
                "SLURM_JOB_PARTITION", "long",
                "SLURM_SUBMIT_DIR", Path.of("").toAbsolutePath().toString(),
                "D", "a#b"));
  }

  @Test
  void aScriptThatNeedsAnotherOfSlurmsVariablesIsRefused() throws IOException {
    String loop = "#SBATCH --ntasks-per-core=2\nfor ((i = 0; i < SLURM_NTASKS_PER_CORE; i++))";
    String ignore = "--sbatch-ignore=ntasks-per-core,gres";

    assertThat(submit(loop, ignore).err()).contains("--env SLURM_NTASKS_PER_CORE=");
    assertThat(submit(loop, ignore, "--env=SLURM_NTASKS_PER_CORE=2").exitCode()).isZero();
    assertThat(submit("#SBATCH --gres=gpu\nseq $SLURM_GPUS_ON_NODE", ignore).exitCode())
        .isNotZero();
    assertThat(submit("echo $SLURM_JOB_ID $SLURM_JOB_PARTITION $SLURM_GPUS").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "run ${FW:-stable}",
        "export FW=$FW:more",
        "if x; then\n  FW=a\nfi\nrun \"$FW\"",
        "((FW > 4)) || exit 0",
        "python3 -c 'import os; run(os.environ.get(\"FW\"))'",
        ". \"$SLURM_SUBMIT_DIR\"/common",
        "FW=old ./compare\nrun $FW",
        "for FW in ${FW:-stable}; do run; done",
        "f() { local FW=${FW:-stable}; }",
        "cd tests && ./run.sh",
        "make -C tests",
        "python3 -m tests.gate",
        "for t in tests/*.sh; do $t; done",
        "PATH=$PWD/tests:$PATH\nrun.sh",
        "tests/run.sh\nexport FW=golden\ntests/run.sh",
        "FW=unexported\ntests/run.sh",
        "if [ -n \"$1\" ]; then\nFW=$1\nfi\nrun $FW",
        "(FW=a); x && FW=b; case $1 in a) FW=c;; esac; run $FW",
        "f() { local FW=a; }; g() { x && return; FW=a; }; f; g; run $FW",
        "FW=unexported; sh -c 'run $FW'",
        "set -a; set +a; FW=unexported; tests/run.sh",
        "f() { run $FW; }; trap f EXIT",
        "cp tests/run.sh mine; ./mine",
        "T=(boot run); bash tests/${T[$1]}.sh",
        "T=\"boot run\"; for t in $T; do bash tests/$t.sh; done",
        "all() { for t in $T; do bash $t; done; }; T=tests/run.sh; all",
        "t() { ./run.sh; }; cd tests; t",
        "for d in ./t*/; do (cd $d && ./run.sh); done",
        "old() { FW=a; }; old | tee log; { FW=b; } >log & run $FW",
        "[[ FW -eq 0 ]] || run",
        "v=FW; run ${!v}",
        "for v in BOARD FW; do printenv $v; done",
        "env | grep ^FW= > settings",
        "run ${builds[FW]}",
        "envsubst < tests/run.in | sh",
        "make test"
      })
  void aVariableThatIsSetHereAndReadThereIsNotDropped(String lines) throws IOException {
    Files.writeString(script.resolveSibling("common"), "./inner.py");
    Files.writeString(
        script.resolveSibling("inner.py"), "FW = None\nFW = os.getenv('FW', 'stable')");
    Path tests = Files.createDirectory(script.resolveSibling("tests"));
    Files.writeString(tests.resolve("run.sh"), "run $FW");
    Files.writeString(tests.resolve("run.in"), "run '${FW}'");
    Files.writeString(tests.resolve("gate.py"), "import settings");
    Files.writeString(tests.resolve("settings.py"), "os.environ.get('FW')");
    Path makefile = script.resolveSibling(lines.contains("-C") ? "tests/Makefile" : "Makefile");
    Files.writeString(makefile, "FW ?= stable");
    String cwd = "--cwd=" + script.getParent();

    assertThat(submit(lines, cwd).exitCode()).isZero();
    here.put("FW", "candidate");
    assertThat(submit(lines, cwd).err()).contains("--env FW");
    assertThat(submit("#SBATCH --export=ALL,A=1\n" + lines, cwd).err()).contains("--env FW");
    assertThat(submit(lines, cwd, "--env=FW").exitCode()).isZero();
    assertThat(submit("#SBATCH --export=NONE\n" + lines, cwd).exitCode()).isZero();
    assertThat(submit("FW=\"a b\"; run $FW", cwd).exitCode()).isZero();
    assertThat(submit("export FW=own # not $FW\n" + lines, cwd).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-o /logs/%j.out", "-e /logs/all.err"})
  void aReportOnTheOutputIsRefusedIfThatGoesToAFile(String directive) throws IOException {
    String lines = "#SBATCH " + directive;

    assertThat(submit(lines, "--report=tap:-").err()).contains("tap:- could miss");
    assertThat(submit(lines, "--report=tap:r.tap").exitCode()).isZero();
    assertThat(submit(lines, "--report=tap:-", "--sbatch-ignore=output,error").exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"suite/run.sh", "cd suite; ./run.sh", "for t in suite/*; do $t; done"})
  void theScriptsOfAnInputAreFollowedToo(String lines) throws IOException {
    Path suite = Files.createDirectory(script.resolveSibling("tests"));
    Files.writeString(suite.resolve("run.sh"), "run ${FW:-stable}");
    here.put("FW", "candidate");
    String input = "--input=suite=" + suite;

    assertThat(submit(lines, input, "--dry-run").err()).contains("--env FW");
    assertThat(submit(lines, input, "--dry-run", "--env=FW").exitCode()).isZero();
    assertThat(submit("true", input, "--dry-run").exitCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"'', src/1.sh", "/{index}.sh, src"})
  void aPlainSubmissionChecksTheScriptsThatItRunsFromAnInput(String part, String word)
      throws IOException {
    Path suite = Files.createDirectory(script.resolveSibling("tests"));
    Files.writeString(suite.resolve("unused.sh"), "#SBATCH --array=1-4\n");
    String[] words = {
      "submit", "--dry-run", "--array=1-1", "--input=src=" + suite + part, "--name=n", "bash", word
    };

    Files.writeString(suite.resolve("1.sh"), "true\n");
    assertThat(cluster.desk().run(words).exitCode()).isZero();
    Files.writeString(suite.resolve("1.sh"), "#SBATCH --array=1-4\n");
    assertThat(cluster.desk().run(words).err()).contains("--sbatch FILE");
    Files.writeString(suite.resolve("1.sh"), "set -e\r\n");
    assertThat(cluster.desk().run(words).err()).contains("carriage returns");
    words[4] = "--input-as-is=src";
    assertThat(cluster.desk().run(words).exitCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"boot.sh, true", "boot, #!/bin/bash", "boot, set -e"})
  void anInputsShellScriptFromWindowsIsRefusedHoweverItIsRun(String name, String line)
      throws IOException {
    assertThat(submitToRunAll(name, line + "\n").exitCode()).isZero();
    assertThat(submitToRunAll(name, line + "\r\n").err())
        .contains("t/" + name + " has carriage returns", "--input-as-is");
  }

  @Test
  @Tag("known-issue")
  void soIsOneThatReadsAnotherSchedulersIndex() throws IOException {
    Desk.Run run = submitToRunAll("boot.sh", "run ${SGE_TASK_ID:-1}\n");

    assertThatThrownBy(() -> assertThat(run.err()).as("the refusal").contains("SGE_TASK_ID"))
        .hasMessageContaining("the refusal");
  }

  private Desk.Run submitToRunAll(String name, String text) throws IOException {
    Path suite = Files.createDirectories(script.resolveSibling("tests"));
    Files.writeString(suite.resolve("cases.csv"), "a,b\r\n");
    Files.writeString(suite.resolve("tool.py"), "#!/usr/bin/python3\r\n");
    Files.writeString(suite.resolve(name), text);
    String all = "cd t; ls | grep -v -e csv -e py | xargs -n1 bash";
    return cluster.desk().run("submit", "--dry-run", "--input=t=" + suite, "--", "sh", "-c", all);
  }

  @Test
  @Tag("known-issue")
  void aVariableThatOnlyACompiledProgramReadsIsNotDropped() throws IOException {
    here.put("GTEST_FILTER", "Candidate.*");
    Desk.Run run = submit("/opt/tests/unit", "--dry-run", "--json");

    assertThatThrownBy(
            () -> assertThat(run.out() + run.err()).as("job or refusal").contains("GTEST_FILTER"))
        .hasMessageContaining("job or refusal");
    assertThat(run.exitCode()).isZero();
  }

  @Test
  void aScriptThatNeedsMoreOfASchedulerIsRefused() throws IOException {
    String loop = "for host in $(scontrol show hostnames); do run; done";

    assertThat(submit(loop).err()).contains("--sbatch-ignore scontrol");
    assertThat(submit(loop, "--sbatch-ignore=scontrol").exitCode()).isZero();
    assertThat(submit("scontrol show job $SLURM_JOB_ID; echo use sbatch x").exitCode()).isZero();
    assertThat(submit("#$ -t 1-4\nrun $SGE_TASK_ID").err()).contains("'#$ -t 1-4'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "if sbatch next.sh; then echo sent; fi",
        "X=1 sbatch next.sh",
        "case $1 in a) ! /usr/bin/sbatch next.sh;; esac",
        "ls *.job | xargs -n 1 sbatch",
        "id=$(sbatch <next.sh)",
        "trap 'scontrol requeue 1' USR1",
        "sbatch \"$0\""
      })
  void aScriptThatSubmitsAnotherInAConditionIsRefused(String lines) throws IOException {
    Desk.Run run = submit(lines);

    assertThat(run.exitCode()).isNotZero();
    assertThat(run.err()).contains("--sbatch-ignore s");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cp src/*.sh \"$TMPDIR\"; tar cf all.tar src/*.sh",
        "for f in src/*.sh; do cp \"$f\" kept/; done",
        "cat <<END\nUsage:\n  sbatch job.sbatch, or src/all.sh\nEND",
        "echo \"usage:\n  sbatch job.sbatch\" >&2",
        "[ -n \"$SLURM_JOB_ID\" ] || exec sbatch \"$0\"",
        "cd src && ./build.sh",
        "cp -r src work; cd work; ./build.sh",
        "awk '{ n++; if (n) print }' list\nFW=own\nrun $FW",
        ". src/settings\nrun $FW",
        "set -a\n. src/settings\nset +a\nsrc/test.sh",
        "if x; then FW=a; elif y; then FW=b; else FW=c; fi; run $FW",
        "case $1 in a) FW=a;; *) FW=b;; esac; run $FW",
        "go() { run $FW; }; choose() { FW=a; }; choose; go",
        "{ FW=own; run $FW; } 2>&1 | tee log",
        "echo FW | tee log; env -u FW run FW/a FW.bin 'no FW here'; mkdir FW",
        "case $1 in FW) run;; esac; [ $1 = FW ]; export FW",
        "FW=own; v=FW; run ${!v}",
        "FW=own src/test.sh"
      })
  void aSoundScriptIsAccepted(String lines) throws IOException {
    Path source = Files.createDirectory(script.resolveSibling("src"));
    Files.writeString(source.resolve("all.sh"), "sbatch job.sbatch");
    Files.writeString(source.resolve("build.sh"), "true");
    Files.writeString(source.resolve("test.sh"), "run $FW");
    Files.writeString(source.resolve("settings"), "FW=own");
    Path elsewhere = Files.createDirectory(source.resolve("win"));
    Files.writeString(elsewhere.resolve("build.sh"), "run $PBS_ARRAYID $FW");
    here.put("FW", "candidate");

    for (String option : List.of("--input=src=" + source, "--cwd=" + script.getParent())) {
      Desk.Run run = submit(lines, option, "--dry-run");
      assertThat(run.exitCode()).as(run.err()).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '%',
      textBlock =
          """
          bash,{test}                          % src/NAME.sh
          bash,src/{test}.sh                   % NAME
          sh,-c,cd src && ./$SQUALL_PARAM_TEST % NAME.sh
          sh,-c,{test}                         % bash src/NAME.sh 1
          """)
  void aScriptThatOnlyARowNamesIsChecked(String command, String value) throws IOException {
    Path source = Files.createDirectory(script.resolveSibling("src"));
    Files.writeString(source.resolve("sound.sh"), "true\n");
    Files.writeString(source.resolve("faulty.sh"), "#SBATCH --array=1-4\n");
    String[] start = {"submit", "--dry-run", "--input=src=" + source, "--each=" + script};
    String[] words = ObjectArrays.concat(start, command.split(",", -1), String.class);
    String rows = "test\n" + (value.replace("NAME", "sound") + "\n").repeat(2_000);

    Files.writeString(script, rows);
    assertThat(cluster.desk().run(words).exitCode()).isZero();
    Files.writeString(script, rows + value.replace("NAME", "faulty"));
    assertThat(cluster.desk().run(words).err()).contains("src/faulty.sh has", "#SBATCH");
  }

  @ParameterizedTest
  @ValueSource(strings = {"simulator", "python3 -m settings", "pytest tools", "make -C tools"})
  void whatAProgramFindsByItselfIsFollowedToo(String line) throws IOException {
    Path tools = Files.createDirectory(script.resolveSibling("tools"));
    Files.writeString(tools.resolve("simulator"), "#!/bin/sh\nrun $FW");
    Files.writeString(tools.resolve("settings.py"), "os.environ.get(\n'FW')");
    Files.writeString(tools.resolve("test_boot.py"), "NAME = 'FW'\nos.getenv(NAME)");
    Files.writeString(tools.resolve("Makefile"), "ifdef FW\nendif");
    here.putAll(Map.of("PATH", tools.toString(), "PYTHONPATH", tools.toString()));
    String cwd = "--cwd=" + script.getParent();

    assertThat(submit(line + " $PYTHONPATH", cwd).exitCode()).isZero();
    here.put("FW", "candidate");
    assertThat(submit(line, cwd).err()).contains("--env FW");
  }

  @Test
  void aFileThatTheScriptReadsIsWrittenEvenInAFreshFolder() throws IOException {
    for (String use : List.of("grep FAIL", "echo see")) {
      submit("#SBATCH -o run-%j.log\n" + use + " run-$SLURM_JOB_ID.log");

      String start = cluster.received(SubmitRequest.class).getLast().getJobs(0).getCommand(2);
      assertThat(start.contains("run-")).isEqualTo(use.startsWith("grep"));
    }
  }

  @Test
  void eachScriptThatRowsGiveUnderOneNameIsChecked() throws IOException {
    String input = "--input=s=" + script.resolveSibling("{t}.sh");
    String[] words = {"submit", "--dry-run", "--product=t=1..3", input, "bash", "s"};
    for (String name : List.of("1.sh", "2.sh", "3.sh")) {
      Files.writeString(script.resolveSibling(name), "true\n");
    }

    assertThat(cluster.desk().run(words).exitCode()).isZero();
    Files.writeString(script.resolveSibling("2.sh"), "set -e\r\n");
    assertThat(cluster.desk().run(words).err()).contains("carriage returns");
  }

  @Test
  void aSecretGoesToNoFileThatAnotherSubmissionWouldShow() throws IOException {
    assertThat(submit("#SBATCH -o /logs/%x.out", "--secret=KEY").err()).contains("%j");
    assertThat(submit("#SBATCH -o /logs/%x-%j.out", "--secret=KEY").exitCode()).isZero();
  }

  @Test
  void aPlainSubmissionOfSuchAScriptPointsToTheOption() throws IOException {
    Files.writeString(script, "#!/bin/sh\n#SBATCH -c 2\n");

    Desk.Run run = cluster.desk().run("submit", "--file=" + script, "sh", "job.sbatch");
    assertThat(run.err()).contains("--sbatch FILE");
  }

  private Desk.Run submit(String lines, String... more) throws IOException {
    Files.writeString(script, "#!/bin/sh\n" + lines);
    String[] start = {"submit", "--sbatch=" + script};
    here.putAll(cluster.desk().environment());
    return new Desk(here).run(ObjectArrays.concat(start, more, String.class));
  }
}
