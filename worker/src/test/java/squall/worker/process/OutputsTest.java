package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_CANCELLED;
import static squall.api.Outcome.OUTCOME_FAILED;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.api.KeepLog;
import squall.api.StoredFile;
import squall.worker.AttemptResult;
import squall.worker.process.outputs.Output;

class OutputsTest extends Bench {
  private static final String TREE =
      "mkdir -p d/e empty; for f in a.log b.txt d/c.log d/e/f.log 'x[1]'; do echo $f > $f; done;"
          + " ln -s d/e latest; ln -s . d/loop; ln -s a.log alias; ln -s none broken; mkfifo pipe";

  @BeforeEach
  void setStore() throws IOException {
    store.set(dir.resolve("store"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          *.log         | a.log
          ./d/          | d/c.log d/e/f.log
          **/*.log      | a.log d/c.log d/e/f.log latest/f.log
          **.log        | a.log d/c.log d/e/f.log latest/f.log
          d/**          | d/c.log d/e/f.log
          .             | a.log alias b.txt d/c.log d/e/f.log empty/ latest/f.log x[1]
          latest/*      | latest/f.log
          *.{log,txt}   | a.log b.txt
          {name}        | x[1]
          """)
  void aGlobFindsFilesAndFolders(String glob, String paths) throws Exception {
    var lease = script(TREE).setIndex(7).putParams("name", "x[1]").setSpec(spec().addOutputs(glob));
    assertThat(String.join(" ", paths(run(lease)))).isEqualTo(paths);
  }

  @Test
  void aPassWithAnOutputThatMatchesNothingFailsAndKeepsWhatAFailureWould() throws Exception {
    JobSpec.Builder spec =
        spec()
            .addOutputs("a.log")
            .addOutputs("empty")
            .addOutputsOnFailure("*.txt")
            .setKeepLog(KeepLog.KEEP_LOG_FAILED)
            .setFinallyScript("echo $SQUALL_OUTCOME > $DIR/outcome");
    AttemptResult end = run(script(TREE + "; echo said").setSpec(spec));

    assertThat(end.outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(end.output()).contains("--output 'empty' matches no file");
    assertThat(paths(end)).containsExactly("a.log", "b.txt", "empty/");
    assertThat(store.object(end.stored().getLog().getName())).hasContent("said");
    assertThat(read("outcome")).isEqualTo("failed\n");
  }

  @Test
  void aPassOrASkipStoresNothingThatIsOnlyForFailures() throws Exception {
    JobSpec.Builder spec =
        spec().addOutputsOnFailure("*").setKeepLog(KeepLog.KEEP_LOG_FAILED).addSkipOn(77);
    AttemptResult pass = run(script("echo x | tee x").setSpec(spec));
    AttemptResult skip = run(script("echo x | tee x; exit 77").setSpec(spec.addOutputs("none")));

    assertThat(List.of(pass.exitCode(), skip.exitCode())).containsExactly(0, 77);
    assertThat(List.of(pass, skip)).allMatch(it -> it.stored().getSerializedSize() == 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ln -s $DIR/host/secret out                          | out
          ln -s $DIR/host out                                 | out/*
          mkdir out; ln -s $DIR/host/secret $DIR/host out     | out
          ln -s ../tmp out; echo x > out/x                    | **/x
          cd ..; rmdir work; ln -s $DIR/host work             | *
          """)
  void noLinkOutOfTheFolderIsFollowed(String links, String glob) throws Exception {
    assertThat(outside("mkdir host; echo secret > host/secret")).isTrue();
    AttemptResult end = run(script(links).setSpec(spec().addOutputs(glob)));
    assertThat(end.outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(store.object("")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNameThatIsNotUtf8LosesNoOtherFileAndLetsNoJobPass(int exitCode) throws Exception {
    String files =
        "odd=$(printf 'caf\\351'); mkdir -p o/$odd.d; touch o/$odd o/$odd.d/1 o/core dump;";
    var spec = spec().addOutputs("o").addOutputsOnFailure("dump");

    AttemptResult end = run(script(files + "exit " + exitCode).setSpec(spec));

    assertThat(end.succeeded()).isFalse();
    assertThat(end.output()).contains("is not UTF-8");
    assertThat(end.stored().getLacksFiles()).isTrue();
    assertThat(end.stored().getFiles().getFilesList())
        .map(it -> it.getPath())
        .containsExactly("dump", "o/core");
  }

  /** The model is `find -L`, on links that lead anywhere in the folder but back up. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFolderIsStoredAsTheJobSeesIt(int seed) throws Exception {
    Random random = new Random(seed);
    StringBuilder tree = new StringBuilder("mkdir 0 1 2 3 4 5 6 7; ");
    for (int i = 0; i < 14; i++) {
      int in = random.nextInt(7);
      tree.append(
          switch (random.nextInt(4)) {
            case 0 -> "echo %d > %d/f%1$d; ".formatted(i, in);
            case 1 -> "mkdir %d/e%d; ".formatted(in, i);
            default -> "ln -s ../%d %d/l%d; ".formatted(random.nextInt(in + 1, 8), in, i);
          });
    }
    tree.append("touch 0/f; ln -s ../1 0/l; find -L 0 -type f -print -o -empty -printf '%p/\\n'");

    AttemptResult end = run(script(tree.toString()).setSpec(spec().addOutputs("0")));

    assertThat(paths(end)).containsExactlyInAnyOrderElementsOf(end.output().lines().toList());
  }

  @Test
  void linksThatLeadInACircleEnd() throws Exception {
    String tree = "mkdir a b; touch a/1 b/2; ln -s ../b a/to; ln -s ../a b/back; ln -s .. a/up";

    assertThat(paths(run(script(tree).setSpec(spec().addOutputs("a")))))
        .containsExactly("a/1", "a/to/2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mkdir b; ln -s b link; echo 'ok 1' > b/r.tap                        | true  | 2
          mkdir b; ln -s b link; echo 'not ok 1' > b/r.tap                    | false | 2
          ln -s $TMPDIR link; echo 'not ok 1' > link/r.tap                    | false | 1
          ln -s $TMPDIR link; touch link/tool; touch -d 2020-01-01 link/o.tap | true  | 1
          """)
  void aReportBehindALinkCountsOnceOrFailsTheJob(String links, boolean passes, int cases)
      throws Exception {
    String reports =
        links
            + "; echo 'ok 1 - top' > top.tap; for f in top.tap b/r.tap; do [ ! -e $f ] || echo 1..1"
            + " >> $f; done";

    AttemptResult end = run(script(reports).setSpec(spec().addReports("tap:**/*.tap")));

    assertThat(end.succeeded()).as(end.output()).isEqualTo(passes);
    assertThat(end.stored().getReport().getCounts().getTotal()).isEqualTo(cases);
  }

  @Test
  void whatASetupHasJustWrittenIsNoReportBehindALink() throws Exception {
    JobSpec.Builder spec = spec().addReports("tap:**/*.tap").setSetupScript("touch example.tap");
    String job = "ln -s $SQUALL_SETUP_DIR tool; printf '1..1\\nok 1\\n' > own.tap";

    AttemptResult end = run(script(job).setSetupKey("tool").setSpec(spec));

    assertThat(end.succeeded()).as(end.output()).isTrue();
  }

  @Test
  void aLogThatTheDiskCutIsNotTakenForWhole() {
    Output output = Output.withoutSecrets();
    OutputStream full =
        new OutputStream() {
          @Override
          public void write(int ignored) throws IOException {
            throw new IOException("No space left on device");
          }
        };
    output.copyTo(full);
    output.copyOwnTo(full);

    output.write(new byte[1], 1);
    output.finish();

    assertThat(output.copyFailure()).contains("No space");
    assertThat(output.isOwnCopiedWhole()).isFalse();
  }

  @Test
  void whileTheStoreIsDownAJobWaitsAndSaysWhy() throws Exception {
    store.down = true;
    Job job = start(script("echo x > x").setSpec(spec().addOutputs("x")));
    job.saying("waiting for the store: It is down");
    assertThat(job.decided).matches(it -> it.stored().getLacksFiles());
    eventually(() -> job.stalled);

    store.down = false;
    assertThat(job.end().succeeded()).isTrue();
    assertThat(job.end().output()).isEmpty();
    assertThat(job.end().stored().getLacksFiles()).isFalse();
    assertThat(paths(job.end())).containsExactly("x");
  }

  @Test
  void aCancelEndsThatWait() throws Exception {
    store.down = true;
    Job job = start(script("echo x > x").setSpec(spec().addOutputs("x")));
    job.saying("waiting for the store").run.stop(OUTCOME_CANCELLED);
    assertThat(job.end().stored().getLacksFiles()).isTrue();
  }

  private static JobSpec.Builder spec() {
    return JobSpec.newBuilder();
  }

  private static List<String> paths(AttemptResult end) {
    return end.stored().getFiles().getFilesList().stream().map(StoredFile::getPath).toList();
  }
}
