package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.Outcome.OUTCOME_RELEASED;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A suite that outlives its TERM must not save a test that was stopped as that test's result. */
class TerminationTest extends Bench {
  private static final String SAVE =
      """
      sub save {
        open my $f, '>', "$ENV{SQUALL_CHECKPOINT}.new"; print $f $_[0]; close $f;
        rename "$ENV{SQUALL_CHECKPOINT}.new", $ENV{SQUALL_CHECKPOINT};
      }
      """;

  private static final String TEST =
      "'sh', '-c', 'trap \"echo tidied; exit 143\" TERM; sleep 60 & echo ready; wait'";

  private Job stopped(String perl) throws Exception {
    Job job = start(command("perl", "-e", SAVE + perl)).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    return job;
  }

  @Test
  void aProgramThatOutlivesItsTermSavesNoKilledTestThoughTheTestStillGetsATerm() throws Exception {
    Job job = stopped("$SIG{TERM} = sub {}; save('before'); system(%s); save($?)".formatted(TEST));

    assertThat(job.end().output()).contains("tidied");
    assertThat(job.saves).containsOnly("before");
  }

  @Test
  void aSaveInItsHandlerCountsAndItsChildGetsATermOnceItIsGone() throws Exception {
    Job job =
        stopped(
            "$SIG{TERM} = sub { save('last'); exit }; fork or exec(%s); sleep 60".formatted(TEST));

    assertThat(job.end().output()).contains("tidied");
    assertThat(job.saves).containsOnly("last");
  }

  @Test
  void aShellsTrapStillSavesThoughItWaitsForItsCommand() throws Exception {
    String trap = "trap 'printf last > new; mv new $SQUALL_CHECKPOINT; exit' TERM; ";
    Job job = start(script(trap + "sh -c 'echo ready; exec sleep 60'; :")).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();

    assertThat(job.saves).containsOnly("last");
  }

  /** See journal/bugs/killed-test-saved.md. */
  @Test
  @Tag("known-issue")
  void norDoesAShellWhoseTrapLetsItGoOn() throws Exception {
    String suite = "trap : TERM; sh -c 'echo ready; exec sleep 60'; printf $? > new; ";
    Job job = start(script(suite + "mv new $SQUALL_CHECKPOINT")).saying("ready");
    job.run.stop(OUTCOME_RELEASED);
    job.end();

    assertThatThrownBy(() -> assertThat(job.saves).as("the saves").isEmpty())
        .hasMessageContaining("the saves");
  }
}
