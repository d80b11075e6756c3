package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Row;
import squall.api.SetQueueRequest;
import squall.api.SweepOptions;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.BatchHeader;
import squall.core.proto.Commands;
import squall.core.proto.FollowQuery;
import squall.core.proto.LendPermits;
import squall.core.proto.Order;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.QueueHint;
import squall.core.proto.RollCall;
import squall.core.proto.Ruling;
import squall.core.proto.Scope;
import squall.core.proto.SetPolicy;
import squall.core.proto.StagePages;
import squall.core.proto.SweepDefinition;

/** One partition of three goes back to an old copy of its log, and the others do not. */
class LostNoticesTest {
  private static final long HOUR_MS = 3_600_000;
  private static final Act.Builder DELETE = Act.newBuilder().setVerb(Verb.VERB_DELETE);

  private final Random random = new Random(1);
  private final List<TestPartition> shards =
      IntStream.range(0, 3).mapToObj(number -> new TestPartition(number, 3)).toList();
  private final TestPartition first = shards.get(0);
  private final TestPartition second = shards.get(1);

  LostNoticesTest() {
    shards.forEach(this::reboot);
  }

  @Test
  void aPartThatWasOnItsWaySkipsEpochsThoughItsHomesClockIsAhead() {
    first.stepWallClock(HOUR_MS);
    spread(first);
    reboot(second);

    settle();

    assertThat(second.lease().getEpoch()).isGreaterThan(1_000);
  }

  @Test
  void aDependantWaitsForARerunOnItsWayHoweverLateItComes() {
    shards.forEach(partition -> partition.fidgets = false);
    long sweep = passed(SweepOptions.newBuilder());
    var again = SweepDefinition.newBuilder().setIndexes("129").setSpread(true).setRerunOf(sweep);
    first.submit(TestPartition.sweep(spec(), again));
    JobId dependant = dependant("sweep", sweep);
    TestPartition third = shards.get(2);

    // A round of questions can take two of these, and 1,000 uneven ones would end the wait.
    for (int step = 0; step < 2_100; step++) {
      shards.forEach(second::deliverParcel);
      List.of(first, third).forEach(from -> from.deliverParcel(second));
    }
    settle();
    runAll();
    runAll();

    assertThat(second.job(dependant).getState()).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  @Test
  void aLaterSweepCountsEpochsFromOneThoughItsHomesClockIsBehind() {
    second.stepWallClock(HOUR_MS);
    reboot(second);
    settle();

    spread(first);
    settle();

    assertThat(second.lease().getEpoch()).isEqualTo(1);
  }

  @Test
  void noticesAreHeededThoughALostHistorySentHigherNumbers() {
    Runnable back = first.copy();
    first.stepWallClock(HOUR_MS);
    reboot(first);
    spread(first);
    settle();
    first.stepWallClock(-HOUR_MS);
    goBack(first, back);

    long sweep = spread(first);
    settle();

    assertThat(second.counts(sweep).getQueued()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void permitsThatWereOnTheMoveAddUpToTheCapAgain(int loser) {
    cap(2);
    Runnable back = shards.get(loser).copy();
    first.order(
        Order.newBuilder()
            .setLend(LendPermits.newBuilder().setQueue("default").setTo(1).setCount(2)));
    settle();

    goBack(shards.get(loser), back);

    assertThat(queues().stream().mapToInt(QueueHint::getSparePermits).sum()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noJobStartsOnDoubledPermitsBeforeTheRepair(boolean onTrust) {
    cap(2);
    Runnable back = first.copy();
    var loan = LendPermits.newBuilder().setQueue("default").setTo(1).setCount(2);
    first.order(Order.newBuilder().setLend(loan));
    settle();
    back.run();
    RollCall.Builder call = RollCall.newBuilder().putAllVoters(Map.of("a", 1L)).setSeed(1);
    call.setTerm(9).setOnTrust(onTrust).setLossTerm(onTrust ? 0 : 8);
    first.apply(Commands.newBuilder().setRollCall(call));

    shards.forEach(partition -> partition.submit(TestPartition.jobs(spec(), 4)));

    assertThat(first.lease(9)).isEmpty();
    List<Lease> running = second.lease(9);
    assertThat(running).hasSize(2);
    settle();
    assertThat(first.lease(9)).isEmpty();
    running.forEach(lease -> second.complete(lease, 0, ""));
    settle();
    assertThat(first.lease(9)).hasSize(2);
  }

  @Test
  void aCapAndABrakeThatPartitionZeroHasLostComeBackFromTheOthers() {
    Runnable back = first.copy();
    first.order(Order.newBuilder().setSetBraked(true));
    cap(2);

    goBack(first, back);

    first.submit(TestPartition.jobs(spec(), 3));
    assertThat(first.lease(9)).isEmpty();
    first.order(Order.newBuilder().setSetBraked(false));
    settle();
    assertThat(first.lease(9)).hasSize(2);
  }

  /** Any one or two partitions go back to any moment, and the rest have had all of it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void whatAnyPartitionStillHoldsOfActsAndSettingsBindsThemAll(int seed) {
    Random dice = new Random(seed * 7_919L);
    shards.forEach(partition -> partition.fidgets = seed % 4 == 0);
    TestPartition home = shards.get(dice.nextInt(3));
    long sweep = spread(home);
    settle();
    List<List<Runnable>> copies = new ArrayList<>();
    for (int step = 0; step < 8; step++) {
      copies.add(shards.stream().map(TestPartition::copy).toList());
      Act.Builder act = Act.newBuilder().setPriority(dice.nextInt(3));
      act.getFilterBuilder().setIndexes(List.of("1", "65", "129", "").get(dice.nextInt(4)));
      SetPolicy.Builder policy = SetPolicy.newBuilder();
      policy.getSettingsBuilder().setName("default");
      switch (dice.nextInt(8)) {
        case 0 -> home.act(sweep, act.setVerb(Verb.VERB_CANCEL));
        case 1, 2 -> home.act(sweep, act.setVerb(Verb.VERB_HOLD));
        case 3 -> home.act(sweep, act.setVerb(Verb.VERB_RELEASE));
        case 4 -> home.act(sweep, act.setVerb(Verb.VERB_PRIORITIZE));
        case 5 -> first.order(Order.newBuilder().setSetBraked(dice.nextBoolean()));
        case 6 -> first.order(Order.newBuilder().setSetPolicy(policy.setHeld(dice.nextBoolean())));
        default -> cap(dice.nextInt(3));
      }
      settle();
    }
    List<Object> before = steering();

    int survivor = dice.nextInt(3);
    for (int number = 0; number < 3; number++) {
      if (number != survivor) {
        copies.get(dice.nextInt(copies.size())).get(number).run();
        reboot(shards.get(number));
      }
    }
    settle();

    assertThat(steering()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAtMostOncePartIsSealedOnlyIfItsHomeHadNotHeardOfTheLoss(boolean heard) {
    RollCall.Builder call = RollCall.newBuilder().putVoters("a", 1).setSeed(1);
    second.apply(Commands.newBuilder().setRollCall(call.setTerm(2).setLossTerm(2)));
    if (heard) {
      settle();
    }
    first.submit(spreadSweep(spec().setAtMostOnce(true)));
    reboot(second);
    settle();

    assertThat(second.lease().hasProvisional()).isEqualTo(!heard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orIfItIsFromBeforeTheRestoreThatTheyShare(boolean older) {
    if (older) {
      first.submit(spreadSweep(spec().setAtMostOnce(true)));
    }
    for (TestPartition partition : shards) {
      partition.fidgets = false;
      partition.restore(HOUR_MS);
    }
    shards.forEach(this::reboot);
    if (!older) {
      first.submit(spreadSweep(spec().setAtMostOnce(true)));
    }
    settle();

    assertThat(second.lease().hasProvisional()).isEqualTo(older);
  }

  @Test
  void greetingsAreToldApartFromNoticesThatSomebodyWaitsFor() {
    reboot(first);
    assertThat(first.hints().getTotals().getAddresseesList()).isEmpty();
    assertThat(first.hints().getTotals().getToGreetList()).containsExactly(1, 2);

    spread(first);
    assertThat(first.hints().getTotals().getAddresseesList()).containsExactly(1, 2);
    assertThat(first.hints().getTotals().getToGreetList()).isEmpty();
  }

  @Test
  void aRebootThatLosesNothingLeavesPermitsAlone() {
    cap(2);
    List<QueueHint> before = queues();

    shards.forEach(this::reboot);
    settle();

    assertThat(queues()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "sweep", "each"})
  void aDependantStartsThoughItsQuestionWasLost(String kind) {
    long build = spread(first);
    settle();
    Runnable back = first.copy();
    JobId test = dependant(kind, build);
    settle();

    goBack(first, back);
    assertThat(second.job(test).getAttemptsList()).isEmpty();
    runAll();

    assertThat(second.lease(9)).map(second::id).containsExactly(test);
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "sweep", "each"})
  void aDependantStartsThoughItsAnswerWasLost(String kind) {
    long build =
        first.submit(TestPartition.sweep(spec(), SweepDefinition.newBuilder().setIndexes("1")));
    JobId test = dependant(kind, build);
    settle();
    Runnable back = second.copy();
    runAll();

    goBack(second, back);

    assertThat(second.lease(9)).map(second::id).containsExactly(test);
  }

  @Test
  void aRoundThatIsBegunAgainStillWaitsForEveryPart() {
    long build = spread(first);
    settle();
    JobId test = dependant("sweep", build);
    Lease last = shards.get(2).lease();
    runAll();
    Runnable back = first.copy();
    cap(0);

    goBack(first, back);

    assertThat(second.lease(9)).isEmpty();
    shards.get(2).complete(last, 0, "");
    settle();
    assertThat(second.lease(9)).map(second::id).containsExactly(test);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCursorMissesNothingAndRepeatsNothingThroughALossAndReboots(boolean rebootWasLostToo) {
    endJobs(1);
    Runnable back = first.copy();
    endJobs(2);
    if (rebootWasLostToo) {
      reboot(first);
    }
    QueryReply cursor = follow(QueryReply.getDefaultInstance());
    goBack(first, back);
    List<String> ended = endJobs(3);
    reboot(first);

    QueryReply news = follow(cursor);

    assertThat(news.getJobsList()).map(Job::getId).isEqualTo(ended);
    reboot(first);
    reboot(first);
    assertThat(follow(news).getJobsList()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void aSpreadSweepIsWholeThoughAPartitionHadLostIt(int loser, boolean byBitmap) {
    Runnable back = shards.get(loser).copy();
    Order.Builder order = spreadSweep(spec());
    if (byBitmap) {
      var header = order.getSubmitBuilder().getBatchesBuilder(0).getHeaderBuilder();
      ByteString bitmap = Codecs.encode(RoaringBitmap.bitmapOf(1, 65, 129));
      header.getSweepBuilder().clearIndexes().setIndexBitmap(bitmap);
    }
    long sweep = first.submit(order);
    settle();

    goBack(shards.get(loser), back);

    assertThat(shards.get(loser).counts(sweep).getCancelled()).isEqualTo(1);
    runAll();
    assertThat(shards).allMatch(partition -> partition.counts(sweep).getTotal() == 1);
    assertThat(shards)
        .filteredOn(partition -> partition.counts(sweep).getSucceeded() == 1)
        .hasSize(2);
    first.act(sweep, DELETE);
    settle();
    assertThat(shards).allMatch(partition -> partition.jobs().isEmpty());
  }

  @Test
  void jobsWhoseRowsWereLostCountForEveryValueOfAColumn() {
    Runnable back = second.copy();
    ByteString rows = ByteString.copyFromUtf8("0123456789abcdef");
    List<Row> page = Collections.nCopies(64, Row.newBuilder().addValues("4.1").build());
    for (int number = 0; number < shards.size(); number++) {
      StagePages.Builder stage = StagePages.newBuilder().setRowsId(rows).addNumbers(number);
      shards
          .get(number)
          .order(Order.newBuilder().setStage(stage.addAllPages(TestPartition.pages(page))));
    }
    var definition = SweepDefinition.newBuilder().setIndexes("1-192").setSpread(true);
    long sweep =
        first.submit(TestPartition.sweep(spec(), definition.setRowsId(rows).addColumns("fw")));
    settle();
    first.act(sweep, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    settle();

    goBack(second, back);

    Scope.Builder other = Scope.newBuilder().setBatch(sweep);
    other.getFilterBuilder().putWhere("fw", "4.2");
    assertThat(shards)
        .map(partition -> partition.count(other).getCancelled())
        .containsExactly(0L, 64L, 0L);
  }

  @Test
  void aSweepThatOnlyOnePartitionStillHadIsWholeAgain() {
    Runnable firstBack = first.copy();
    Runnable secondBack = second.copy();
    long sweep = spread(first);
    settle();

    secondBack.run();
    reboot(second);
    goBack(first, firstBack);

    assertThat(shards)
        .map(partition -> partition.counts(sweep).getCancelled())
        .containsExactly(1L, 1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDeletedSweepStaysDeletedThoughAPartitionHadLostTheDelete(int loser) {
    long sweep = spread(first);
    settle();
    Runnable back = shards.get(loser).copy();
    runAll();
    first.act(sweep, DELETE);
    settle();

    goBack(shards.get(loser), back);

    assertThat(shards).allMatch(partition -> partition.jobs().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "1, 0, 1"})
  void aPartThatHadLostTheEndOfItsWaitGoesByItsPrerequisite(
      int exitCode, int leases, int cancelled) {
    JobId build = first.submitOne(spec());
    long sweep = first.submit(spreadSweep(spec().setAfter(build.toString())));
    settle();
    Runnable back = second.copy();
    first.complete(first.lease(), exitCode, "");
    settle();

    goBack(second, back);

    assertThat(second.lease(9)).hasSize(leases);
    assertThat(second.counts(sweep).getCancelled()).isEqualTo(cancelled);
  }

  @Test
  void aPartThatHadLostTheCancelForTooManyFailuresIsCancelledAgain() {
    var options = SweepOptions.newBuilder().setMaxFailures(1);
    var definition = SweepDefinition.newBuilder().setIndexes("1,65,129").setSpread(true);
    long sweep = first.submit(TestPartition.sweep(spec(), definition.setOptions(options)));
    settle();
    Runnable back = second.copy();
    first.complete(first.lease(), 1, "");
    settle();

    goBack(second, back);

    assertThat(second.counts(sweep).getCancelled()).isEqualTo(1);
  }

  @Test
  void aSweepThatItsHomeHadLostStillWaitsForItsPrerequisiteAndThenRuns() {
    JobId build = second.submitOne(spec());
    Runnable back = first.copy();
    first.submit(spreadSweep(spec().setAfter(build.toString())));
    settle();

    goBack(first, back);
    assertThat(shards.get(2).lease(9)).isEmpty();
    second.complete(second.lease(), 0, "");
    settle();

    assertThat(shards.get(2).lease(9)).hasSize(1);
  }

  @Test
  void aSweepWhoseFilesWereLostRunsNoMoreAndLeavesTheSameFilesOfAnotherAlone() {
    ByteString files = ByteString.copyFromUtf8("the files");
    Order.Builder order = spreadSweep(spec().setFilesDigest("digest"));
    order.getSubmitBuilder().setFiles(files);
    Runnable back = first.copy();
    long lost = first.submit(order);
    settle();

    goBack(first, back);

    assertThat(shards).allMatch(partition -> partition.counts(lost).getCancelled() == 1);
    assertThat(first.query(Query.newBuilder().setFiles(lost)).getMissing()).isTrue();
    var rerun = SweepDefinition.newBuilder().setIndexes("1").setSpread(true).setRerunOf(lost);
    assertThat(first.order(TestPartition.sweep(spec(), rerun)).getRuling())
        .isEqualTo(Ruling.RULING_NO_SUCH_JOB);
    long again = first.submit(order);
    first.act(lost, DELETE);
    assertThat(first.query(Query.newBuilder().setFiles(again)).getFiles()).isEqualTo(files);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSpreadRerunOfAnEarlierReleaseIsWholeThoughAPartitionHadLostIt(int loser) {
    shards.forEach(partition -> partition.format = 3);
    long sweep = passed(SweepOptions.newBuilder());
    Runnable back = shards.get(loser).copy();
    long rerun = rerunAll(sweep);
    runAll();
    shards.forEach(partition -> partition.format = EntryLayout.FORMAT);

    goBack(shards.get(loser), back);

    assertThat(shards.get(loser).counts(rerun).getCancelled()).isEqualTo(1);
    assertThat(passes(sweep, rerun)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEarlierPassDoesNotStandForARerunThatWasLost(int number) {
    TestPartition loser = shards.get(number);
    long sweep = passed(SweepOptions.newBuilder());
    Runnable back = loser.copy();
    long rerun = rerunAll(sweep);
    loser.complete(loser.lease(), 1, "");
    runAll();
    assertThat(passes(sweep, rerun)).isEqualTo(2);

    goBack(loser, back);

    assertThat(loser.counts(rerun).getCancelled()).isEqualTo(1);
    assertThat(passes(sweep, rerun)).isEqualTo(2);
    long cancelled = rerunAll(sweep);
    first.act(cancelled, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    settle();
    assertThat(passes(sweep, rerun, cancelled)).isEqualTo(2);
    long again = rerunAll(sweep);
    runAll();
    assertThat(passes(sweep, rerun, cancelled, again)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norForALostFailureThatCancelledItsRerun(boolean othersFailure) {
    long sweep = passed(SweepOptions.newBuilder().setMaxFailures(1));
    long rerun = rerunAll(sweep);
    Runnable back = second.copy();
    TestPartition failing = othersFailure ? shards.get(2) : second;
    failing.complete(failing.lease(), 1, "");
    settle();

    goBack(second, back);

    assertThat(second.counts(rerun).getCancelled()).isEqualTo(1);
    assertThat(passes(sweep, rerun)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 0", "5, 1, 0", "5, 2, 0", "4, 2, 1"})
  void norDoesItStartADependantWhileTheLossIsRepaired(byte format, int number, int started) {
    shards.forEach(partition -> partition.format = format);
    TestPartition loser = shards.get(number);
    long sweep = passed(SweepOptions.newBuilder());
    Runnable back = loser.copy();
    rerunAll(sweep);
    loser.complete(loser.lease(), 1, "");
    runAll();

    back.run();
    reboot(loser);
    JobId deploy = dependant("sweep", sweep);
    settle();

    assertThat(second.lease(9)).hasSize(started);
    assertThat(second.job(deploy).getCancelReason().isEmpty()).isEqualTo(started == 1);
  }

  @Test
  void aDependantDoesNotWaitForEverForARerunThatAnEarlierReleaseLeftLost() {
    shards.forEach(partition -> partition.format = 3);
    long sweep = passed(SweepOptions.newBuilder());
    Runnable back = second.copy();
    rerunAll(sweep);
    runAll();
    shards.forEach(partition -> partition.format = 4);
    goBack(second, back);
    shards.forEach(partition -> partition.format = EntryLayout.FORMAT);

    JobId deploy = dependant("sweep", sweep);
    settle();

    assertThat(second.job(deploy).getCancelReason()).contains("lost with a server");
  }

  @ParameterizedTest
  @CsvSource({"4, 1", "5, 0"})
  void anEntryOfAnEarlierFormatJudgesALostRunAsItDid(byte format, int started) {
    shards.forEach(partition -> partition.format = 4);
    long sweep = passed(SweepOptions.newBuilder());
    Runnable back = second.copy();
    long rerun = rerunAll(sweep);
    runAll();
    goBack(second, back);
    shards.forEach(partition -> partition.format = format);

    dependant("sweep", sweep);
    settle();

    assertThat(second.lease(9)).hasSize(started);
    assertThat(passes(sweep, rerun)).isEqualTo(2);
  }

  /** As a server submits it, with a bitmap of its indexes. */
  private long rerunAll(long sweep) {
    ByteString bitmap = Codecs.encode(RoaringBitmap.bitmapOf(1, 65, 129));
    SweepOptions options = header(first, sweep).getSweep().getOptions();
    Order.Builder order = spreadSweep(spec());
    var header = order.getSubmitBuilder().getBatchesBuilder(0).getHeaderBuilder();
    header
        .getSweepBuilder()
        .clearIndexes()
        .setIndexBitmap(bitmap)
        .setRerunOf(sweep)
        .setOptions(options);
    long rerun = first.submit(order);
    settle();
    return rerun;
  }

  private static BatchHeader header(TestPartition home, long sweep) {
    PartsQuery.Builder part = PartsQuery.newBuilder().addBatches(sweep).setHeader(true);
    return home.query(Query.newBuilder().setParts(part)).getParts(0).getHeader();
  }

  private long passed(SweepOptions.Builder options) {
    var definition = SweepDefinition.newBuilder().setIndexes("1,65,129").setSpread(true);
    long sweep = first.submit(TestPartition.sweep(spec(), definition.setOptions(options)));
    settle();
    runAll();
    return sweep;
  }

  private long passes(long sweep, Long... reruns) {
    Scope.Builder folded = Scope.newBuilder().setBatch(sweep).addAllReruns(List.of(reruns));
    return shards.stream().mapToLong(partition -> partition.count(folded).getSucceeded()).sum();
  }

  private List<String> endJobs(int count) {
    first.submit(TestPartition.jobs(spec(), count));
    List<Lease> leases = first.lease(count);
    leases.forEach(lease -> first.complete(lease, 0, ""));
    return leases.stream().map(Lease::getJobId).toList();
  }

  private QueryReply follow(QueryReply last) {
    FollowQuery.Builder query = FollowQuery.newBuilder().setPosition(last.getPosition());
    return first.query(Query.newBuilder().setFollow(query.setBranchTag(last.getBranchTag())));
  }

  private JobId dependant(String kind, long sweep) {
    String id = BatchIds.sweepText(sweep);
    if (kind.equals("each")) {
      var one = SweepDefinition.newBuilder().setIndexes("1");
      return new JobId(second.submit(TestPartition.sweep(spec().setAfterEach(id), one)), 1);
    }
    return second.submitOne(spec().setAfter(kind.equals("job") ? id + ":1" : id));
  }

  private static long spread(TestPartition home) {
    return home.submit(spreadSweep(spec()));
  }

  /** It has one job in each partition. */
  private static Order.Builder spreadSweep(JobSpec.Builder spec) {
    return TestPartition.sweep(
        spec, SweepDefinition.newBuilder().setIndexes("1,65,129").setSpread(true));
  }

  private void cap(int jobs) {
    var settings = SetQueueRequest.newBuilder().setName("default").setMaxRunning(jobs);
    first.order(Order.newBuilder().setSetPolicy(SetPolicy.newBuilder().setSettings(settings)));
    settle();
  }

  private List<QueueHint> queues() {
    return shards.stream()
        .flatMap(partition -> partition.hints().getQueuesList().stream())
        .toList();
  }

  /** Each job's state, hold and priority, and each partition's brake and cap. */
  private List<Object> steering() {
    List<Object> all = new ArrayList<>();
    for (TestPartition partition : shards) {
      for (Job job : partition.jobs()) {
        boolean queued = job.getState() == JobState.JOB_STATE_QUEUED;
        all.add(List.of(job.getState(), job.getHeld(), queued ? job.getSpec().getPriority() : 0));
      }
      all.add(partition.hints().getTotals().getBraked());
      all.add(
          partition.hints().getQueuesList().stream()
              .mapToInt(it -> it.getPolicy().getMaxRunning())
              .sum());
    }
    return all;
  }

  private void runAll() {
    shards.forEach(
        partition -> partition.lease(9).forEach(lease -> partition.complete(lease, 0, "")));
    settle();
  }

  private void goBack(TestPartition partition, Runnable back) {
    back.run();
    reboot(partition);
    settle();
  }

  private void reboot(TestPartition partition) {
    RollCall.Builder call = RollCall.newBuilder().putAllVoters(Map.of("a", random.nextLong()));
    partition.apply(Commands.newBuilder().setRollCall(call.setSeed(random.nextLong())));
  }

  private void settle() {
    do {
      shards.forEach(from -> shards.forEach(from::deliverParcel));
      shards.forEach(partition -> partition.advance(1));
    } while (shards.stream().anyMatch(partition -> partition.hints().getTotals().getOutbox() > 0));
  }
}
