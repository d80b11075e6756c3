package squall.core.state.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Axis;
import squall.api.Lease;
import squall.api.Row;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.TestPartition;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.ActOnQueue;
import squall.core.proto.Filter;
import squall.core.proto.Order;
import squall.core.proto.Ruling;
import squall.core.proto.StagePages;
import squall.core.proto.SweepDefinition;
import squall.core.state.TableKeys;

class BatchesTest {
  private static final ByteString ROWS = ByteString.copyFromUtf8("sixteen bytes id");

  private final TestPartition partition = new TestPartition();

  private static Order.Builder keyed(Order.Builder order, String digest) {
    return order.setKey(ByteString.copyFromUtf8("key")).setDigest(ByteString.copyFromUtf8(digest));
  }

  private static SweepDefinition.Builder indexes(String indexes) {
    return SweepDefinition.newBuilder().setIndexes(indexes);
  }

  private static Act.Builder act(Verb verb, String indexes) {
    return Act.newBuilder().setVerb(verb).setFilter(Filter.newBuilder().setIndexes(indexes));
  }

  private List<Integer> leaseIndexes(int count) {
    return partition.lease(count).stream().map(Lease::getIndex).toList();
  }

  private long submitRows(int count) {
    List<Row> rows =
        IntStream.rangeClosed(1, count)
            .mapToObj(i -> Row.newBuilder().addValues("test " + i).addValues("fw" + i % 3).build())
            .toList();
    List<ByteString> pages = TestPartition.pages(rows);
    StagePages.Builder stage = StagePages.newBuilder().setRowsId(ROWS).addAllPages(pages);
    IntStream.range(0, pages.size()).forEach(stage::addNumbers);
    partition.order(Order.newBuilder().setStage(stage));
    return partition.submit(
        TestPartition.sweep(
            spec().addCommand("{test}/{FW}/{index}/{other}"),
            indexes("1-" + count).setRowsId(ROWS).addColumns("test").addColumns("fw")));
  }

  @Test
  void anActionOnAQueueFindsItsSavedBatchesHoweverFarApartTheyLie() {
    List<Long> batches =
        IntStream.range(0, 30)
            .mapToObj(i -> partition.submit(TestPartition.jobs(spec().setQueue("q" + i % 3), 2)))
            .toList();
    partition.restless.restart(0);
    ActOnQueue.Builder cancel =
        ActOnQueue.newBuilder().setQueue("q1").setAct(act(Verb.VERB_CANCEL, ""));

    assertThat(partition.order(Order.newBuilder().setActOnQueue(cancel)).getChanged())
        .isEqualTo(20);
    for (int i = 0; i < batches.size(); i++) {
      assertThat(partition.counts(batches.get(i)).getCancelled()).isEqualTo(i % 3 == 1 ? 2 : 0);
    }
  }

  @Test
  void aRepeatedKeyMakesNoSecondJobAndAnotherDigestIsRefused() {
    long batch = partition.submit(keyed(TestPartition.jobs(spec(), 3), "same"));

    assertThat(partition.submit(keyed(TestPartition.jobs(spec(), 3), "same"))).isEqualTo(batch);
    assertThat(partition.order(keyed(TestPartition.jobs(spec(), 4), "other")).getRuling())
        .isEqualTo(Ruling.RULING_KEY_CONFLICT);
    assertThat(partition.lease(10)).hasSize(3);
  }

  @Test
  void jobsLeaveInTheOrderInWhichTheyCameEachWithItsOwnCommand() {
    List<Long> batches =
        IntStream.range(0, 12)
            .mapToObj(_ -> partition.submit(TestPartition.jobs(spec(), 70)))
            .toList();

    List<Lease> leases = partition.lease(12 * 70);
    for (int i = 0; i < 12 * 70; i++) {
      assertThat(partition.id(leases.get(i))).isEqualTo(new JobId(batches.get(i / 70), i % 70));
      assertThat(leases.get(i).getCommandList()).containsExactly("run", "" + i % 70);
    }
  }

  @Test
  void threeMillionJobsAreStoredAndCancelledAsARange() {
    long sweep =
        partition.submit(TestPartition.sweep(spec().addCommand("x"), indexes("1-3000000")));

    assertThat(partition.act(sweep, act(Verb.VERB_CANCEL, "3-3000000")).getChanged())
        .isEqualTo(2_999_998);
    partition.restless.restart(0);
    assertThat(partition.restless.store.bytes()).isLessThan(10_000);
    assertThat(leaseIndexes(5)).containsExactly(1, 2);
  }

  @Test
  void heldJobsStayPutAndUrgentOnesGoFirst() {
    long sweep = partition.submit(TestPartition.sweep(spec().addCommand("x"), indexes("1-9")));
    partition.act(sweep, act(Verb.VERB_HOLD, "1-3,9"));
    partition.act(sweep, act(Verb.VERB_PRIORITIZE, "8-9").setPriority(5));

    assertThat(partition.counts(sweep).getHeld()).isEqualTo(4);
    assertThat(leaseIndexes(9)).containsExactly(8, 4, 5, 6, 7);
    partition.act(sweep, act(Verb.VERB_RELEASE, ""));
    assertThat(leaseIndexes(9)).containsExactly(9, 1, 2, 3);
  }

  @Test
  void aRunningJobThatIsHeldStaysPutWhenItComesBack() {
    JobId job = partition.submitOne(spec());
    Lease lease = partition.lease();
    partition.act(job.batch(), act(Verb.VERB_HOLD, ""));
    partition.release(lease);

    assertThat(partition.lease(1)).isEmpty();
    assertThat(partition.job(job).getHeld()).isTrue();
  }

  @Test
  void rowsFillInTheCommandAndCanBeSelectedByColumn() {
    long sweep = submitRows(130);
    Filter.Builder others = Filter.newBuilder().putWhere("FW", "fw1");

    assertThat(partition.act(sweep, act(Verb.VERB_CANCEL, "").setFilter(others)).getChanged())
        .isEqualTo(44);
    List<Lease> leases = partition.lease(130);
    assertThat(leases).hasSize(86);
    assertThat(leases.getLast().getCommandList()).containsExactly("test 129/fw0/129/{other}");
  }

  @Test
  void aProductVariesItsLastAxisFastest() {
    SweepDefinition.Builder product =
        indexes("1-4")
            .addProduct(Axis.newBuilder().setName("a").addValues("x").addValues("y"))
            .addProduct(Axis.newBuilder().setName("b").addValues("1").addValues("2"));
    partition.submit(TestPartition.sweep(spec().addCommand("{a}{b}"), product));

    assertThat(partition.lease(4))
        .extracting(l -> l.getCommand(0))
        .containsExactly("x1", "x2", "y1", "y2");
  }

  @Test
  void aSweepNeverRunsMoreThanItsCap() {
    var capped = indexes("1-9").setOptions(SweepOptions.newBuilder().setMaxRunning(2));
    partition.submit(TestPartition.sweep(spec().addCommand("x"), capped));
    List<Lease> first = partition.lease(9);

    assertThat(first).hasSize(2);
    assertThat(partition.hints().getLanes(0).getStartable()).isZero();
    partition.complete(first.getFirst(), 0, "");
    assertThat(leaseIndexes(9)).containsExactly(3);
  }

  @Test
  void aSweepIsCancelledAtItsLimitOfFailures() {
    var limited = indexes("1-9").setOptions(SweepOptions.newBuilder().setMaxFailures(2));
    long sweep = partition.submit(TestPartition.sweep(spec().addCommand("x"), limited));
    partition.complete(partition.lease(), 1, "");
    assertThat(partition.counts(sweep).getCancelled()).isZero();
    partition.complete(partition.lease(), 1, "");

    assertThat(partition.counts(sweep).getCancelled()).isEqualTo(7);
  }

  @Test
  void aBatchWaitsUntilItIsUnblocked() {
    JobId job = partition.submitOne(spec().setAfter("j35s-0"));
    assertThat(partition.lease(1)).isEmpty();

    partition.act(job.batch(), Act.newBuilder().setUnblock(true));
    assertThat(partition.lease(1)).hasSize(1);
  }

  @Test
  void deletingFinishedWorkLeavesOnlyTheJournalAndHowItEnded() {
    long sweep = submitRows(200);
    assertThat(partition.act(sweep, act(Verb.VERB_DELETE, "")).getRuling())
        .isEqualTo(Ruling.RULING_UNFINISHED);
    for (Lease lease : partition.lease(200)) {
      partition.checkpoint(lease, 1, "state");
      partition.complete(lease, 0, "output");
    }

    assertThat(partition.act(sweep, act(Verb.VERB_DELETE, "")).getChanged()).isEqualTo(200);
    partition.restless.restart(0);
    assertThat(partition.restless.store.keys.remove(TableKeys.deleted(sweep))).isEmpty();
    assertThat(partition.restless.store.keys.keySet())
        .allMatch(key -> key[0] == 'I' || key[0] == 'J');
    assertThat(partition.submitOne(spec()).batch()).isGreaterThan(sweep);
  }

  @Test
  void aLargeDeletionAsksForTheSaveThatFreesItsDisk() {
    long sweep = submitRows(2_000);
    partition.act(sweep, act(Verb.VERB_CANCEL, ""));
    assertThat(partition.steady.wantsSave()).isFalse();

    partition.act(sweep, act(Verb.VERB_DELETE, ""));

    assertThat(partition.steady.wantsSave()).isTrue();
  }

  @Test
  void sweepOfAnEarlierReleaseKeepsTheBracesInItsVariables() {
    partition.submit(
        TestPartition.sweep(
            spec().putEnv("A", "{index}"), SweepDefinition.newBuilder().setIndexes("1")));

    assertThat(partition.lease().getSpec().getEnvOrThrow("A")).isEqualTo("{index}");
  }
}
