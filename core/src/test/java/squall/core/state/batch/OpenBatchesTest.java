package squall.core.state.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.core.TestPartition;
import squall.core.model.JobId;
import squall.core.model.Shapes;
import squall.core.proto.Act;
import squall.core.proto.ActOnQueue;
import squall.core.proto.Commands;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.RollCall;
import squall.core.proto.Ruling;
import squall.core.proto.Verdict;

/** Single jobs that share batches. */
final class OpenBatchesTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void jobsOfSeveralBatchesStartInTheOrderInWhichTheyCame() {
    List<JobId> jobs =
        IntStream.range(0, 100)
            .mapToObj(i -> partition.submitSingle(spec().setTimeoutMs(1 + i % 5 / 3)))
            .toList();
    assertThat(jobs.stream().map(JobId::batch).distinct()).hasSize(2);

    List<Lease> first = partition.lease(10);
    assertThat(first).map(partition::id).isEqualTo(jobs.subList(0, 10));
    partition.release(first.get(3));
    assertThat(partition.id(partition.lease())).isEqualTo(jobs.get(3));
    assertThat(partition.lease(100)).map(partition::id).isEqualTo(jobs.subList(10, 100));
  }

  @Test
  void aJobWithoutItsSettingsIsSavedOnlyIfABatchHasThem() {
    Order.Builder brief = TestPartition.single(spec().setRetries(2));
    brief.getSubmitBuilder().getBatchesBuilder(0).clearHeader();
    assertThat(partition.order(brief).getRuling()).isEqualTo(Ruling.RULING_SETTINGS_UNKNOWN);
    assertThat(partition.jobs()).isEmpty();

    JobId first = partition.submitSingle(spec().setRetries(2));
    actOnQueue(Act.newBuilder().setVerb(VERB_CANCEL));
    long next = partition.submit(brief);

    assertThat(next).isGreaterThan(first.batch());
    assertThat(partition.lease().getSpec().getRetries()).isEqualTo(2);
  }

  @Test
  void aCopyThatWentBackGivesOutNoIdAgain() {
    elect(1);
    partition.submitSingle(spec());
    Runnable goBack = partition.copy();
    JobId lost = partition.submitSingle(spec());
    goBack.run();
    elect(2);

    assertThat(partition.submitSingle(spec()).batch()).isNotEqualTo(lost.batch());
  }

  @Test
  void aLateDependantGoesByHowADeletedJobEndedAndNeverPassesOneThatIsNotKnown() {
    List<JobId> jobs = IntStream.range(0, 3).mapToObj(_ -> partition.submitSingle(spec())).toList();
    partition.complete(partition.lease(), 0, "");
    partition.complete(partition.lease(), 1, "");
    partition.act(jobs.get(0), VERB_DELETE);
    partition.act(jobs.get(1), VERB_DELETE);
    JobId unknown = new JobId(jobs.get(0).batch(), 3);
    List<JobId> asked = List.of(jobs.get(0), jobs.get(1), unknown);
    assertThat(asked).map(this::cancelsDependant).containsExactly(false, true, true);

    partition.act(jobs.get(2), VERB_CANCEL);
    partition.act(jobs.get(2), VERB_DELETE);

    assertThat(asked).map(this::cancelsDependant).containsExactly(false, true, true);
  }

  @Test
  void deletedJobsLeaveNothingOfTheirOwnInTheStore() {
    Commands.Builder submit = Commands.newBuilder();
    IntStream.range(0, 2_500).forEach(_ -> submit.addOrders(TestPartition.single(spec())));
    partition.apply(submit);
    partition.lease(20).forEach(lease -> partition.complete(lease, 0, "output"));
    Lease running = partition.lease();
    actOnQueue(Act.newBuilder().setVerb(VERB_DELETE));
    assertThat(keysIn("CE")).isEqualTo(2_480);

    partition.complete(running, 0, "output");
    cancelAndDeleteAll();

    assertThat(partition.jobs()).isEmpty();
    assertThat(keysIn("CEHPQs")).isOne();
  }

  @Test
  void aKeyIsFreeFromTheDeleteOnAndTicksClearOnlyThoseThatStillAre() {
    OrderReply first = partition.order(keyed("reused", 1));
    partition.order(keyed("left", 1));
    partition.stepWallClock(2 * OrderKeys.LATE_COPY_MS);
    cancelAndDeleteAll();
    assertThat(partition.order(keyed("reused", 1))).isEqualTo(first);
    OrderReply second = partition.order(keyed("reused", 2));
    assertThat(second).isNotEqualTo(first);
    cancelAndDeleteAll();

    partition.advance(2_000);

    assertThat(keysIn("Kd")).isOne();
    assertThat(partition.order(keyed("reused", 2))).isEqualTo(second);
    assertThat(partition.jobs()).isEmpty();
  }

  private static Order.Builder keyed(String key, long call) {
    return TestPartition.single(spec()).setKey(ByteString.copyFromUtf8(key)).setCall(call);
  }

  private void cancelAndDeleteAll() {
    actOnQueue(Act.newBuilder().setVerb(VERB_CANCEL));
    actOnQueue(Act.newBuilder().setVerb(VERB_DELETE));
  }

  @Test
  void jobsWithSetupsOfTheirOwnShareALaneUntilOneFails() {
    Commands.Builder submit = Commands.newBuilder();
    for (int seed = 0; seed < 100; seed++) {
      Order.Builder order = TestPartition.single(spec().setSetupScript("fetch"));
      JobSpec own = JobSpec.newBuilder().addCommand("run").putEnv("SEED", "" + seed).build();
      order.getSubmitBuilder().getBatchesBuilder(0).setJob(own.toByteString());
      submit.addOrders(order);
    }
    partition.apply(submit);
    assertThat(setupsOfLanes()).hasSize(17).containsOnlyOnce(Limits.ANY_SETUP);

    List<Lease> leases = partition.lease(50);
    assertThat(leases).allMatch(it -> it.getSetupKey().equals(Shapes.setupKey(it.getSpec())));
    leases.subList(0, 30).forEach(partition::release);
    Verdict.Builder failed = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SETUP_FAILED);
    partition.apply(Commands.newBuilder().addFinishes(partition.finish(leases.getLast(), failed)));

    assertThat(setupsOfLanes()).hasSize(17).contains(leases.getLast().getSetupKey());
    assertThat(partition.lease(100)).hasSize(81);
  }

  private List<String> setupsOfLanes() {
    return partition.hints().getLanesList().stream()
        .map(lane -> lane.getKey().getShape().getSetupKey())
        .toList();
  }

  private boolean cancelsDependant(JobId job) {
    JobId dependant = partition.submitOne(spec().setAfter(job.toString()));
    while (partition.deliverParcel(partition) != null) {
      partition.advance(200);
    }
    return partition.job(dependant).getState() == JOB_STATE_CANCELLED;
  }

  private void actOnQueue(Act.Builder act) {
    ActOnQueue.Builder slice = ActOnQueue.newBuilder().setQueue("default").setAct(act);
    do {
      slice.setFromBatch(partition.order(Order.newBuilder().setActOnQueue(slice)).getNextBatch());
    } while (slice.getFromBatch() != 0);
  }

  private void elect(long continuity) {
    RollCall.Builder call = RollCall.newBuilder().putVoters("a", continuity).setSeed(continuity);
    partition.apply(Commands.newBuilder().setRollCall(call));
  }

  private long keysIn(String tables) {
    partition.steady.restart(0);
    return partition.steady.store.keys.keySet().stream()
        .filter(k -> tables.indexOf(k[0]) >= 0)
        .count();
  }
}
