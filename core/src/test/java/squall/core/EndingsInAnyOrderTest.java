package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import squall.api.Cause;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Strikes;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.core.proto.Ruling;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Troubled;
import squall.core.proto.Verdict;

/**
 * A test and its reruns meet every ending in any order, against a model that knows only what the
 * manual promises.
 */
class EndingsInAnyOrderTest {
  private static final int SKIP = 77;
  private static final int EXCUSED = 75;

  private enum Event {
    PASS,
    FAIL,
    SKIP,
    EXCUSE,
    CRASH,
    CANCEL,
    FAIL_THEN_VANISH,
    RECLAIM,
    SLICE,
    SETUP,
    NO_ROOM,
    OUTLIVE,
    VANISH,
    SHUT_DOWN,
    TERM,
    STOP_WORKER,
    TROUBLE
  }

  private static final List<Event> CAUSABLE =
      List.of(Event.VANISH, Event.SHUT_DOWN, Event.TERM, Event.STOP_WORKER, Event.TROUBLE);

  private static final List<Event> HAND_BACKS =
      List.copyOf(EnumSet.range(Event.RECLAIM, Event.TROUBLE));

  /** What must hold of one job. */
  private static final class Model {
    @Nullable JobState end;
    int failures;
    int excuses;
    boolean hasFailed;
    boolean owesFailure;
    long sequence;

    /** The endings that the job may have caused, in all and since it last got anywhere. */
    int causable;

    int causableInARow;
  }

  private final TestPartition partition = new TestPartition();
  private final List<Lease> over = new ArrayList<>();
  private Random random = new Random(0);
  private JobSpec.Builder test = spec();
  private Model model = new Model();

  static IntStream seeds() {
    return IntStream.range(0, 60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachRunEndsAsTheModelSays(int seed) {
    begin(seed);
    long original = 0;
    for (int run = 0; run < 4; run++) {
      JobId job = submit(original);
      original = original == 0 ? job.batch() : original;
      while (model.end == null) {
        // Few attempts give a verdict, so that histories grow long.
        attempt(job, any(random.nextInt(4) == 0 ? List.of(Event.values()) : HAND_BACKS), 4);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aJobThatKeepsCausingItsEndingsEndsAfterEighteenOfThem(int seed) {
    begin(seed);
    JobId job = submit(0);
    List<Event> habits = List.of(any(CAUSABLE), any(CAUSABLE));
    for (int i = 0; i < 18 + test.getRetries() && model.end == null; i++) {
      attempt(job, any(habits), 0);
      for (int others = seed % 4; others > 0 && model.end == null; others--) {
        attempt(job, any(List.of(Event.SETUP, Event.RECLAIM)), 0);
      }
    }

    assertThat(partition.job(job).getResult().getOutcome())
        .isEqualTo(Outcome.OUTCOME_KILLS_MACHINES);
  }

  private void begin(int seed) {
    random = new Random(seed * 7_919L);
    partition.fidgets = seed % 10 == 0;
    partition.secret = 7;
    test = spec().addSkipOn(SKIP).addRetryOn(EXCUSED).setRetryOnLimit(2).setRetries(seed % 3);
  }

  private JobId submit(long original) {
    model = new Model();
    var one = SweepDefinition.newBuilder().setIndexes("1").setRerunOf(original);
    return new JobId(partition.submit(TestPartition.sweep(test, one)), 1);
  }

  /** It first saves one time in {@code saveOdds}, or with 0 never. */
  private void attempt(JobId job, Event event, int saveOdds) {
    Lease lease = nextLease();
    assertThat(lease.getCheckpoint().getSequence()).isEqualTo(model.sequence);
    assertThat(lease.hasProvisional()).isEqualTo(model.owesFailure);
    // Only after a dozen may an ending count although the attempt got on.
    assertThat(lease.getLosses())
        .isLessThanOrEqualTo(model.causable < 12 ? model.causableInARow : model.causable);
    if (lease.hasProvisional()) {
      model.owesFailure = false;
      fail(lease, Outcome.OUTCOME_FAILED, lease.getProvisional().getExitCode());
    } else if (Strikes.areTooMany(lease)) {
      accept(partition.report(lease).setCompleted(verdict(Outcome.OUTCOME_KILLS_MACHINES, -1)));
      model.end = JOB_STATE_FAILED;
    } else {
      int seconds = run(lease, saveOdds > 0 && random.nextInt(saveOdds) == 0);
      end(job, lease, event, seconds);
    }
    over.add(lease);
    Job now = partition.job(job);
    assertThat(now.getState()).isEqualTo(model.end == null ? JobState.JOB_STATE_QUEUED : model.end);
    assertThat(now.getFlaky()).isEqualTo(model.end == JOB_STATE_SUCCEEDED && model.hasFailed);
    assertThat(now.hasFailureBeforeCancel())
        .isEqualTo(model.end == JOB_STATE_CANCELLED && model.hasFailed);
    sendStaleEnding();
    assertThat(partition.job(job)).isEqualTo(now);
  }

  private Lease nextLease() {
    partition.worker = "w" + random.nextInt(3);
    for (int waited = 0; waited <= 60; waited++) {
      List<Lease> leases = partition.lease(1);
      if (!leases.isEmpty()) {
        return leases.getFirst();
      }
      partition.advance(1_000);
    }
    throw new AssertionError("The job was not offered for a minute.");
  }

  private int run(Lease lease, boolean saves) {
    int seconds = random.nextBoolean() ? 1 : random.nextInt(1, 25);
    partition.advance(1_000 * seconds);
    assertThat(partition.renew(lease)).isTrue();
    if (saves) {
      ByteString data = ByteString.copyFromUtf8("step " + model.sequence);
      Commands.Builder save = Commands.newBuilder().addSavers(partition.secret);
      partition.apply(save.addSaves(partition.save(lease, ++model.sequence, data)), data);
      model.causableInARow = 0;
    }
    return seconds;
  }

  private void end(JobId job, Lease lease, Event event, int seconds) {
    Finish.Builder report = partition.report(lease);
    Verdict.Builder back = verdict(Outcome.OUTCOME_RELEASED, 0).setRanMs(1_000L * seconds);
    if (CAUSABLE.contains(event) || event == Event.FAIL_THEN_VANISH) {
      model.causable++;
      model.causableInARow++;
    }
    switch (event) {
      case PASS -> {
        accept(report.setCompleted(verdict(Outcome.OUTCOME_SUCCEEDED, 0)));
        model.end = JOB_STATE_SUCCEEDED;
      }
      case FAIL -> fail(lease, Outcome.OUTCOME_FAILED, 1);
      case CRASH -> fail(lease, Outcome.OUTCOME_TIMEOUT, SKIP);
      case SKIP -> {
        if (model.hasFailed) {
          fail(lease, Outcome.OUTCOME_FAILED, SKIP);
        } else {
          accept(report.setCompleted(verdict(Outcome.OUTCOME_FAILED, SKIP)));
          model.end = JOB_STATE_SUCCEEDED;
        }
      }
      case EXCUSE -> {
        if (model.excuses++ < test.getRetryOnLimit()) {
          accept(report.setCompleted(verdict(Outcome.OUTCOME_FAILED, EXCUSED)));
          model.causableInARow = 0;
        } else {
          fail(lease, Outcome.OUTCOME_FAILED, EXCUSED);
        }
      }
      case CANCEL -> {
        partition.act(job, Verb.VERB_CANCEL);
        model.end = JOB_STATE_CANCELLED;
      }
      case FAIL_THEN_VANISH -> {
        accept(report.setProvisional(verdict(Outcome.OUTCOME_FAILED, 2)));
        partition.letLeasesLapse();
        model.owesFailure = true;
      }
      case RECLAIM -> accept(report.setReleased(back));
      case SLICE -> accept(report.setSliced(back));
      case SETUP -> accept(report.setSetupFailed(back.setOutcome(Outcome.OUTCOME_SETUP_FAILED)));
      case NO_ROOM -> accept(report.setNoRoom(back.setCause(Cause.CAUSE_NO_ROOM)));
      case OUTLIVE -> {
        partition.letLeasesLapse();
        partition.send(report.setOutlived(true));
      }
      case VANISH -> partition.letLeasesLapse();
      case SHUT_DOWN -> accept(report.setShutDown(back));
      case TERM -> accept(report.setTermToAll(back.setCause(Cause.CAUSE_TERM_TO_ALL)));
      case STOP_WORKER ->
          accept(report.setStoppedWorker(back.setCause(Cause.CAUSE_STOPPED_WORKER)));
      case TROUBLE -> {
        int exitCode = random.nextInt(2);
        back.setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT).setCause(Cause.CAUSE_SHORTAGE);
        back.setExitCode(exitCode);
        accept(report.setTroubled(Troubled.newBuilder().setReport(back).setExited(true)));
        model.hasFailed |= exitCode != 0;
      }
    }
  }

  private void fail(Lease lease, Outcome outcome, int exitCode) {
    accept(partition.report(lease).setCompleted(verdict(outcome, exitCode)));
    model.hasFailed = true;
    model.causableInARow = 0;
    model.end = model.failures++ < test.getRetries() ? null : JOB_STATE_FAILED;
  }

  private void sendStaleEnding() {
    Verdict.Builder pass = verdict(Outcome.OUTCOME_SUCCEEDED, 0);
    Verdict.Builder back = verdict(Outcome.OUTCOME_RELEASED, 0);
    Finish.Builder report = partition.report(any(over));
    partition.send(
        switch (random.nextInt(4)) {
          case 0 -> report.setCompleted(pass);
          case 1 -> report.setProvisional(pass);
          case 2 -> report.setShutDown(back);
          default -> report.setReleased(back);
        });
  }

  private void accept(Finish.Builder report) {
    assertThat(partition.send(report)).isEqualTo(Ruling.RULING_ACCEPTED);
  }

  private static Verdict.Builder verdict(Outcome outcome, int exitCode) {
    return Verdict.newBuilder().setOutcome(outcome).setExitCode(exitCode);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
