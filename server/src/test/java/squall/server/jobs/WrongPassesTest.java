package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.product;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.File;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.RerunRequest;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.StageRowsRequest;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;

/** Submissions and reruns whose jobs could pass without testing what they claim to. */
class WrongPassesTest {
  private final Desk desk = new Desk();

  @Test
  void aNewValueNeedsTheSetupReplacedOrVouchedFor() {
    var job = job("test", "{firmware}").setSetupScript("fetch latest");
    RerunRequest.Builder rerun = newFirmware(product(2, 1).setJob(job));

    assertRefused(400, () -> send(rerun)).contains("setup script", "--reuse");
    assertThat(setupOf(send(rerun.clone().setReuse(true)))).isEqualTo("fetch latest");
    assertThat(setupOf(send(rerun.clone().clearSet()))).isEqualTo("fetch latest");
    assertThat(setupOf(send(rerun.setSetupScript("fetch new")))).isEqualTo("fetch new");
    assertRefused(400, () -> send(rerun.clone().setSetupScript("fetch {firmware}")))
        .contains("nothing is replaced");
    assertRefused(400, () -> send(rerun.clearSet())).contains("must not clear a failure");
  }

  @Test
  void aKeyIsLookedUpBeforeAnUnsoundSweepIsRefused() {
    String first = desk.submit(product(2, 1).setKey("used"));
    var unsound = product(2, 1).setJob(job("sh", "-c", "run $SGE_TASK_ID"));

    assertRefused(409, () -> desk.submit(unsound.setKey("used"))).contains(first);
    assertRefused(400, () -> desk.submit(unsound.setKey("new"))).contains("SGE_TASK_ID");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 2_000})
  void noRowPutsSyntaxIntoAShellsScript(int count) {
    var rows = RowSet.newBuilder().addColumns("test").setCount(count).setDigest("d");
    var stage = StageRowsRequest.newBuilder().setKey("k").setRowSet(rows);
    for (int i = 1; i <= count; i++) {
      stage.addRows(Row.newBuilder().addValues(i == count ? "bug #4711" : "boot"));
    }
    desk.call(JobsService::stageRows, stage.build());
    var sweep = SubmitSweepRequest.newBuilder().setKey("k").setRows(rows);

    assertRefused(400, () -> desk.submit(sweep.setJob(job("sh", "-c", "run {test} && check"))))
        .contains("$SQUALL_PARAM_TEST");
    assertThat(desk.submit(sweep.setJob(job("sh", "-c", "run '{test}' && check")))).isNotEmpty();
  }

  @Test
  void norDoesAProductOrARerun() {
    var sweep = product(1, 1).setJob(job("sh", "-c", "run {firmware} && check"));
    RerunRequest.Builder rerun = newFirmware(sweep);

    assertRefused(400, () -> send(rerun.clone().putSet("firmware", "x;"))).contains("'x;'");
    assertThat(send(rerun)).isNotEmpty();
    sweep.getProductBuilderList().forEach(axis -> axis.addValues("x;"));
    assertRefused(400, () -> desk.submit(sweep.setKey("other"))).contains("'x;'");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 2_000})
  void aNewValueNeedsDataFilesReplacedAndTheNewOnesOutliveTheOriginal(int seeds) {
    RerunRequest.Builder rerun = newFirmware(product(seeds, 1).setFiles(file("fw.bin", "old")));
    String original = rerun.getSelector().getId();

    assertRefused(400, () -> send(rerun)).contains("fw.bin");
    assertRefused(400, () -> send(rerun.setFiles(file("a.sh", "true\r\n")))).contains("CRLF");
    String replaced = send(rerun.setFiles(file("fw.bin", "new")));

    assertThat(filesOf(original)).isEqualTo(file("fw.bin", "old"));
    assertThat(filesOf(replaced + ":" + seeds)).isEqualTo(file("fw.bin", "new"));
    desk.act(Verb.VERB_CANCEL, id(replaced));
    desk.act(Verb.VERB_DELETE, id(original));
    assertThat(filesOf(desk.rerun(id(replaced).putWhere("state", "cancelled"))))
        .isEqualTo(file("fw.bin", "new"));
  }

  @Test
  void aSetupOrFilesThatAreGivenAgainUnchangedAreStillKept() {
    Files old = file("fw.bin", "old");
    var fetched = newFirmware(product(2, 1).setJob(job("test").setSetupScript("fetch latest")));
    var shipped = newFirmware(product(2, 1).setFiles(old));

    assertRefused(400, () -> send(fetched.setSetupScript("fetch latest"))).contains("setup script");
    assertRefused(400, () -> send(shipped.setFiles(old))).contains("fw.bin");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPassWithOtherInputsClearsNoFailureThoughTheValueIsTheSame(boolean bySetup) {
    String sweep = desk.submit(product(2, 1).setFiles(file("fw.bin", "bad")));
    desk.run(_ -> 1);
    String same = desk.get(sweep + ":1").getParamsOrThrow("firmware");
    var rerun = RerunRequest.newBuilder().setSelector(id(sweep)).putSet("firmware", same);
    send(
        bySetup
            ? rerun.setSetupScript("fetch good").setReuse(true)
            : rerun.setFiles(file("fw.bin", "good")));
    desk.run(_ -> 0);

    assertThat(desk.count(id(sweep).setWithReruns(true).putWhere("state", "failed"))).isEqualTo(2);
    assertThat(desk.list(id(sweep).setWithReruns(true), 1)).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void aNewValueMustBeSeenToReachTheJobs() {
    var sweep = product(2, 1).setJob(job("./run.sh"));
    var fixed = newFirmware(sweep.setFiles(file("run.sh", "test fw0 # SQUALL_PARAM_FIRMWARE")));
    var byRow = newFirmware(sweep.setFiles(file("run.sh", "test $SQUALL_PARAM_FIRMWARE")));
    var inFolder = newFirmware(sweep.setJob(job("./run.sh").setCwd("/builds/old")));

    assertRefused(400, () -> send(fixed)).contains("SQUALL_PARAM_FIRMWARE");
    assertRefused(400, () -> send(inFolder)).contains("/builds/old");
    assertThat(desk.sweep(send(byRow)).getTotal()).isEqualTo(2);
  }

  @Test
  void aNewValueNeedsEachDataFileReplaced() {
    Files vectors = file("vectors.dat", "same");
    Files old = vectors.toBuilder().mergeFrom(file("fw.bin", "old")).build();
    var rerun = newFirmware(product(2, 1).setFiles(old));
    rerun.setFiles(vectors.toBuilder().mergeFrom(file("fw.bin", "new")));

    assertRefused(400, () -> send(rerun)).contains("vectors.dat");
    assertThat(send(rerun.setReuse(true))).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "'flash /builds/fw-4.2.bin', 4.2, true",
    "'flash v4.2', 4.2, true",
    "'checkout 9f3c2ab', 9f3c2ab, true",
    "'flash 14.2 4.2.1 4.20', 4.2, false",
    "'case $1 in 4.2) a;; new) b;; esac', 4.2, false",
    "'if [ \"$1\" = 4.2 ]; then exit 1; fi', 4.2, false",
    "'test $1 = 4.2 && exit 1', 4.2, false",
    "'if fw == \"4.2\": skip()', 4.2, false",
    "'case $1 in 4.2) a;; 4.1|4.2) b;; esac', 4.2, false",
    "'[ -f a ] && flash fw-4.2.bin', 4.2, true",
    "'FW = \"4.2\"', 4.2, true",
    "'pip install fw==4.2', 4.2, true",
    "'sleep 100', 100, false",
    "'test $1 = debug', debug, false"
  })
  void anOldVersionMayNotBeWrittenOut(String text, String old, boolean refused) {
    var sweep = array("");
    sweep.addProductBuilder().setName("firmware").addValues(old);
    JobSpec.Builder plain = job("test", "{firmware}");
    for (var form :
        List.of(
            sweep.clone().setJob(plain.clone().addCommand(text)),
            sweep.clone().setJob(plain.clone().putEnv("BUILD", text)),
            sweep.clone().setJob(plain).setFiles(file("run.sh", text)))) {
      RerunRequest.Builder rerun = newFirmware(form);
      if (refused) {
        assertRefused(400, () -> send(rerun)).contains(old + "' is written in");
      }
      assertThat(send(rerun.setReuse(refused))).isNotEmpty();
    }
    assertThat(send(newFirmware(sweep.setJob(plain).setFiles(file("run.sh", "# " + text)))))
        .isNotEmpty();
  }

  @Test
  void aNewValueNeedsARegistrysImageVouchedFor() {
    String image = "localhost/fw@sha256:" + "0".repeat(64);
    var rerun = newFirmware(product(2, 1).setJob(job("test", "{firmware}").setImage(image)));

    assertRefused(400, () -> send(rerun)).contains("image");
    assertThat(send(rerun.setReuse(true))).isNotEmpty();
  }

  @Test
  void theServersCheckTheScriptsOfJobsAndOfSweeps() {
    Files slurm = file("job.sh", "#SBATCH --array=0-2\n");
    var jobs = SubmitRequest.newBuilder().addJobs(job("true"));

    assertRefused(400, () -> desk.submit(jobs.clone().setFiles(slurm))).contains("#SBATCH");
    assertRefused(400, () -> desk.submit(jobs.clone().setFiles(file("a.sh", "true\r\n"))))
        .contains("CRLF");
    assertRefused(400, () -> desk.submit(jobs.addJobs(job("sh", "-c", "run $SGE_TASK_ID"))))
        .contains("jobs[1]", "SGE_TASK_ID");
    assertRefused(400, () -> desk.submit(array("1-3").setFiles(slurm))).contains("#SBATCH");
    assertThat(desk.sweep(desk.submit(array("0-2").setFiles(slurm))).getTotal()).isEqualTo(3);
  }

  private RerunRequest.Builder newFirmware(SubmitSweepRequest.Builder original) {
    String sweep = desk.submit(original);
    desk.act(Verb.VERB_CANCEL, id(sweep));
    return RerunRequest.newBuilder()
        .setSelector(id(sweep).putWhere("state", "cancelled"))
        .putSet("firmware", "new");
  }

  private String send(RerunRequest.Builder request) {
    return desk.call(JobsService::rerun, request.build()).getId();
  }

  private String setupOf(String sweep) {
    return desk.get(sweep + ":1").getSpec().getSetupScript();
  }

  private Files filesOf(String id) {
    return desk.call(JobsService::getFiles, Desk.request(id));
  }

  private static Files file(String path, String text) {
    return Files.newBuilder()
        .addFiles(File.newBuilder().setPath(path).setData(ByteString.copyFromUtf8(text)))
        .build();
  }
}
