package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Attempt;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.Ending;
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

  @Test
  void itCostsABusyJobWithOnlyNewFilesOneAttemptAtMost() throws Exception {
    Job job = start(again(script("touch a b; " + PAUSE + "rm a; " + SAVE)));
    eventually(() -> outside("ls work/*/*/*.twin"));
    onceReady(BY_AGE);
    assertThat(job.end().trouble()).isNull();
    assertThat(job.saves).containsExactly("done\n");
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
    String awaitHold = "echo started; until [ -e $DIR/held ]; do sleep 0.02; done; ";
    Job job = start(again(script(awaitHold + UNPACK + PAUSE + ":"))).saying("started");
    withRunnerHeld(
        () -> {
          outside("sleep 1; touch held");
          onceReady(BY_AGE);
        });
    Ending ending = job.end();
    assertThatThrownBy(() -> assertThat(ending.trouble()).as("the trouble").isNotNull())
        .hasMessageContaining("the trouble");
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
