package squall.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Row;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.MemoryStore;
import squall.core.TestPartition;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.BatchProgress;
import squall.core.proto.Commands;
import squall.core.proto.Delivered;
import squall.core.proto.Image;
import squall.core.proto.Notice;
import squall.core.proto.Order;
import squall.core.proto.OutboxQuery;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.core.proto.StagePages;
import squall.core.proto.SweepDefinition;

/** What partitions settle between them: dependencies, failure limits and a sweep's rows. */
class NoticesTest {
  private static final int PARTITIONS = 3;
  private static final Act DELETE = Act.newBuilder().setVerb(Verb.VERB_DELETE).build();
  private static final ByteString ROWS = ByteString.copyFromUtf8("sixteen bytes id");

  private final List<TestPartition> shards =
      IntStream.range(0, PARTITIONS)
          .mapToObj(number -> new TestPartition(number, PARTITIONS))
          .toList();
  private final TestPartition first = shards.get(0);
  private final TestPartition second = shards.get(1);
  private final TestPartition third = shards.get(2);

  @Test
  void aQuestionThatComesAfterTheDeleteIsToldHowEachJobEnded() {
    long builds = first.submit(TestPartition.jobs(spec(), 2));
    JobId good = second.submitOne(after(new JobId(builds, 0)));
    JobId bad = second.submitOne(after(new JobId(builds, 1)));
    JobId any = second.submitOne(after(new JobId(builds, 1)).setAfterAny(true));
    first.lease(2).forEach(lease -> first.complete(lease, first.id(lease).index(), ""));
    first.act(builds, DELETE.toBuilder());

    deliverAll();

    assertThat(second.lease(9)).map(second::id).containsExactlyInAnyOrder(good, any);
    assertThat(second.job(bad).getCancelReason()).endsWith("which did not succeed");
  }

  @Test
  void aSpreadSweepFreesOrCancelsItsDependantsWhenTheLastPartEnds() {
    String sweep = BatchIds.sweepText(spread(first, spec(), 0));
    deliverAll();
    JobId ship = second.submitOne(spec().setAfter(sweep));
    JobId tidy = second.submitOne(spec().setAfter(sweep).setAfterAny(true));
    List<Lease> last = third.lease(3);
    runAll(first);
    runAll(second);
    deliverAll();
    assertThat(second.job(ship).getState()).isEqualTo(JobState.JOB_STATE_QUEUED);

    third.complete(last.get(0), 1, "");
    third.complete(last.get(1), 0, "");
    deliverAll();
    assertThat(second.job(ship).getState()).isEqualTo(JobState.JOB_STATE_QUEUED);
    assertThat(second.lease(9)).isEmpty();

    third.complete(last.get(2), 0, "");
    deliverAll();
    assertThat(second.job(ship).getState()).isEqualTo(JOB_STATE_CANCELLED);
    assertThat(second.lease(9)).map(second::id).containsExactly(tidy);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ":1"})
  void anAnswerFromBeforeAWaiverCancelsNobodyWhoCameAfterIt(String job) {
    long sweep = spread(first, spec(), 0);
    deliverAll();
    first.lease(3).forEach(lease -> first.complete(lease, 1, ""));
    runAll(second);
    runAll(third);
    JobSpec.Builder after = spec().setAfter(BatchIds.sweepText(sweep) + job);
    JobId early = second.submitOne(after);
    deliverAll(second, first);

    first.act(sweep, Act.newBuilder().setVerb(Verb.VERB_WAIVE));
    JobId late = second.submitOne(after);
    deliverAll();

    assertThat(second.job(early).getState()).isEqualTo(JOB_STATE_CANCELLED);
    assertThat(second.lease(9)).map(second::id).containsExactly(late);
  }

  @Test
  void aRerunInAnImageOfFormat3CountsInEveryPartition() {
    long sweep = spread(first, spec(), 0);
    deliverAll();
    shards.forEach(NoticesTest::runAll);
    SweepDefinition.Builder rerun = SweepDefinition.newBuilder().setIndexes("65").setSpread(true);
    first.submit(TestPartition.sweep(spec(), rerun.setRerunOf(sweep)));
    deliverAll();
    second.complete(second.lease(), 1, "");
    second.restless.restart(0);
    MemoryStore store = second.restless.store;
    byte[] stored = Objects.requireNonNull(store.get(TableKeys.progress(sweep)));
    BatchProgress.Builder part = Codecs.parse(BatchProgress.parser(), stored).toBuilder();
    store.put(TableKeys.progress(sweep), part.clearReruns().build().toByteArray());
    Image image = Codecs.parse(Image.parser(), Objects.requireNonNull(store.get(TableKeys.IMAGE)));
    store.put(TableKeys.IMAGE, image.toBuilder().setFormat(3).build().toByteArray());
    second.restless.reopen();

    JobId ship = third.submitOne(spec().setAfter(BatchIds.sweepText(sweep)));
    deliverAll();

    assertThat(third.job(ship).getState()).isEqualTo(JOB_STATE_CANCELLED);
  }

  @Test
  void aCancelOfAWholeQueueReachesTheDependantsOfItsJobs() {
    JobId test = second.submitOne(after(first.submitOne(spec().setQueue("builds"))));
    deliverAll();
    first.restless.restart(0);

    first.actAtOnce("builds", Act.newBuilder().setVerb(Verb.VERB_CANCEL), 0);
    first.advance(1);
    deliverAll();

    assertThat(second.job(test).getState()).isEqualTo(JOB_STATE_CANCELLED);
  }

  @Test
  void dependantsAndFailureLimitsOfFormat2StillTakeEffect() {
    shards.forEach(partition -> partition.format = 2);
    long limited = spread(first, spec().setQueue("limited"), 3);
    deliverAsFormat2(first, second, third);
    second.complete(second.lease(), 1, "");
    third.complete(third.lease(), 1, "");
    JobId build = third.submitOne(spec().setPriority(2));
    JobId gone = third.submitOne(spec().setPriority(3));
    JobId test = second.submitOne(after(build));
    JobId orphan = second.submitOne(after(gone));
    third.complete(third.lease(), 0, "");
    third.act(gone.batch(), DELETE.toBuilder());
    third.complete(third.lease(), 0, "");
    assertThat(shards).allMatch(partition -> partition.hints().getTotals().getOutbox() == 0);

    shards.forEach(partition -> partition.format = EntryLayout.FORMAT);
    third.act(build.batch(), DELETE.toBuilder());
    shards.forEach(partition -> partition.advance(1));
    deliverAll();
    assertThat(second.job(orphan).getCancelReason()).endsWith("which was deleted");
    assertThat(first.counts(limited).getCancelled()).isZero();
    first.complete(first.lease(), 1, "");
    deliverAll();

    assertThat(shards).allMatch(partition -> partition.counts(limited).getCancelled() == 2);
    assertThat(second.lease(9)).map(second::id).containsExactly(test);
    assertThat(shards).allMatch(partition -> partition.hints().getTotals().getWatches() == 0);
  }

  @Test
  void aCancelAtASweepsFirstFailureInFormat2StandsThoughThatIsLaterWaived() {
    shards.forEach(partition -> partition.format = 2);
    long sweep =
        first.submit(TestPartition.sweep(spec(), SweepDefinition.newBuilder().setIndexes("1-2")));
    List<Lease> tests = first.lease(2);
    JobSpec.Builder after = spec().setAfter(BatchIds.sweepText(sweep));
    JobId polled = second.submitOne(after);
    JobId unpolled = second.submitOne(after);
    first.complete(tests.getFirst(), 1, "");
    second.act(
        polled.batch(),
        Act.newBuilder().setVerb(Verb.VERB_CANCEL).setUnblock(true).setUnwatch(true));

    shards.forEach(partition -> partition.format = EntryLayout.FORMAT);
    shards.forEach(partition -> partition.advance(1));
    deliverAll();
    first.act(sweep, Act.newBuilder().setVerb(Verb.VERB_WAIVE));
    first.complete(tests.getLast(), 0, "");
    deliverAll();

    assertThat(second.job(polled).getState()).isEqualTo(JOB_STATE_CANCELLED);
    assertThat(second.lease(9)).map(second::id).containsExactly(unpolled);
  }

  @Test
  void noticesThatWaitInAnImageOfFormat3AreDelivered() {
    shards.forEach(partition -> partition.format = 2);
    long sweep = spread(first, spec(), 0);
    deliverAsFormat2(first, second, third);
    long cancel = first.act(sweep, Act.newBuilder().setVerb(Verb.VERB_CANCEL)).getNotice();
    first.restless.restart(0);
    MemoryStore store = first.restless.store;
    Image.Builder image =
        Codecs.parse(Image.parser(), Objects.requireNonNull(store.get(TableKeys.IMAGE)))
            .toBuilder();
    image.getOutboxBuilder().clearWaiting().setDelivered(cancel - 1);
    image.getTotalsBuilder().clearAddressees();
    store.put(TableKeys.IMAGE, image.setFormat(3).build().toByteArray());
    first.restless.reopen();

    shards.forEach(partition -> partition.format = EntryLayout.FORMAT);
    assertThat(first.hints().getTotals().getAddresseesList()).containsExactly(1, 2);
    deliverAll();

    Query.Builder changed = Query.newBuilder();
    changed.getOutboxBuilder().setSequence(cancel);
    assertThat(first.query(changed).getOutbox().getChanged()).isEqualTo(6);
  }

  @Test
  void aSweepIsRefusedIfItsRowsLostAUserSinceTheyWereChecked() {
    stage(first, 0);
    long earlier = first.submit(ofRows(first));
    Order.Builder repeat = ofRows(first);
    first.act(earlier, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    first.act(earlier, DELETE.toBuilder());
    assertThat(first.order(repeat).getRuling()).isEqualTo(Ruling.RULING_ROWS_CHANGED);

    stage(first, 0);
    assertThat(first.order(repeat).getRuling()).isEqualTo(Ruling.RULING_ROWS_CHANGED);
    assertThat(first.order(ofRows(first)).getRuling()).isEqualTo(Ruling.RULING_ACCEPTED);
  }

  @Test
  void aPartWhoseRowsAreGoneIsCancelledRatherThanRunWithoutThem() {
    stage(first, 0);
    stage(second, 1);
    long sweep = first.submit(ofRows(first));
    deliverAll();

    assertThat(second.lease(64)).hasSize(64);
    assertThat(third.lease(64)).isEmpty();
    assertThat(third.counts(sweep).getCancelled()).isEqualTo(64);
  }

  @Test
  void unclaimedRowsAreGoodForADay() {
    stage(first, 0);
    Query.Builder staged = Query.newBuilder().setStaged(ROWS);

    first.apply(Commands.newBuilder().setTickMs(24 * 3_600_000));
    assertThat(first.query(staged).getStaged().getPages()).isEqualTo(1);
    first.advance(1);
    assertThat(first.order(ofRows(first)).getRuling()).isEqualTo(Ruling.RULING_ROWS_CHANGED);
  }

  private static void stage(TestPartition partition, int page) {
    Row row = Row.newBuilder().addValues("boot").build();
    StagePages.Builder pages = StagePages.newBuilder().setRowsId(ROWS).addNumbers(page);
    pages.addAllPages(TestPartition.pages(IntStream.range(0, 64).mapToObj(_ -> row).toList()));
    partition.order(Order.newBuilder().setStage(pages));
  }

  private static Order.Builder ofRows(TestPartition home) {
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setIndexes("1-192");
    Order.Builder order =
        TestPartition.sweep(spec(), sweep.setSpread(true).setRowsId(ROWS).addColumns("path"));
    long version = home.query(Query.newBuilder().setStaged(ROWS)).getStaged().getVersion();
    order.getSubmitBuilder().setRowsVersion(version);
    return order;
  }

  static IntStream seeds() {
    return IntStream.range(0, 8);
  }

  /** What was submitted, and by whose ID it can be waited for. */
  private record Work(long batch, String id, List<JobId> jobs, JobSpec spec) {}

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverIsDeletedOrDelayedADependantRunsExactlyIfWhatItWaitsForSucceeded(int seed) {
    Random random = new Random(seed);
    Map<String, Work> byId = new HashMap<>();
    List<Work> all = new ArrayList<>();
    Map<JobId, JobState> ends = new HashMap<>();
    List<Runnable> oldDeliveries = new ArrayList<>();
    for (int step = 0; step < 250 || ends.size() < jobsIn(all); step++) {
      assertThat(step).as("steps until every job has ended").isLessThan(3_000);
      TestPartition partition = shards.get(random.nextInt(PARTITIONS));
      Work some =
          all.isEmpty() ? null : all.get(all.size() - 1 - random.nextInt(Math.min(6, all.size())));
      int choice = random.nextInt(8);
      if (choice == 0 && step < 250) {
        JobSpec.Builder spec = spec().setAfterAny(some != null && random.nextInt(3) == 0);
        boolean seen = some != null && some.jobs.stream().allMatch(this::exists);
        all.add(submit(partition, spec.setAfter(seen && some != null ? some.id : ""), random));
        byId.put(all.getLast().id, all.getLast());
      } else if (choice == 1 && some != null && ends.keySet().containsAll(some.jobs)) {
        shards.get(BatchIds.home(some.batch)).act(some.batch, DELETE.toBuilder());
      } else if (choice == 2) {
        for (Lease lease : partition.lease(3)) {
          Work before = byId.get(lease.getSpec().getAfter());
          assertThat(before == null || isMet(lease.getSpec(), before, ends)).isTrue();
          partition.complete(lease, random.nextInt(8) / 7, "");
        }
      } else if (choice == 3 && !oldDeliveries.isEmpty()) {
        oldDeliveries.get(random.nextInt(oldDeliveries.size())).run();
      } else {
        Runnable again = partition.deliverParcel(shards.get(random.nextInt(PARTITIONS)));
        oldDeliveries.addAll(again == null ? List.of() : List.of(again));
      }
      shards.forEach(each -> noteEnds(each, ends));
    }

    for (Work work : all) {
      Work before = byId.get(work.spec.getAfter());
      boolean mayRun = before == null || isMet(work.spec, before, ends);
      assertThat(work.jobs).allMatch(job -> (ends.get(job) != JOB_STATE_CANCELLED) == mayRun);
    }
    deliverAll();
    for (TestPartition partition : shards) {
      assertThat(partition.steady.store.keys.keySet()).noneMatch(k -> "DOru".indexOf(k[0]) >= 0);
    }
  }

  private Work submit(TestPartition home, JobSpec.Builder spec, Random random) {
    if (random.nextBoolean()) {
      JobId job = home.submitOne(spec);
      return new Work(job.batch(), job.toString(), List.of(job), spec.build());
    }
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setIndexes("1,65");
    long id = home.submit(TestPartition.sweep(spec, sweep.setSpread(random.nextBoolean())));
    // A server names a sweep to its caller only once all partitions have it.
    shards.forEach(to -> deliverAll(home, to));
    List<JobId> jobs = List.of(new JobId(id, 1), new JobId(id, 65));
    return new Work(id, BatchIds.sweepText(id), jobs, spec.build());
  }

  private static boolean isMet(JobSpec dependant, Work before, Map<JobId, JobState> ends) {
    return before.jobs.stream()
        .map(ends::get)
        .allMatch(end -> dependant.getAfterAny() ? end != null : end == JOB_STATE_SUCCEEDED);
  }

  private static void noteEnds(TestPartition partition, Map<JobId, JobState> ends) {
    for (Job job : partition.jobs()) {
      if (JobCounts.hasEnded(job)) {
        ends.put(Objects.requireNonNull(JobId.parse(job.getId(), PARTITIONS)), job.getState());
      }
    }
  }

  private static int jobsIn(List<Work> all) {
    return all.stream().mapToInt(work -> work.jobs.size()).sum();
  }

  private boolean exists(JobId job) {
    return shards.get(job.partition(PARTITIONS)).job(job).hasSpec();
  }

  private static JobSpec.Builder after(JobId job) {
    return spec().setAfter(job.toString());
  }

  /** It has three jobs in each partition. */
  private static long spread(TestPartition home, JobSpec.Builder spec, int maxFailures) {
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setIndexes("1-3,65-67,129-131");
    sweep.setSpread(true).setOptions(SweepOptions.newBuilder().setMaxFailures(maxFailures));
    return home.submit(TestPartition.sweep(spec, sweep));
  }

  private static void runAll(TestPartition partition) {
    partition.lease(100).forEach(lease -> partition.complete(lease, 0, ""));
  }

  private void deliverAll() {
    while (shards.stream().anyMatch(partition -> partition.hints().getTotals().getOutbox() > 0)) {
      shards.forEach(from -> shards.forEach(to -> deliverAll(from, to)));
    }
  }

  private static void deliverAll(TestPartition from, TestPartition to) {
    if (from.deliverParcel(to) != null) {
      deliverAll(from, to);
    }
  }

  private static void deliverAsFormat2(TestPartition from, TestPartition... others) {
    Query.Builder next = Query.newBuilder().setOutbox(OutboxQuery.newBuilder().setTo(1));
    Notice notice = from.query(next).getOutbox().getParcel().getNotices(0);
    List.of(others).forEach(to -> to.order(Order.newBuilder().setDeliver(notice)));
    from.order(
        Order.newBuilder().setDelivered(Delivered.newBuilder().setSequence(notice.getSequence())));
  }
}
