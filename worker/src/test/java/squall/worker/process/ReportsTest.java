package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.OwedCases;
import squall.worker.AttemptResult;

class ReportsTest extends Bench {
  private static final String PASS = "printf '1..1\\nok 1 boot\\n'";
  private static final String FAIL = "printf '1..1\\nnot ok 1 crc\\n'";
  private static final String MANY = "echo 1..20001; seq -f 'ok %g' 20000; echo not ok 20001 crc";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tap:-     | PASS                                         | 0  | 1 |
          tap:-     | FAIL                                         | -1 | 1 | 1 of 1 cases failed: crc
          tap:-     | FAIL; seq 100000                             | -1 | 1 | cases failed
          tap:-     | PASS; exit 3                                 | 3  | 1 |
          tap:-     | echo hello                                   | -1 | 0 | holds no TAP
          tap:-     | exit 77                                      | 77 | 0 |
          tap:-     | FAIL; exit 77                                | -1 | 1 | cases failed
          tap:-     | echo 1..2; echo ok; exit 77                  | -1 | 1 | plans 2
          tap:*.tap | PASS > a.tap; PASS > b.tap                   | 0  | 2 |
          tap:*.tap | PASS > a.tap; FAIL > b.tap                   | -1 | 2 | 1 of 2 cases failed
          tap:*.tap | PASS > a.tap; touch b.tap                    | -1 | 1 | b.tap holds no TAP
          tap:*.tap | PASS                                         | -1 | 0 | wrote no report
          tap:*.tap | PASS > a.tap; touch -d yesterday a.tap       | -1 | 0 | older than the job
          tap:*.tap | PASS > a.tap; FAIL > $DIR/b; ln -s $DIR/b b.tap | -1 | 1 | link out
          junit:r   | printf '<testsuites/>' > r                   | -1 | 0 | hold no case
          junit:r   | printf '<testsuite><testcase name="a"/>' > r       | -1 | 1 | cut short
          """)
  void aJobPassesOnlyIfItsReportsDo(
      String report, String text, int exitCode, int cases, @Nullable String said) throws Exception {
    AttemptResult end = run(job(report, text.replace("PASS", PASS).replace("FAIL", FAIL)));

    assertThat(end.exitCode()).isEqualTo(exitCode);
    assertThat(end.stored().getReport().getCounts().getTotal()).isEqualTo(cases);
    assertThat(end.output())
        .matches(it -> said == null ? !it.contains("squall") : it.contains(said));
    assertThat(end.trouble()).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "1 1 900, true",
    "900 -1 1, true",
    "1 1 950, true",
    "1 1 899, false",
    "2 1 901, false"
  })
  void aRetryMustPassEachOfHundredsOfFailedCases(String range, boolean passes) throws Exception {
    OwedCases owed = owedBy(job("tap:-", "echo 1..900; seq -f 'not ok - c%g' 900"));
    Lease.Builder retry =
        job("tap:r", "seq -f 'ok - c%g' " + range + " > r; echo 1..$(wc -l < r) >> r");
    retry.setOwed(owed);

    assertThat(run(retry).succeeded()).isEqualTo(passes);
  }

  @Test
  void aRetryThatSkipsAllItsCasesClearsNoCrash() throws Exception {
    Lease.Builder retry = job("tap:-", "echo '1..0 # SKIP no board'");
    retry.setOwed(owedBy(job("tap:-", "kill -SEGV $$")));

    assertThat(run(retry).succeeded()).isFalse();
  }

  @Test
  void aModuleThatCouldNotBeLoadedIsNoCaseForARetryToPass() throws Exception {
    String write = "echo \"<testsuite><testcase name=%s</testcase></testsuite>\" > r";
    OwedCases owed =
        owedBy(job("junit:r", write.formatted("'m'><error message='collection failure'/>")));
    Lease.Builder rerun = job("junit:r", write.formatted("'m.crc'>")).setOwed(owed);

    assertThat(owed.getCasesCount()).isOne();
    assertThat(run(rerun).succeeded()).isTrue();
  }

  @Test
  void aReportThatWasShippedCountsOnlyOnceTheJobHasWrittenIt() throws Exception {
    var stale =
        squall.api.File.newBuilder()
            .setPath("r")
            .setData(ByteString.copyFromUtf8("1..1\nok 1 boot\n"));
    shipped = squall.api.Files.newBuilder().addFiles(stale).build();
    JobSpec.Builder spec = JobSpec.newBuilder().addReports("tap:r").setFilesDigest("d");

    assertThat(run(script("true").setSpec(spec)).output()).contains("wrote no report");
    assertThat(run(script(PASS + " > r").setSpec(spec)).succeeded()).isTrue();
  }

  @Test
  void aResumedJobMayUnpackItsOwnReportsButNoOlderOnes() throws Exception {
    Lease.Builder resumed = Lease.newBuilder().setAttempt(2);
    resumed.getCheckpointBuilder().setSequence(1);
    resumed.addAttemptsBuilder().setStartedMs(1_700_000_000_000L);

    assertThat(
            run(job("tap:r", PASS + " > r; touch -d @1700000100 r").mergeFrom(resumed.build()))
                .succeeded())
        .isTrue();
    assertThat(
            run(job("tap:r", PASS + " > r; touch -d @1600000000 r").mergeFrom(resumed.build()))
                .succeeded())
        .isFalse();
  }

  @Test
  void aFinallyScriptHearsOfAFailedCaseAndCannotMendIt() throws Exception {
    Lease.Builder lease = job("tap:r", FAIL + " > r");
    lease.getSpecBuilder().setFinallyScript(PASS + " > r; echo $SQUALL_OUTCOME > $DIR/outcome");

    assertThat(run(lease).outcome()).isEqualTo(Outcome.OUTCOME_FAILED);
    assertThat(read("outcome")).isEqualTo("failed\n");
  }

  @Test
  void aNameLeavesOutTheJobsFolder() throws Exception {
    AttemptResult end = run(job("tap:-", "echo 1..1; echo ok - $SQUALL_JOB_DIR/test/helper.js"));

    assertThat(end.stored().getReport().getCases(0).getName()).isEqualTo("test/helper.js");
  }

  @Test
  void secretsAreMaskedInCases() throws Exception {
    Lease.Builder lease = job("tap:r", "printf \"1..1\\nnot ok $LICENCE\\n# $LICENCE\\n\" > r");
    lease.getSpecBuilder().addSecrets("LICENCE");

    assertThat(run(lease).toString()).contains("***").doesNotContain(SECRET);
  }

  @Test
  void aLongListGoesToTheStoreAndItsFailureStandsMeanwhile() throws Exception {
    store.set(dir.resolve("store"));
    store.down = true;
    Job job = start(job("tap:-", MANY)).saying("waiting for the store");
    assertThat(job.decided).matches(it -> it.outcome() == Outcome.OUTCOME_FAILED);

    store.down = false;
    CaseReport report = job.end().stored().getReport();

    assertThat(report.getCasesList()).map(Case::getName).containsExactly("crc");
    byte[] list = Files.readAllBytes(store.object(report.getList().getName()));
    assertThat(CaseReport.parseFrom(list).getCasesCount()).isEqualTo(20_001);
  }

  @Test
  void withNoStoreALongListKeepsItsVerdictAndItsCounts() throws Exception {
    AttemptResult end = run(job("tap:-", MANY.replace("not ", "")));

    assertThat(end.succeeded()).isTrue();
    assertThat(end.stored().getLacksFiles()).isFalse();
    assertThat(end.stored().getReport().getCounts().getPassed()).isEqualTo(20_001);
  }

  @Test
  void aLinkToAFileThatTheJobDidNotWriteIsNoReport() throws Exception {
    String links = "mkdir sub; ln -s /etc/passwd sub/old.tap; " + PASS + " > a.tap";

    assertThat(run(job("tap:**/*.tap", links)).succeeded()).isTrue();
    assertThat(
            run(job("tap:**/*.tap", links + "; " + FAIL + " > $DIR/b; ln -s $DIR/b sub/b.tap"))
                .output())
        .contains("sub/b.tap is a link out");
  }

  private OwedCases owedBy(Lease.Builder lease) throws Exception {
    Job first = start(lease);
    assertThat(first.end().succeeded()).isFalse();
    return first.owed.recorded();
  }

  private static Lease.Builder job(String report, String text) {
    return script(text).setSpec(JobSpec.newBuilder().addReports(report).addSkipOn(77));
  }
}
