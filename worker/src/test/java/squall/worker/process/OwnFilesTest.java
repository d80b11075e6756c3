package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.Trouble;

/** Cleaners, and the files that a job or a setup script makes as it runs. */
class OwnFilesTest extends Bench {
  private static final String BY_AGE = "find work -type f -mtime +7 -delete";
  private static final String ALL = "find work -type f -delete";
  private static final String UNPACK = "mkdir suite; touch -d 2020-01-01 suite/test; ";
  private static final String PAUSE =
      "touch $DIR/ready; until [ -e $DIR/go ]; do sleep 0.02; done; ";
  private static final String SAVE = "echo done > ../n; mv ../n $SQUALL_CHECKPOINT";

  @ParameterizedTest
  @ValueSource(strings = {ALL, BY_AGE})
  void aSaveThatFollowsTheLossOfAJobsOwnFilesIsDropped(String cleaner) throws Exception {
    Job job = start(script(UNPACK + PAUSE + SAVE));
    awaitOldTwin();
    onceReady(cleaner);
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
    assertThat(job.saves).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {ALL, BY_AGE})
  void aJobThatLosesThemAgainCannotPass(String cleaner) throws Exception {
    Job job = start(again(script(UNPACK + PAUSE + ":")));
    awaitOldTwin();
    onceReady(cleaner);
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
  }

  @ParameterizedTest
  @ValueSource(strings = {"! -type d", "-type f"})
  void aJobsLinksAreLostOnlyToACleanerThatTakesLinks(String kinds) throws Exception {
    Job job = start(again(script("ln -s /bin/false t; touch -h -d 2020-01-01 t; " + PAUSE + ":")));
    eventually(() -> outside("find work -name '*.link' -mtime +7 | grep ."));
    onceReady("find work " + kinds + " -mtime +7 -delete");
    Trouble trouble = job.end().trouble();
    assertThat(trouble != null && trouble.voidsPass()).isEqualTo(kinds.startsWith("!"));
    assertThat(outside("ls work/*/* | grep job-")).isFalse();
  }

  /** The cleaner takes a link if what it points to is over a second older than the job. */
  @Test
  void aFreshLinkIsNotLostToACleanerThatFollowsLinks() throws Exception {
    outside("touch -d '-2 seconds' before");
    Job job = start(again(script("echo x > a; ln -s a b; " + PAUSE + "cat b")));
    eventually(() -> outside("find work -name '*.link' | grep ."));
    onceReady("for it in $(find work -type l); do [ $it -nt before ] || rm $it; done");

    assertThat(job.end().trouble()).isNull();
  }

  /** As Python's os.walk, it ends a folder before it goes below, here plain files first. */
  @Test
  void anOldLinkIsLostToSuchACleaner() throws Exception {
    outside("touch -d 2020-01-01 test; touch -d 2021-01-01 before");
    Job job = start(again(script("ln -s $DIR/test t; touch -h -d 2020-01-01 t; " + PAUSE + ":")));
    eventually(() -> outside("find -L work -name '*.link' -type f -mtime +7 | grep ."));
    onceReady(
        "for at in $(find work -type d); do for kind in f l; do"
            + " for it in $(find $at -maxdepth 1 -type $kind); do"
            + " if [ -e $it ] && [ $it -ot before ]; then rm $it; fi; done; done; done");

    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
  }

  /** See journal/bugs/cleaner-takes-links.md. */
  @Test
  @Tag("known-issue")
  void aFreshLinkToAnOldTestIsLostToSuchACleaner() throws Exception {
    outside("touch -d 2020-01-01 test; touch -d 2021-01-01 before");
    Job job = start(again(script("ln -s $DIR/test t; " + PAUSE + "[ ! -e t ]")));
    eventually(() -> outside("find work -name '*.link' | grep ."));
    onceReady("for it in $(find work -type l); do [ $it -nt before ] || rm $it; done");

    AttemptResult ending = job.end();
    assertThat(ending.succeeded()).isTrue();
    assertThatThrownBy(() -> assertThat(ending.trouble()).as("the loss").isNotNull())
        .hasMessageContaining("the loss");
  }

  @Test
  void aPassIsVoidIfACleanerTookItsResult() throws Exception {
    Job job = start(again(script("touch -d 2020-01-01 $SQUALL_RESULT; " + PAUSE + ":")));
    awaitOldTwin();
    onceReady(BY_AGE);
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
  }

  @Test
  void aSetupThatLosesThemAgainFailsAgain() throws Exception {
    Job job = start(again(withSetup(UNPACK + PAUSE + ":")));
    awaitOldTwin();
    onceReady(BY_AGE);
    assertThat(job.end().outcome()).isEqualTo(Outcome.OUTCOME_SETUP_FAILED);
  }

  @Test
  void aCleanerThatGoesByAgeCostsAJobWithAQuietFolderNothing() throws Exception {
    Job job = start(script(PAUSE + SAVE));
    onceReady(BY_AGE);
    assertThat(job.end().trouble()).isNull();
    assertThat(job.saves).containsExactly("done\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", SAVE + "; sleep 0.5; "})
  void aCleanerThatTakesNoneOfItsFilesErasesNoFailure(String save) throws Exception {
    Job job = start(script("sleep 0.1; touch log; " + PAUSE + save + "exit 1"));
    onceReady(BY_AGE);
    assertThat(job.end()).returns(null, AttemptResult::trouble).returns(1, AttemptResult::exitCode);
    assertThat(job.saves).hasSize(save.isEmpty() ? 0 : 1);
  }

  @Test
  void aPassIsVoidIfItsFilesComeAndGoBetweenTwoLooks() throws Throwable {
    Job job = robbedBetweenTwoLooks(UnaryOperator.identity(), ":");
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
  }

  @Test
  void itCostsABusyJobWithOnlyNewFilesOneAttemptAtMost() throws Exception {
    Job job = start(again(script("touch a b; " + PAUSE + "rm a; " + SAVE)));
    eventually(() -> outside("ls work/*/*/*.twin"));
    onceReady(BY_AGE);
    assertThat(job.end().trouble()).isNull();
    assertThat(job.saves).containsExactly("done\n");
  }

  /** The cleaner takes what was last written before a moment that all the job's files follow. */
  @ParameterizedTest
  @ValueSource(strings = {"echo step >> log", "rm -f scratch; touch scratch"})
  void aJobWhoseFilesStayFreshOutlastsACleanersLimit(String step) throws Exception {
    String steps = "until [ -e $DIR/go ]; do " + step + "; sleep 0.02; done; ";
    Job job = start(again(script("touch $DIR/ready; " + steps + SAVE)));
    eventually(() -> outside("ls work/*/*/*.twin"));
    outside("touch limit");
    eventually(() -> outside("find work -name '*.twin' -newer limit | grep ."));
    onceReady("find work -type f ! -newer limit -delete");
    assertThat(job.end().trouble()).matches(it -> it == null || !it.voidsPass());
    assertThat(job.saves).containsExactly("done\n");
  }

  @Test
  void aLossIsNoticedThoughTheCleanerIsSlowToLeaveTheJobsFolder() throws Exception {
    Job job = start(again(script(UNPACK + "touch log; " + PAUSE + ":")));
    awaitOldTwin();
    onceReady("find work -name test -delete; sleep 1; " + BY_AGE);
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
  }

  @Test
  void aJobMayRemoveItsOwnOldFilesAndLeavesNothingBehind() throws Exception {
    Job job = start(script(UNPACK + PAUSE + "rm -r suite; " + SAVE));
    awaitOldTwin();
    onceReady(":");
    assertThat(job.end().trouble()).isNull();
    assertThat(job.saves).containsExactly("done\n");
    assertThat(outside("ls work/*/* | grep job-")).isFalse();
  }

  /** See journal/bugs/cleaners-and-passes.md. */
  @Test
  @Tag("known-issue")
  void aSecondLossIsMissedIfTheFilesComeAndGoBetweenTwoLooks() throws Throwable {
    AttemptResult ending = robbedBetweenTwoLooks(OwnFilesTest::again, ":").end();
    assertThatThrownBy(() -> assertThat(ending.trouble()).as("the trouble").isNotNull())
        .hasMessageContaining("the trouble");
  }

  @Test
  void aSaveGoesWithThePassIfTheFilesComeAndGoBetweenTwoLooks() throws Throwable {
    Job job = robbedBetweenTwoLooks(UnaryOperator.identity(), SAVE + "; sleep 0.5");
    assertThat(job.end().trouble()).isNotNull().returns(true, Trouble::voidsPass);
    assertThat(job.saves).isEmpty();
  }

  /** See journal/bugs/cleaners-and-passes.md. */
  @Test
  @Tag("known-issue")
  void suchASaveCountsIfTheJobRunsOnForLong() throws Throwable {
    String awaitEnd = "; until [ -e $DIR/end ]; do sleep 0.02; done";
    Job job = robbedBetweenTwoLooks(UnaryOperator.identity(), SAVE + awaitEnd);
    await().atMost(Duration.ofMinutes(2)).until(() -> !job.saves.isEmpty());
    outside("touch end");
    assertThat(job.end().succeeded()).isTrue();
    assertThatThrownBy(() -> assertThat(job.saves).as("the saves").isEmpty())
        .hasMessageContaining("the saves");
  }

  @Test
  void aJobThatIsStoppedJustAfterAHarmlessCleanerKeepsItsSave() throws Throwable {
    Job job = savedAfterAHarmlessCleaner("trap 'exit 0' TERM");
    job.run.stop(Outcome.OUTCOME_RELEASED);
    job.end();
    assertThat(job.saves).containsExactly("done\n");
  }

  @Test
  void oneThatIsAskedToSaveThenKeepsItsSavesInOrder() throws Throwable {
    Job job = savedAfterAHarmlessCleaner("trap '" + SAVE.replace("done", "asked") + "' USR1");
    job.run.askToSaveOrRunOn(60_000);
    eventually(() -> !job.answers.isEmpty());
    job.run.stop(Outcome.OUTCOME_RELEASED);
    job.end();
    assertThat(job.saves).containsExactly("done\n", "asked\n");
  }

  private Job savedAfterAHarmlessCleaner(String trap) throws Throwable {
    String idle = "; echo saved; while :; do sleep 0.02; done";
    Lease.Builder lease = script(trap + "; sleep 0.1; touch log; " + PAUSE + SAVE + idle);
    lease.getSpecBuilder().setCheckpointSignal("USR1");
    Job job = start(lease);
    onceReady(BY_AGE);
    job.saying("saved");
    withRunnerHeld(() -> {});
    return job;
  }

  private Job robbedBetweenTwoLooks(UnaryOperator<Lease.Builder> history, String then)
      throws Throwable {
    String awaitHold = "echo started; until [ -e $DIR/held ]; do sleep 0.02; done; ";
    Job job = start(history.apply(script(awaitHold + UNPACK + PAUSE + then))).saying("started");
    withRunnerHeld(
        () -> {
          outside("sleep 1; touch held");
          onceReady(BY_AGE);
        });
    return job;
  }

  private static Lease.Builder withSetup(String setupScript) {
    Lease.Builder lease = script("true").setSetupKey("k");
    lease.getSpecBuilder().setSetupScript(setupScript);
    return lease;
  }

  private static Lease.Builder again(Lease.Builder lease) {
    return lease.addAttempts(Attempt.newBuilder().setDetail(Baits.REMOVED));
  }

  private void awaitOldTwin() {
    eventually(() -> outside("find work -name '*.twin' -mtime +7 | grep ."));
  }

  private void onceReady(String cleaner) throws Exception {
    eventually(() -> outside("[ -e ready ]"));
    outside(cleaner + "; touch go");
  }
}
