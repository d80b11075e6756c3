package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.product;
import static squall.server.jobs.Desk.queue;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.Selector;
import squall.server.TestCluster;

class FollowTest {
  private final Desk desk = new Desk();

  /** A client that calls again as soon as it has its answer, each time at the next server. */
  private final class Client {
    final Selector.Builder selector;
    final FollowRequest.Builder request;
    final List<String> seen = new ArrayList<>();
    CompletableFuture<FollowReply> call;

    /** What had ended when the call in hand began. */
    List<String> due = List.of();

    Client(Selector.Builder selector, int pageSize, int waitMs) {
      this.selector = selector;
      request =
          FollowRequest.newBuilder().setSelector(selector).setPageSize(pageSize).setWaitMs(waitMs);
      call = desk.start(JobsService::follow, request.build());
    }

    void goOn() {
      if (call.isDone()) {
        FollowReply reply = call.join();
        reply.getJobsList().forEach(job -> seen.add(job.getId()));
        assertThat(reply.getBehind() || new HashSet<>(seen).containsAll(due)).isTrue();
        due = ended(selector);
        call = desk.start(JobsService::follow, request.setCursor(reply.getCursor()).build());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyFollowerGetsEachOfItsJobsOnceAndIsToldWhenItIsBehind(int seed) {
    Random random = new Random(seed);
    String spread = desk.submit(product(400, 3));
    String small = desk.submit(array("1-60"));
    String single = desk.submit(job("x").setQueue("a"));
    List<Selector.Builder> selectors =
        List.of(
            Selector.newBuilder(),
            queue("a"),
            queue("b").putWhere("state", "failed"),
            id(spread),
            id(spread).putWhere("firmware", "fw1"),
            id(spread + ":70"),
            id(small),
            id(single));
    List<Client> clients = new ArrayList<>();

    for (int round = 0; round < 40; round++) {
      if (round % 3 == 0) {
        Selector.Builder selector = selectors.get((round / 3 + seed) % selectors.size());
        clients.add(new Client(selector, random.nextBoolean() ? 0 : 90, random.nextInt(3) * 700));
      }
      desk.submit(jobs(1 + random.nextInt(4), random.nextBoolean() ? "a" : "b"));
      desk.end(desk.lease(random.nextInt(30)), _ -> random.nextInt(4) == 0 ? "broke" : "");
      if (round == 20 || round == 30) {
        desk.act(VERB_CANCEL, round == 20 ? queue("b") : id(spread));
      }
      clients.forEach(Client::goOn);
      desk.cluster.advance(random.nextInt(120));
    }
    for (int round = 0; round < 25; round++) {
      desk.cluster.advance(400);
      clients.forEach(Client::goOn);
    }

    for (Client client : clients) {
      assertThat(client.seen.stream().sorted().toList())
          .isEqualTo(ended(client.selector).stream().sorted().toList());
    }
  }

  @Test
  void idleFollowersCostNoQueriesWhileOtherJobsEnd() {
    desk.submit(array("1-5000"));
    sleepers(3);
    int withFew = queriesWhileJobsEnd();

    List<CompletableFuture<FollowReply>> calls = sleepers(300);

    assertThat(queriesWhileJobsEnd()).isLessThan(withFew * 3 / 2);
    assertThat(calls).noneMatch(CompletableFuture::isDone);
  }

  /** With long outputs, one reply has no room for all the answers. */
  @ParameterizedTest
  @ValueSource(ints = {10, 60_000})
  void followersOfManyQueuesShareQueriesAndEachGetsItsOwnJobs(int outputBytes) {
    List<String> ids =
        IntStream.range(0, 600).mapToObj(i -> desk.submit(job("x").setQueue("q" + i))).toList();
    List<CompletableFuture<FollowReply>> calls = sleepers(ids.size());
    List<Lease> leases = desk.lease(ids.size());
    int before = desk.cluster.partition(0).queries();

    desk.end(leases, lease -> lease.getJobId() + "!".repeat(outputBytes));

    for (int i = 0; i < ids.size(); i++) {
      assertThat(desk.cluster.await(calls.get(i)).getJobsList())
          .map(job -> job.getResult().getOutput())
          .containsExactly(ids.get(i) + "!".repeat(outputBytes));
    }
    int asked = ids.size() / 4;
    assertThat(desk.cluster.partition(0).queries() - before).isLessThan(asked * 2 / 3);
  }

  @Test
  void aLongRunOfJobsReachesAFollowerThatWasAsleep() {
    String indexes =
        String.join(",", IntStream.range(0, 9_000).mapToObj(i -> "" + (1 + 3 * i)).toList());
    String id = desk.submit(array(indexes));
    Client client = new Client(id(id), 100_000, 30_000);
    desk.cluster.advance(500);

    desk.act(VERB_CANCEL, id(id));
    while (client.seen.size() < 9_000) {
      desk.cluster.await(client.call);
      client.goOn();
    }

    assertThat(client.seen).hasSize(9_000).doesNotHaveDuplicates();
  }

  @Test
  void aCallFromNowThatGetsNoTurnIsGivenNoCursorThatMeansWheneverItIsUsed() {
    desk.cluster.partition(3).setDown(true);
    for (int call = 0; call < 120; call++) {
      var _ = desk.start(JobsService::follow, FollowRequest.newBuilder().setWaitMs(60_000).build());
    }
    desk.cluster.advance(100);
    FollowRequest fromNow = FollowRequest.newBuilder().setFromNow(true).build();

    assertRefused(429, () -> desk.call(JobsService::follow, fromNow));
  }

  @Test
  void followingADeletedSweepIsRefused() {
    String id = desk.submit(array("1-2000"));
    desk.act(VERB_CANCEL, id(id));
    FollowRequest.Builder request =
        FollowRequest.newBuilder().setSelector(id(id)).setFromNow(true).setWaitMs(300);
    for (int server = 0; server < 3; server++) {
      request.setCursor(desk.call(JobsService::follow, request.build()).getCursor());
    }

    desk.act(VERB_DELETE, id(id));

    assertRefused(404, () -> desk.call(JobsService::follow, request.build()));
  }

  @Test
  void aCrowdThatStartsFromTheBeginningReadsOnlyAFewPagesAtOnce() {
    desk.submit(jobs(200, "a"));
    desk.act(VERB_CANCEL, queue("a"));
    desk.cluster.advance(1_000);
    desk.cluster.partition(0).setDown(true);
    int before = desk.cluster.partition(1).queries();

    for (int i = 0; i < 600; i++) {
      var _ = new Client(queue("a"), 0, 0);
    }
    desk.cluster.advance(500);

    assertThat(desk.cluster.partition(1).queries() - before).isBetween(1, 40);
  }

  /** With so many partitions, few jobs fill one's share of the server's memory for them. */
  @Test
  void aFollowerThatWasKeptAwayDoesNotSearchThroughOtherQueuesResults() {
    Desk wide = new Desk(new TestCluster(1, 1, 256, TestCluster.DEFAULTS));
    FollowRequest.Builder request = FollowRequest.newBuilder().setSelector(queue("a"));
    request.setCursor(wide.call(JobsService::follow, request.build()).getCursor());
    var _ = wide.start(JobsService::follow, request.clone().setWaitMs(60_000).build());
    wide.submit(jobs(10_000, "b"));
    for (int round = 0; round < 100; round++) {
      wide.end(wide.lease(100), _ -> "");
      wide.cluster.advance(100);
    }
    LongSupplier reads =
        () -> IntStream.range(0, 256).mapToLong(i -> wide.cluster.partition(i).storeReads()).sum();
    long before = reads.getAsLong();

    FollowReply reply = wide.call(JobsService::follow, request.build());

    assertThat(reply.getBehind()).isFalse();
    assertThat(reads.getAsLong()).isEqualTo(before);
  }

  @Test
  void aCursorOfAnotherClusterIsRefused() {
    Desk other = new Desk(new TestCluster(2, 3, 4, TestCluster.DEFAULTS));
    FollowRequest.Builder request = FollowRequest.newBuilder().setSelector(queue("a"));

    request.setCursor(other.call(JobsService::follow, request.build()).getCursor());

    assertRefused(400, () -> desk.call(JobsService::follow, request.build()))
        .contains("another cluster");
  }

  @Test
  void aCursorOfAnotherSelectorIsRefused() {
    FollowRequest.Builder request =
        FollowRequest.newBuilder().setSelector(queue("a").putWhere("state", "failed"));
    request.setCursor(desk.call(JobsService::follow, request.build()).getCursor());

    for (Selector.Builder other : List.of(queue("a"), queue("b").putWhere("state", "failed"))) {
      assertRefused(400, () -> desk.call(JobsService::follow, request.setSelector(other).build()))
          .contains("another job, sweep, queue or filter");
    }
  }

  @Test
  void aCursorOfAnEarlierReleaseIsTaken() {
    desk.submit(jobs(3, "a"));
    desk.act(VERB_CANCEL, queue("a"));
    FollowRequest.Builder request = FollowRequest.newBuilder().setCursor("f1.0.0.0.0");

    assertThat(desk.call(JobsService::follow, request.build()).getJobsList()).hasSize(3);
  }

  private List<CompletableFuture<FollowReply>> sleepers(int count) {
    var calls =
        IntStream.range(0, count)
            .mapToObj(i -> new Client(queue("q" + i), 0, 60_000).call)
            .toList();
    desk.cluster.advance(2_000);
    return calls;
  }

  private int queriesWhileJobsEnd() {
    int before = desk.cluster.partition(0).queries();
    for (int round = 0; round < 20; round++) {
      desk.end(desk.lease(100), _ -> "");
      desk.cluster.advance(50);
    }
    return desk.cluster.partition(0).queries() - before;
  }

  private List<String> ended(Selector.Builder selector) {
    return desk.list(selector, 100_000).stream()
        .filter(job -> job.getState() != JobState.JOB_STATE_QUEUED)
        .filter(job -> job.getState() != JobState.JOB_STATE_RUNNING)
        .map(Job::getId)
        .toList();
  }
}
