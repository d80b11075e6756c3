package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.jobs;
import static squall.core.TestPartition.spec;
import static squall.core.TestPartition.sweep;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobCounts;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.model.Codecs;
import squall.core.proto.Act;
import squall.core.proto.Filter;
import squall.core.proto.FollowQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.SweepDefinition;
import squall.core.query.Read;

/** A read may be stopped after any step, and entries may be applied between any two. */
class ReadStepsTest {
  private final TestPartition partition = new TestPartition();
  private final Random random = new Random(1);
  private long sweep;

  @BeforeEach
  void submit() {
    partition.fidgets = false;
    for (int i = 0; i < 40; i++) {
      partition.submit(jobs(spec(), 1 + i % 3));
    }
    sweep =
        partition.submit(sweep(spec(), SweepDefinition.newBuilder().setIndexes("1-20000,90000")));
    partition.lease(100).forEach(lease -> partition.complete(lease, random.nextInt(2), ""));
    cancel("3000-9000");
  }

  @Test
  void aScanOfManyJobsTakesManySteps() {
    Read count = partition.read(Query.newBuilder().setCount(scan(sweep, "queued")));

    assertThat(List.of(count.step(), count.step(), count.step())).containsOnly(true);
  }

  @Test
  void scansThatAreStoppedAndResumedGiveTheSameAnswers() {
    for (ScanQuery.Builder scan :
        List.of(scan(0, "failed,cancelled"), scan(sweep, "succeeded,queued"))) {
      QueryReply whole = partition.query(Query.newBuilder().setList(scan));
      assertThat(
              inPieces(scan, Query.newBuilder()::setList).stream()
                  .flatMap(r -> r.getJobsList().stream())
                  .toList())
          .isEqualTo(whole.getJobsList());

      Counts.Builder sum = Counts.newBuilder();
      inPieces(scan, Query.newBuilder()::setCount).forEach(r -> JobCounts.add(sum, r.getCounts()));
      assertThat(sum.build()).isEqualTo(partition.count(scan.getScopeBuilder()));
      assertThat(sum.getTotal()).isEqualTo(whole.getJobsCount());
    }
    RoaringBitmap cancelled = new RoaringBitmap();
    inPieces(scan(sweep, "cancelled"), Query.newBuilder()::setSelect)
        .forEach(reply -> cancelled.or(Codecs.bitmap(reply.getBitmap())));
    assertThat(cancelled.toArray()).isEqualTo(RoaringBitmap.bitmapOfRange(3_000, 9_001).toArray());
  }

  @Test
  void aFollowerThatIsStoppedAndResumedGetsTheSameJobs() {
    FollowQuery.Builder follow = FollowQuery.newBuilder();
    List<Job> whole = partition.query(Query.newBuilder().setFollow(follow)).getJobsList();
    List<Job> pieces = new ArrayList<>();

    QueryReply reply;
    do {
      reply = stoppedEarly(Query.newBuilder().setFollow(follow));
      pieces.addAll(reply.getJobsList());
      follow.setPosition(reply.getPosition());
    } while (!reply.getCaughtUp());

    assertThat(pieces).hasSize(6_101).isEqualTo(whole);
  }

  @Test
  void followersOfQueuesGetTheirOwnJobsAndPassOthersInFewSteps() {
    partition.act(sweep, Act.newBuilder().setVerb(Verb.VERB_CANCEL));
    long from = partition.query(Query.newBuilder().setFollow(follow("", -1))).getPosition();
    for (int queue = 0; queue < 30; queue++) {
      partition.submit(jobs(spec().setQueue("q" + queue), 50));
    }
    List<Lease> leases = new ArrayList<>(partition.lease(1_500));
    Collections.shuffle(leases, random);
    leases.forEach(lease -> partition.complete(lease, 0, ""));

    for (int queue = 0; queue < 30; queue++) {
      String name = "q" + queue;
      long position = from + random.nextInt(700);
      List<Job> all =
          partition.query(Query.newBuilder().setFollow(follow("", position))).getJobsList();
      FollowQuery.Builder follow = follow(name, position);
      List<Job> pieces = new ArrayList<>();
      QueryReply reply;
      do {
        reply = stoppedEarly(Query.newBuilder().setFollow(follow));
        pieces.addAll(reply.getJobsList());
        follow.setPosition(reply.getPosition());
      } while (!reply.getCaughtUp());

      assertThat(pieces)
          .isNotEmpty()
          .isEqualTo(all.stream().filter(job -> job.getSpec().getQueue().equals(name)).toList());
    }
    var _ = partition.read(Query.newBuilder().setFollow(follow("q0", from))).finish();
    Read again = partition.read(Query.newBuilder().setFollow(follow("q1", from)));
    assertThat(Stream.generate(again::step).takeWhile(more -> more).count()).isLessThan(600);
  }

  private static FollowQuery.Builder follow(String queue, long position) {
    return FollowQuery.newBuilder()
        .setScope(Scope.newBuilder().setQueue(queue))
        .setPosition(position);
  }

  @Test
  void aJobThatChangesDuringAListingIsListedOnlyIfItStillPasses() {
    Read list = partition.read(Query.newBuilder().setList(scan(sweep, "queued")));
    assertThat(list.step()).isTrue();

    cancel("100-2999");

    List<Job> listed = list.finish().getJobsList();
    assertThat(listed).allMatch(job -> job.getState() == JobState.JOB_STATE_QUEUED);
    assertThat(listed.size()).isEqualTo(partition.counts(sweep).getQueued());
  }

  private List<QueryReply> inPieces(
      ScanQuery.Builder scan, Function<ScanQuery.Builder, Query.Builder> query) {
    List<QueryReply> replies = new ArrayList<>();
    ScanQuery.Builder rest = scan.clone();
    do {
      replies.add(stoppedEarly(query.apply(rest)));
      rest.setFrom(replies.getLast().getNext());
    } while (replies.getLast().hasNext());
    assertThat(replies).hasSizeGreaterThan(1);
    return replies;
  }

  private QueryReply stoppedEarly(Query.Builder query) {
    Read read = partition.read(query);
    for (int steps = random.nextInt(4); steps > 0; steps--) {
      read.step();
    }
    assertThat(read.stepAndStop()).isFalse();
    return read.finish().build();
  }

  private void cancel(String indexes) {
    Filter.Builder filter = Filter.newBuilder().setIndexes(indexes);
    partition.act(sweep, Act.newBuilder().setVerb(Verb.VERB_CANCEL).setFilter(filter));
  }

  private static ScanQuery.Builder scan(long batch, String states) {
    Filter.Builder filter = Filter.newBuilder().putWhere("state", states);
    return ScanQuery.newBuilder().setScope(Scope.newBuilder().setBatch(batch).setFilter(filter));
  }
}
