package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Action;
import squall.api.JobSpec;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.simulation.cluster.Setup;

/** The logs, and not the clocks, say which actions on a queue came after a sweep. */
final class ActionOrderTest {
  private static final long HOUR_MS = 3_600_000;

  @ParameterizedTest
  @EnumSource(names = {"VERB_CANCEL", "VERB_HOLD"})
  void aSweepHasTheActionsThatFollowedItThoughTheClocksRunBackwards(Verb verb) {
    Lab lab = unwatched(1, 4);
    String before = sweep(lab);
    stepClocksBack(lab);
    ActRequest act =
        ActRequest.newBuilder()
            .setVerb(verb)
            .setSelector(Selector.newBuilder().setQueue("q"))
            .build();
    assertThat(lab.sim.<ActReply>ask((front, to) -> front.jobs().act(act, to)).value().getChanged())
        .isEqualTo(5);
    stepClocksBack(lab);
    String after = sweep(lab);

    assertThat(actions(lab, before)).hasSize(1);
    assertThat(actions(lab, after)).isEmpty();
  }

  private static void stepClocksBack(Lab lab) {
    lab.servers().forEach(server -> server.host().jumpWallClock(-HOUR_MS));
  }

  private static String sweep(Lab lab) {
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("test").setQueue("q");
    SubmitSweepRequest sweep =
        SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1-5").build();
    return lab.sim
        .<SubmitSweepReply>ask((front, to) -> front.jobs().submitSweep(sweep, to))
        .value()
        .getId();
  }

  private static List<Action> actions(Lab lab, String sweep) {
    ListActionsRequest request =
        ListActionsRequest.newBuilder().setSelector(Selector.newBuilder().setId(sweep)).build();
    return lab.sim
        .<ListActionsReply>ask((front, to) -> front.jobs().listActions(request, to))
        .value()
        .getActionsList();
  }

  private static Lab unwatched(long seed, int partitions) {
    Simulation sim = new Simulation(seed, Setup.standard(partitions), null);
    sim.stage().audit().lookAway();
    return new Lab(sim);
  }
}
