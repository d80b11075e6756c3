package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.JobSpec;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.platform.sim.Host;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.SimServer;

/** No server's clock alone makes new results look old, or old ones new. */
class WrongClockTest {
  private static final long FORTY_DAYS_MS = Duration.ofDays(40).toMillis();
  private static final long THIRTY_DAYS_MS = Duration.ofDays(30).toMillis();
  private static final String QUEUE = "nightly";
  private static final int JOBS = 12;

  private final Lab lab = new Lab(1);

  @ParameterizedTest
  @CsvSource({"true, -1", "true, 1", "false, -1", "false, 1"})
  void aDeleteByAgeTakesOnlyWhatIsThatOld(boolean atLeader, long sign) {
    SimServer wrong = atLeader ? lab.leaderOf(0) : lab.anyBut(lab.leaderOf(0));
    wrong.host().jumpWallClock(sign * FORTY_DAYS_MS);
    makeEndedWork();

    lab.servers().forEach(at -> assertThat(deleted(at, THIRTY_DAYS_MS)).isZero());
    lab.sim.runFor(60_000);

    assertThat(deleted(wrong, 60_000)).isEqualTo(JOBS);
  }

  /**
   * Its calls wait for a leader, and must not then arrive with the date at which they were made.
   */
  @ParameterizedTest
  @ValueSource(ints = {300, 1_500})
  void aServerThatStartsAloneDatesNothingByItsOwnClock(int aloneMs) {
    SimServer wrong = lab.anyBut(lab.leaderOf(0));
    wrong.crash(Host.Crash.KILL, 1_000);
    wrong.host().jumpWallClock(-FORTY_DAYS_MS);
    lab.stage.world().network().isolate(wrong.host());
    lab.sim.await("it listens", () -> wrong.process() != null && wrong.process().isListening());
    lab.stage.after(aloneMs, () -> lab.stage.world().network().heal());

    submitAt(wrong);
    lab.act(Verb.VERB_CANCEL, Selector.newBuilder().setQueue(QUEUE), 0);

    assertThat(deleted(wrong, THIRTY_DAYS_MS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void noneIsTakenWhileTwoServersDisputeTheTime(long sign) {
    makeEndedWork();
    SimServer away = lab.servers().getLast();
    SimServer wrong = lab.servers().getFirst();
    away.crash(Host.Crash.KILL, 120_000);
    lab.sim.runFor(5_000);
    lab.servers().subList(0, 2).forEach(it -> it.crash(Host.Crash.KILL, 1_000));
    wrong.host().jumpWallClock(sign * FORTY_DAYS_MS);
    lab.sim.runFor(20_000);

    Reply<ActReply> refused = delete(wrong, THIRTY_DAYS_MS);

    assertThat(refused.code()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(refused.toString()).contains("not agreed on the time");
    lab.sim.awaitHealthy();
    assertThat(deleted(wrong, THIRTY_DAYS_MS)).isZero();
  }

  /** Sweeps that have ended, which came through each of the servers. */
  private void makeEndedWork() {
    for (SimServer server : lab.servers()) {
      submitAt(server);
    }
    lab.act(Verb.VERB_CANCEL, Selector.newBuilder().setQueue(QUEUE), 0);
  }

  private String submitAt(SimServer server) {
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("test").setQueue(QUEUE);
    SubmitSweepRequest sweep =
        SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1-4").build();
    return lab.<SubmitSweepReply>callAt(server, (front, to) -> front.jobs().submitSweep(sweep, to))
        .value()
        .getId();
  }

  private long deleted(SimServer at, long olderThanMs) {
    return delete(at, olderThanMs).value().getChanged();
  }

  private Reply<ActReply> delete(SimServer at, long olderThanMs) {
    ActRequest request =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_DELETE)
            .setSelector(Selector.newBuilder().setQueue(QUEUE))
            .setOlderThanMs(olderThanMs)
            .build();
    return lab.callAt(at, (front, caller) -> front.jobs().act(request, caller));
  }
}
