package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.cli.FakeCluster.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.ListActionsRequest;
import squall.api.ListJobsRequest;
import squall.api.Outcome;
import squall.api.Result;

/** An export that exits with 0 is a whole record, and harms no other file. */
@Timeout(60)
class ExportTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Desk desk = cluster.desk();
  private final Path dir;
  private final Path file;

  ExportTest(@TempDir Path dir) throws IOException {
    this.dir = dir;
    file = dir.resolve("record.jsonl");
    cluster.addSweep("s4qo", "", job(1, JOB_STATE_SUCCEEDED), job(2, JOB_STATE_FAILED));
  }

  private Desk.Run export(String selection, Path out) {
    return desk.run(("export " + selection + " --out " + out).split(" +"));
  }

  @Test
  void aCommandThatWouldMisreadItIsToldOfALaterFormat() {
    export("s4qo", file);

    assertThat(file).content().startsWith("{\"export\":{\"format\":4,");
    assertThat(desk.run("status", "--from=" + file).out()).contains("1 failed");
  }

  /** Servers refuse such a job to a command that does not say its level. */
  @Test
  void itHoldsAJobThatIsInDoubt() {
    cluster.replace("s4qo", job(1, JOB_STATE_SUCCEEDED).setInDoubt(true));

    assertThat(export("s4qo", file).exitCode()).isZero();

    assertThat(file).content().contains("\"inDoubt\":true");
  }

  /** This cluster has no store, and so cannot give the list. */
  @Test
  void aCancelledJobsStoredListCountsAsAResultsDoes() {
    Job.Builder cancelled = job(2, JOB_STATE_CANCELLED);
    cancelled.getLeftAtCancelBuilder().setFileCount(600).getFileListBuilder().setName("list");
    cluster.replace("s4qo", cancelled);

    assertThat(export("s4qo", file).err()).contains("counted, but not listed");
    assertThat(export("s4qo --allow-missing-lists", file).exitCode()).isZero();
    assertThat(desk.run("delete", "--from=" + file).err()).contains("lacks the list");
  }

  @Test
  void aDeleteSaysHowManyJobsHadLateWords() {
    Attempt.Builder cut = Attempt.newBuilder().setOutcome(Outcome.OUTCOME_CANCELLED);
    cluster.addSweep(
        "s5qo",
        "",
        job(1, JOB_STATE_SUCCEEDED).setFlaky(true).setLateFailure("It had failed."),
        job(2, JOB_STATE_CANCELLED).setLeftAtCancel(Result.newBuilder().setEpoch(1)),
        job(3, JOB_STATE_CANCELLED).addAttempts(cut),
        job(4, JOB_STATE_CANCELLED).addAttempts(cut.setDetail("Terminated")),
        job(5, JOB_STATE_CANCELLED).addAttempts(cut.setOutcome(Outcome.OUTCOME_RELEASED)));
    export("s5qo", file);

    assertThat(desk.run("delete", "--from=" + file).exitCode()).isZero();

    assertThat(cluster.received(ActRequest.class))
        .map(it -> it.getExported().getWithLateWords())
        .containsExactly(3L);
  }

  @Test
  void anExportThatLacksAResultStopsTheDeleteAfterIt() {
    cluster.replace("s4qo", job(2, JOB_STATE_RUNNING));

    Desk.Run run = export("s4qo", file);

    assertThat(run.exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(run.err()).contains("1 job had not ended", "--allow-unfinished");
    assertThat(file).content().contains("\"unfinished\":1");
    assertThat(desk.run("export", "s4qo").exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(export("s4qo --state failed", file).exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(export("--state failed", file).exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(export("s4qo --allow-unfinished", file).exitCode()).isZero();
  }

  @Test
  void aSlowExportLeavesTheFileOfOneThatOvertookIt() throws IOException {
    try (FakeCluster later = new FakeCluster()) {
      later.addSweep("s4qo", "", job(1, JOB_STATE_SUCCEEDED), job(2, JOB_STATE_FAILED));
      cluster.replace("s4qo", job(2, JOB_STATE_RUNNING));
      cluster.before(
          ListActionsRequest.class,
          () -> later.desk().run("export", "s4qo", "--out", file.toString()));

      assertThat(export("s4qo", file).err()).contains("was written during this export");
    }
    assertThat(desk.run("results", "--from", file.toString()).out()).contains("JOB_STATE_FAILED");
    assertThat(dir.toFile().list()).containsExactly("record.jsonl");
  }

  @Test
  void linksPermissionsAndOtherFilesAreKept() throws IOException {
    Path link = Files.createSymbolicLink(dir.resolve("latest"), file.getFileName());
    Path own = Files.writeString(dir.resolve("latest.partial"), "mine");

    assertThat(export("s4qo", link).exitCode()).isZero();
    assertThat(link).isSymbolicLink();
    assertThat(own).hasContent("mine");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(Files.getPosixFilePermissions(own));

    var shared = PosixFilePermissions.fromString("rw-rw----");
    Files.setPosixFilePermissions(Files.writeString(file, "old"), shared);
    assertThat(export("s4qo", link).exitCode()).isZero();
    assertThat(file).content().contains("\"end\"");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(shared);
  }

  @Test
  void aPipeIsNotReplaced() throws Exception {
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();

    assertThat(export("s4qo", file).err()).contains("not a plain file");
    assertThat(Files.isRegularFile(file)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "--state failed"})
  void aSweepThatIsDeletedMeanwhileFailsTheExport(String filter) {
    assertThat(export(filter, dir.resolve("sound.jsonl")).exitCode()).isZero();
    cluster.before(ListJobsRequest.class, () -> cluster.deleteSweep("s4qo"));

    Desk.Run run = export(filter, file);

    assertThat(run.err()).contains("lacks jobs of s4qo");
    assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(file).doesNotExist();
  }

  @Test
  void aSweepThatIsSubmittedMeanwhileIsLeftOutWhole() {
    cluster.before(
        ListJobsRequest.class, () -> cluster.addSweep("s7wg", "", job(1, JOB_STATE_FAILED)));

    assertThat(export("", file).exitCode()).isZero();
    assertThat(file).content().contains("s4qo:2").doesNotContain("s7wg:1");
  }

  @Test
  void aFileThatLacksPartOfASweepGivesNoAnswerAboutIt() throws IOException {
    cluster.addSweep("s7wg", "", job(1, JOB_STATE_SUCCEEDED));
    String whole = desk.run("export").out();
    String[] report = {"results", "--format", "junit", "--from", file.toString()};

    Files.writeString(
        file, whole.replaceFirst(".*\"s4qo:2\".*\n", "").replace("\"jobs\":3", "\"jobs\":2"));
    assertThat(desk.run(report).err()).contains("s4qo has 2 jobs, and it holds 1");
    assertThat(desk.run("results", "s4qo", "--from", file.toString()).out()).isEmpty();
    assertThat(desk.run("results", "s7wg", "--from", file.toString()).out()).hasLineCount(1);

    Files.writeString(file, whole.replaceFirst("\\{\"sweep\".*\"s4qo\".*\n", ""));
    assertThat(desk.run(report).err()).contains("jobs of s4qo, but not that sweep");
    assertThat(desk.run(report).out()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"record.jsonl", "record.jsonl.gz"})
  void aRepeatAfterTheDeleteLeavesTheRecord(String name) throws IOException {
    Path record = dir.resolve(name);
    assertThat(export("--queue q", record).exitCode()).isZero();
    cluster.addSweep("s7wg", "", job(1, JOB_STATE_SUCCEEDED));
    assertThat(export("--queue q", record).exitCode()).isZero();
    byte[] whole = Files.readAllBytes(record);

    for (String sweep : new String[] {"s7wg", "s4qo"}) {
      cluster.deleteSweep(sweep);
      Desk.Run run = export("--queue q", record);

      assertThat(run.exitCode()).isEqualTo(ExitCode.USAGE);
      assertThat(run.err()).contains("no longer has, such as s");
      assertThat(record).hasBinaryContent(whole);
    }
    cluster.addSweep("s9aa", "", job(1, JOB_STATE_SUCCEEDED));
    assertThat(export("s9aa", record).exitCode()).isZero();
  }

  @Test
  void theRecordOfAJobOutsideSweepsIsLeftToo() {
    var _ = cluster.addJob("j1-0");
    Runnable delete = cluster.addJob("j2-0");
    assertThat(export("", file).exitCode()).isZero();
    assertThat(export("", file).exitCode()).isZero();
    delete.run();

    assertThat(export("", file).err()).contains("no longer has, such as j2-0");
    assertThat(file).content().contains("j2-0");
  }
}
