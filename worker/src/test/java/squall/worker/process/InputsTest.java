package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Outcome.OUTCOME_CANCELLED;
import static squall.api.Outcome.OUTCOME_FAILED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Cause;
import squall.api.File;
import squall.api.FolderTimes;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.StoredFile;
import squall.client.files.FileSets;
import squall.client.files.LocalFile;
import squall.worker.AttemptResult;

class InputsTest extends Bench {
  @BeforeEach
  void setStore() throws IOException {
    store.set(dir.resolve("store"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInputIsFetchedOnceAndNoJobCanSpoilItForTheNext(boolean confined) throws Exception {
    confine(confined);
    assertThat(outside("mkdir -p s/bin; echo 'echo hello' > s/bin/hi; chmod +x s/bin/hi")).isTrue();
    JobSpec.Builder spec = JobSpec.newBuilder().addInputs(input("a/fw", "", "bin/hi"));
    String spoil = "chmod -R u+w a/fw; echo spoilt > a/fw/bin/hi; rm -rf a/fw/bin";
    List<Job> jobs = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      jobs.add(start(script("a/fw/bin/hi; (" + spoil + ") 2>/dev/null").setSpec(spec)));
    }
    for (Job job : jobs) {
      assertThat(job.end().output()).isEqualTo("hello\n");
    }
    AttemptResult last = run(command("hi").setSpec(spec.putEnv("PATH", "a/fw/bin")));

    assertThat(last.output()).isEqualTo("hello\n");
    assertThat(store.downloads).hasSize(1);
    assertThat(last.stored().getInputDigestsMap())
        .containsEntry("a/fw", FileSets.digest(spec.getInputs(0).getFiles().getFilesList()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void filesKeepTheirOrderThoughAnotherInputHasTheSameBytes(boolean confined) throws Exception {
    confine(confined);
    assertThat(outside("mkdir s; echo old > s/sim; echo new > s/main.c")).isTrue();
    for (String older : List.of("sim", "main.c")) {
      assertThat(outside("touch s/*; touch -d @1000.5 s/" + older)).isTrue();
      JobSpec.Builder spec = JobSpec.newBuilder().addInputs(input("fw", "", "main.c", "sim"));

      AttemptResult end =
          run(script("cd fw; for f in *; do find * -newer $f -printf \"$f \"; done").setSpec(spec));

      assertThat(end.output()).isEqualTo(older + " ");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inputsAreNewerThanWhatASetupOrAnEarlierJobHasBuilt(boolean confined) throws Exception {
    confine(confined);
    assertThat(
            outside(
                "mkdir s; cd s; echo 1 >old; echo 2 >new; touch -d @1000 old; touch -d @1001 new"))
        .isTrue();
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .addInputs(input("a", "", "new"))
            .addInputs(input("b", "old", "old"))
            .setSetupScript("touch built");
    String build =
        "B=$SQUALL_SETUP_DIR/built; [ b -nt $B ] && [ a/new -nt b ] && echo stale;"
            + " touch $B; [ $B -nt a/new ] && echo current";

    for (int job = 0; job < 3; job++) {
      assertThat(run(script(build).setSpec(spec)).output()).isEqualTo("stale\ncurrent\n");
    }
    assertThat(store.downloads).hasSize(2);
  }

  /** Each job starts as soon as the last has built, in a folder of which Squall knows nothing. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void soAreTheFilesOfAnyJob(boolean confined, boolean isInput) throws Exception {
    confine(confined);
    assertThat(outside("mkdir s; echo 1 > s/source; touch -d @1000 s/source")).isTrue();
    JobSpec.Builder spec = JobSpec.newBuilder();
    if (isInput) {
      spec.addInputs(input("source", "source", "source"));
    } else {
      var source = File.newBuilder().setPath("source").setWrittenNs(1_000_000_000_000L);
      shipped = squall.api.Files.newBuilder().addFiles(source).build();
      spec.setFilesDigest("d");
    }
    String build = "[ source -nt $DIR/built ] && echo stale; echo > $DIR/built";
    assertThat(outside("touch built")).isTrue();

    for (int job = 0; job < 100; job++) {
      assertThat(run(script(build).setSpec(spec)).output()).isEqualTo("stale\n");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSearchOfOneFileSystemFindsAnInputsFiles(boolean confined) throws Exception {
    confine(confined);
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    var spec = JobSpec.newBuilder().addInputs(input("v", "", "1"));

    String search = "find . -xdev -name 1; tar -c --one-file-system . | tar -t ./v/1";

    assertThat(run(script(search).setSpec(spec)).output()).isEqualTo("./v/1\n./v/1\n");
  }

  @ParameterizedTest
  @CsvSource({"true, 1000", "false, 1000", "true, 4000000000"})
  void aStaleBuildStaysStaleThroughTarAndIsNotOfTheFuture(boolean confined, long builtS)
      throws Exception {
    confine(confined);
    String home =
        "mkdir s; cd s; touch -d @%d.9 sim; touch -d @%d.1 main.c; touch -d @%d notes"
            .formatted(builtS, builtS + 1, builtS + 3600);
    assertThat(outside(home)).isTrue();
    var spec = JobSpec.newBuilder().addInputs(input("v", "", "main.c", "notes", "sim"));

    String copy =
        "touch now; find v -newer now; tar -cC v sim main.c | tar -x; find main.c -newer sim";

    assertThat(run(script(copy).setSpec(spec)).output()).isEqualTo("main.c\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void foldersAreDatedLikeFilesAtEachStart(boolean confined) throws Exception {
    confine(confined);
    assertThat(outside("mkdir -p s/old s/new; touch -d @1000 s/schema s/old/1 s/new/1")).isTrue();
    List<LocalFile> files = new ArrayList<>();
    for (String path : List.of("schema", "old/1", "new/1")) {
      files.add(LocalFile.of(path, dir.resolve("s").resolve(path)));
    }
    var times = Map.of("", 998_000_000_000L, "old", 999_000_000_000L, "new", 1_001_000_000_000L);
    var input = Input.newBuilder().setName("v");
    input.setFiles(store.uploads().files(files, times, FakeStore.transfer()));
    var spec = JobSpec.newBuilder().addInputs(input).setCwd(dir.toString());
    String build =
        """
        cd $SQUALL_JOB_DIR; find v -type d -newer v/schema; find v ! -newer $DIR/built
        echo > $DIR/built\
        """;
    assertThat(outside("touch built")).isTrue();

    for (int job = 0; job < 3; job++) {
      assertThat(run(script(build).setSpec(spec)).output()).isEqualTo("v/new\n");
    }
  }

  @Test
  void soAreShippedFoldersThoughAnInputLiesInOne() throws Exception {
    assertThat(outside("mkdir s; touch s/1")).isTrue();
    shipped =
        squall.api.Files.newBuilder()
            .addFiles(File.newBuilder().setPath("schema").setWrittenNs(2_000))
            .addFiles(File.newBuilder().setPath("old/1").setWrittenNs(1_000))
            .addFolders("new")
            .addAllFolderTimes(FolderTimes.list(Map.of("old", 1_000L, "new", 3_000L)))
            .build();
    var spec = JobSpec.newBuilder().setFilesDigest("d").addInputs(input("old/v", "1", "1"));

    assertThat(run(script("find * -type d -newer schema").setSpec(spec)).output())
        .isEqualTo("new\n");
  }

  @Test
  void aStoredFolderIsAsStaleInTheNextJob() throws Exception {
    String make = "mkdir -p o/old/deep o/new; touch o/old/deep/1 o/schema;";
    String age = "touch -d @1 o/old o/old/deep; touch -d @2 o/schema; touch -d @3 o o/new";
    var files =
        run(script(make + age).setSpec(JobSpec.newBuilder().addOutputs("o"))).stored().getFiles();
    var spec =
        JobSpec.newBuilder()
            .addInputs(Input.newBuilder().setName("v").setPath("o").setFiles(files));

    assertThat(run(script("find v -type d -newer v/schema").setSpec(spec)).output())
        .isEqualTo("v\nv/new\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp -p old/r.tap .", "tar -cC old r.tap | tar -x"})
  void aReportThatIsCopiedFromAnInputWithItsTimeIsStillOld(String copy) throws Exception {
    String write = "printf '1..1\\nok 1\\n' >";
    assertThat(outside("mkdir s; " + write + " s/r.tap; touch -d @1000 s/r.tap")).isTrue();
    var spec = JobSpec.newBuilder().addInputs(input("old", "", "r.tap")).addReports("tap:r.tap");

    AttemptResult end = run(script(copy).setSpec(spec));

    assertThat(end.succeeded()).isFalse();
    assertThat(end.output()).contains("r.tap is older than the job");
    assertThat(run(script(write + " r.tap").setSpec(spec)).succeeded()).isTrue();
  }

  @Test
  void aLinkedInputIsStoredWithItsBytesAndTheTimeThatTheJobSaw() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1; touch -d @1000 s/1")).isTrue();
    Input input = input("v", "", "1");
    var spec = JobSpec.newBuilder().addInputs(input).addOutputs("out");

    AttemptResult end = run(script("ln -s v/1 out; date -r out +%s%N").setSpec(spec));

    StoredFile stored = end.stored().getFiles().getFiles(0);
    assertThat(stored.getSha256()).isEqualTo(input.getFiles().getFiles(0).getSha256());
    assertThat(stored.getWrittenNs() + "\n").isEqualTo(end.output());
  }

  @Test
  void noJobSeesItsInputsChangeTheirTimesWhenAnotherStarts() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    var spec = JobSpec.newBuilder().addInputs(input("v", "", "1"));
    String watch =
        "was=$(stat -c %y v/1); echo up; until [ -e $DIR/go ]; do sleep 0.05; done;"
            + " [ \"$was\" = \"$(stat -c %y v/1)\" ] && cat v/1";
    Job first = start(script(watch).setSpec(spec)).saying("up");
    Job second = start(script(watch).setSpec(spec)).saying("up");
    assertThat(outside("touch go")).isTrue();

    assertThat(first.end().output()).isEqualTo("up\none\n");
    assertThat(second.end().output()).isEqualTo("up\none\n");
    assertThat(cached()).hasSize(2);
    assertThat(store.downloads).hasSize(1);
  }

  @Test
  void aJobThatOnlyClaimsTheDigestOfAnotherQueuesInputGetsNothingFromTheCache() throws Exception {
    assertThat(outside("mkdir s; echo secret > s/1")).isTrue();
    Input.Builder input = input("v", "1", "1").toBuilder();
    JobSpec.Builder spec = JobSpec.newBuilder().setQueue("fw").addInputs(input);
    assertThat(run(script("cat v").setSpec(spec)).output()).isEqualTo("secret\n");

    input.getFilesBuilder().getFilesBuilder(0).setObject("never-uploaded");
    AttemptResult end = run(script("cat v").setSpec(spec.setQueue("web").setInputs(0, input)));

    assertThat(end.output()).contains("is missing").doesNotContain("secret");
  }

  @Test
  void aConfinedJobGetsItsInputsButCannotSeeTheStore() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    JobSpec.Builder spec = JobSpec.newBuilder().addInputs(input("v", "1", "1"));
    runner.hideStore(store.object("").toString());

    AttemptResult end = run(script("cat v; ls $DIR/store; rm -f $DIR/store/*").setSpec(spec));

    assertThat(end.output()).isEqualTo("one\n");
    assertThat(store.object("u1f1")).exists();
  }

  /** After the two seconds that the known issues admit. */
  @Test
  void aJobThatBeganBeforeTheStoreWasSetCannotSeeIt() throws Exception {
    assertThat(outside("echo secret > store/object")).isTrue();
    Job job =
        start(
                script(
                    "echo up; until [ -e $DIR/go ]; do sleep 0.05; done;"
                        + " for _ in $(seq 40); do [ -e $DIR/store/object ] && sleep 0.05; done;"
                        + " cat $DIR/store/*"))
            .saying("up");

    runner.hideStore(store.object("").toString());
    assertThat(outside("touch go")).isTrue();

    assertThat(job.end().output()).contains("No such file").doesNotContain("secret");
  }

  @Test
  void aRowPicksItsFileWhichIsNoOutput() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1; echo two > s/2")).isTrue();
    JobSpec.Builder spec = JobSpec.newBuilder().addInputs(input("v", "{n}", "1", "2"));
    Lease.Builder lease = script("cat v | tee copy").setIndex(7).setSpec(spec.addOutputs("*"));

    AttemptResult end = run(lease.putParams("n", "2"));
    assertThat(end.output()).isEqualTo("two\n");
    assertThat(end.stored().getFiles().getCount()).isEqualTo(1);
    assertThat(run(lease.putParams("n", "3")).output())
        .contains("input v: the upload has no file 3");
  }

  /** The model is what `find -L` and `cat` show the job. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anInputThatIsLinkedOrMovedIntoTheOutputsIsStoredAsTheJobSeesIt(boolean confined)
      throws Exception {
    confine(confined);
    assertThat(outside("mkdir -p s/d/e; echo one > s/1; echo second > s/d/e/2")).isTrue();
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .addInputs(input("file", "1", "1"))
            .addInputs(input("tree", "", "1", "d/e/2"))
            .addInputs(input("above/moved", "1", "1"))
            .addOutputs("out")
            .addOutputs("named");
    String job =
        """
        mkdir out; mv above out; ln -s tree/d/e/2 named; cd out
        ln -s ../file a; ln -s ..//tree/ b; ln -s $SQUALL_JOB_DIR/tree//d/./ c
        ln -s c//e/..//../1 d
        ln -s ../tree/none e; cd ..; find -L out named -type f -printf '%p %s\\n'
        """;

    AttemptResult end = run(script(job).setSpec(spec));

    assertThat(end.succeeded()).as(end.output()).isTrue();
    assertThat(end.stored().getFiles().getFilesList())
        .extracting(file -> file.getPath() + " " + file.getBytes())
        .containsExactlyInAnyOrderElementsOf(end.output().lines().toList())
        .hasSize(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"**/result", "build"})
  void aLinkedInputStandsForNoOutputThatTheJobDidNotMake(String glob) throws Exception {
    assertThat(outside("mkdir s; echo golden > s/result")).isTrue();
    JobSpec.Builder spec =
        JobSpec.newBuilder().addInputs(input("suite", "", "result")).addOutputs(glob);
    String links = "mkdir build; ln -s ../suite build/source";

    assertThat(run(script(links).setSpec(spec)).succeeded()).isFalse();
    assertThat(run(script(links + "; echo made > build/result").setSpec(spec)).succeeded())
        .isTrue();
  }

  @Test
  void aRowMayNameALinkedInputWithBrackets() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    JobSpec.Builder spec =
        JobSpec.newBuilder().addInputs(input("v", "1", "1")).addOutputs("{t}.bin");
    var lease = script("ln -s v 'io[4k].bin'").setSpec(spec).setIndex(1).putParams("t", "io[4k]");

    assertThat(run(lease).succeeded()).isTrue();
  }

  @Test
  void aDamagedInputFailsTheJobByNameAndBlamesNoMachine() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    Input input = input("v", "1", "1");
    Files.writeString(store.object("u1f1"), "eno\n");

    AttemptResult end = run(script("echo ran").setSpec(JobSpec.newBuilder().addInputs(input)));
    assertThat(end.outcome()).isEqualTo(OUTCOME_FAILED);
    assertThat(end.trouble()).isNull();
    assertThat(end.output()).contains("u1f1 does not match its digest").doesNotContain("ran");
  }

  @Test
  void whenTheJobThatFetchesIsCancelledTheNextCarriesOn() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    var lease = script("cat v").setSpec(JobSpec.newBuilder().addInputs(input("v", "1", "1")));
    store.down = true;
    Job first = start(lease).saying("waiting for the store");
    Job second = start(lease).saying("fetching its input v");
    first.run.stop(OUTCOME_CANCELLED);
    assertThat(first.end().outcome()).isEqualTo(OUTCOME_CANCELLED);

    store.down = false;
    assertThat(second.end().output()).isEqualTo("one\n");
  }

  @Test
  void theLeastRecentlyUsedInputsMakeRoom() throws Exception {
    assertThat(outside("mkdir s; for n in 1 2 3; do yes $n | head -c 400000 > s/$n; done"))
        .isTrue();
    JobSpec.Builder spec = JobSpec.newBuilder().addInputs(input("v", "{index}", "1", "2", "3"));
    for (int index : List.of(1, 2, 1, 3, 1)) {
      assertThat(run(script("head -1 v").setIndex(index).setSpec(spec)).output())
          .isEqualTo(index + "\n");
      eventually(() -> cached().size() <= 2);
    }
    assertThat(store.downloads).hasSize(3);
  }

  @Test
  void aPassCountsForNothingIfPartOfItsInputWasRemoved() throws Exception {
    assertThat(outside("mkdir s; echo one > s/1")).isTrue();
    var lease =
        script("echo up; until [ -e $DIR/go ]; do sleep 0.05; done; ls v")
            .setSpec(JobSpec.newBuilder().addInputs(input("v", "", "1")));
    Job job = start(lease).saying("up");
    assertThat(outside("chmod u+w %s; rm -f %1$s/1; touch go".formatted(cached().getFirst())))
        .isTrue();

    assertThat(job.end().cause()).isEqualTo(Cause.CAUSE_FILES_LOST);
    assertThat(run(lease).output()).isEqualTo("up\n1\n");
  }

  private List<Path> cached() throws IOException {
    try (Stream<Path> folders = Files.walk(dir.resolve("work"), 2)) {
      Path own = folders.toList().getLast();
      try (Stream<Path> entries = Files.list(own)) {
        return entries.map(it -> it.resolve("input")).filter(Files::exists).toList();
      }
    }
  }

  /** Of files in the test's folder s. */
  private Input input(String name, String path, String... files) throws IOException {
    List<LocalFile> local = new ArrayList<>();
    for (String file : files) {
      local.add(LocalFile.of(file, dir.resolve("s").resolve(file)));
    }
    return Input.newBuilder()
        .setName(name)
        .setPath(path)
        .setFiles(store.uploads().files(local, FakeStore.transfer()))
        .build();
  }
}
