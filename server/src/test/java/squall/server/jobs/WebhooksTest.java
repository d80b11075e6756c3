package squall.server.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.AddWebhookRequest;
import squall.api.ListWebhooksRequest;
import squall.api.Selector;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.api.Webhook;
import squall.platform.Loop;
import squall.server.TestCluster;
import squall.server.webhooks.RationedPoster;

class WebhooksTest {
  private static final int SKIP = 77;

  private final Desk desk = new Desk();
  private final TestCluster cluster = desk.cluster;
  private final ListMultimap<String, String> posted = ArrayListMultimap.create();
  private String problem = "";

  @BeforeEach
  void addReceiver() {
    cluster.setPoster(
        (webhook, eventId, body) -> {
          posted.put(eventId, body);
          return webhook.getName().equals("ci")
              ? completedFuture(problem)
              : new CompletableFuture<>();
        });
    add("ci", "http://localhost/");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-3", "1-1100"})
  void aSweepIsToldOfOnceWhenAllOfItHasEnded(String indexes) {
    String sweep = desk.submit(notifying(indexes));
    cluster.advance(5_000);
    assertThat(posted.keys()).isEmpty();

    desk.run(index -> index == 2 ? 1 : 0);
    cluster.advance(30_000);
    assertThat(posted.keys()).containsExactly(sweep + "_ended");
    assertThat(posted.get(sweep + "_ended").getFirst())
        .contains("\"passed\":false")
        .containsPattern("\"failed\": ?1")
        .doesNotContain("private");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1-3", "1-1100"})
  void aRerunThatSkipsATestWhoseFailureStandsHasNotPassed(String indexes) {
    SubmitSweepRequest.Builder request = notifying(indexes);
    request.getJobBuilder().addSkipOn(SKIP);
    String sweep = desk.submit(request);
    desk.run(index -> index <= 2 ? 1 : 0);
    Selector.Builder passes = id(sweep).setIndexes("3").putWhere("state", "succeeded");

    assertThat(eventOfRerun(passes, _ -> SKIP)).contains("\"passed\":true");
    assertThat(eventOfRerun(id(sweep), index -> index == 2 ? SKIP : 0))
        .contains("\"passed\":false");
    assertThat(eventOfRerun(id(sweep).setIndexes("1"), _ -> SKIP)).contains("\"passed\":true");
    desk.waive(id(sweep + ":2"), "known");
    assertThat(eventOfRerun(id(sweep), _ -> SKIP)).contains("\"passed\":true");
  }

  @Test
  void aJobThatEndsAgainAfterALossHasAnotherEventId() {
    desk.submit(job("true").setNotify("ci"));
    List<Runnable> copies =
        IntStream.range(0, 4).mapToObj(i -> cluster.partition(i).copy()).toList();
    desk.run(_ -> 0);
    cluster.advance(5_000);

    copies.forEach(Runnable::run);
    cluster.advance(10_000);
    desk.run(_ -> 1);
    cluster.advance(30_000);

    assertThat(posted.keySet()).hasSize(2);
  }

  /** It takes ten events a second, in order, even those that nobody waits for any more. */
  @Test
  void aReceiverThatHungIsNotBuriedInRepeats() {
    Loop receiver = cluster.world().newLoop("receiver");
    AtomicLong busyUntilMs = new AtomicLong(receiver.nowMs() + 120_000);
    Set<String> taken = new HashSet<>();
    cluster.setPoster(
        (_, eventId, _) -> {
          long nowMs = receiver.nowMs();
          long waitMs = busyUntilMs.updateAndGet(until -> Math.max(until, nowMs) + 100) - nowMs;
          if (waitMs <= 10_000) {
            taken.add(eventId);
          }
          CompletableFuture<String> answer = new CompletableFuture<>();
          receiver.schedule(
              Math.min(waitMs, 10_000), () -> answer.complete(waitMs <= 10_000 ? "" : "no answer"));
          return answer;
        });
    var jobs = Collections.nCopies(1_000, job("true").setNotify("ci").build());
    for (int call = 0; call < 2; call++) {
      var _ = desk.submit(SubmitRequest.newBuilder().addAllJobs(jobs));
    }
    desk.act(Verb.VERB_CANCEL, queue("default"));
    cluster.advance(900_000);

    assertThat(taken).hasSize(2_000);
  }

  @Test
  void anEventIsRepeatedUntilItIsTakenAndOutlivesItsJob() {
    problem = "HTTP 500";
    String event = desk.submit(job("true").setNotify("ci")) + "_ended";
    desk.run(_ -> 0);
    desk.deleteQueue("default");
    for (int spell = 0; spell < 5; spell++) {
      cluster.advance(170_000);
      assertThat(posted.removeAll(event)).isNotEmpty();
    }

    problem = "";
    cluster.advance(400_000);
    assertThat(posted.get(event)).singleElement().asString().contains("\"passed\":true");
  }

  @Test
  void aSilentReceiverHoldsFewSocketsAndNoOtherUp() {
    add("silent", "http://127.0.0.1/");
    List<String> ofLive = List.of();
    for (String webhook : List.of("silent", "ci")) {
      var jobs = Collections.nCopies(500, job("true").setNotify(webhook).build());
      ofLive = desk.submit(SubmitRequest.newBuilder().addAllJobs(jobs));
    }
    desk.act(Verb.VERB_CANCEL, queue("default"));
    cluster.advance(5_000);

    assertThat(posted.keys())
        .containsAll(ofLive.stream().map(id -> id + "_ended").toList())
        .hasSizeBetween(501, 532);
  }

  @Test
  void manySilentReceiversHoldNoMoreSocketsThanAreSetAside() {
    List<String> ofLive = List.of();
    for (int number = 0; number <= 20; number++) {
      String webhook = number < 20 ? "silent-" + number : "ci";
      if (number < 20) {
        add(webhook, "http://127.0.0.1/");
      }
      var jobs = Collections.nCopies(100, job("true").setNotify(webhook).build());
      ofLive = desk.submit(SubmitRequest.newBuilder().addAllJobs(jobs));
    }
    desk.act(Verb.VERB_CANCEL, queue("default"));
    cluster.advance(5_000);

    assertThat(posted.keys())
        .containsAll(ofLive.stream().map(id -> id + "_ended").toList())
        .hasSizeLessThanOrEqualTo(ofLive.size() + 3 * RationedPoster.MOST_OPEN);
  }

  @Test
  void aProblemShowsThoughMostEventsHaveYetToBeTried() {
    floodASilentReceiver();
    cluster.advance(15_000);

    var listed =
        cluster.call(
            cluster.front(2).webhooks()::listWebhooks, ListWebhooksRequest.getDefaultInstance());
    assertThat(listed.getWebhooks(0).getProblem()).isEqualTo("no answer");
  }

  /** See journal/bugs/silent-receiver-is-retried-slowly.md. */
  @Test
  @Tag("known-issue")
  void eachOfManyEventsIsRepeatedWithinThreeMinutes() {
    floodASilentReceiver();
    cluster.advance(5_000);
    String first = posted.keySet().iterator().next();
    cluster.advance(180_000);

    assertThatThrownBy(() -> assertThat(posted.get(first)).as("its tries").hasSizeGreaterThan(1))
        .hasMessageContaining("its tries");
  }

  @Test
  void onlyASweepThatMissesItsDeadlineIsLate() {
    SubmitSweepRequest.Builder request = notifying("1-2");
    request
        .getOptionsBuilder()
        .setDeadlineMs(desk.get(desk.submit(job("true"))).getSubmittedMs() + 60_000);
    String prompt = desk.submit(request);
    desk.run(_ -> 0);
    String late = desk.submit(request);
    cluster.advance(120_000);

    assertThat(posted.keys()).containsExactlyInAnyOrder(prompt + "_ended", late + "_late");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSweepThatHasEndedLateIsLateWithItsVerdict(int exitCode) {
    SubmitSweepRequest.Builder request = notifying("1");
    request
        .getOptionsBuilder()
        .setDeadlineMs(desk.get(desk.submit(job("true"))).getSubmittedMs() + 3_000);
    String sweep = desk.submit(request);
    cluster.advance(4_000);
    desk.run(_ -> exitCode);
    cluster.advance(30_000);

    assertThat(posted.get(sweep + "_late"))
        .singleElement()
        .asString()
        .contains("\"passed\":" + (exitCode == 0));
  }

  @Test
  void aLateRerunThatSkippedAFailureHasNotPassed() {
    SubmitSweepRequest.Builder request = notifying("1");
    request.getJobBuilder().addSkipOn(SKIP);
    request
        .getOptionsBuilder()
        .setDeadlineMs(desk.get(desk.submit(job("true"))).getSubmittedMs() + 3_000);
    String sweep = desk.submit(request);
    desk.run(_ -> 1);
    String rerun = desk.rerun(id(sweep));
    cluster.advance(4_000);
    desk.run(_ -> SKIP);
    cluster.advance(30_000);

    assertThat(posted.get(rerun + "_late").getFirst()).contains("\"passed\":false");
  }

  @Test
  void aJobCanNameOnlyAWebhookThatExists() {
    assertRefused(400, () -> desk.submit(job("true").setNotify("http://localhost/")))
        .contains("no webhook");
  }

  @Test
  void aRepeatedAddGetsTheSameSecret() {
    assertThat(add("ci", "http://[::1]/")).isEqualTo(add("ci", "http://[::1]/"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://ci.invalid/",
        "http://127.0.0.1.invalid/",
        "https://a@localhost/",
        "ftp://localhost/",
        "https://",
        ""
      })
  void anAddressIsSecureOrOnLoopback(String url) {
    assertRefused(400, () -> add("other", url));
  }

  private static SubmitSweepRequest.Builder notifying(String indexes) {
    return array(indexes).setJob(job("test").setNotify("ci").putEnv("KEY", "private"));
  }

  private String eventOfRerun(Selector.Builder jobs, IntUnaryOperator exitCode) {
    String rerun = desk.rerun(jobs);
    desk.run(exitCode);
    cluster.advance(5_000);
    return posted.get(rerun + "_ended").getFirst();
  }

  private void floodASilentReceiver() {
    Loop receiver = cluster.world().newLoop("receiver");
    cluster.setPoster(
        (_, eventId, body) -> {
          posted.put(eventId, body);
          CompletableFuture<String> timeout = new CompletableFuture<>();
          receiver.schedule(10_000, () -> timeout.complete("no answer"));
          return timeout;
        });
    var jobs = Collections.nCopies(700, job("true").setNotify("ci").build());
    var _ = desk.submit(SubmitRequest.newBuilder().addAllJobs(jobs));
    desk.act(Verb.VERB_CANCEL, queue("default"));
  }

  private Webhook add(String name, String url) {
    var request = AddWebhookRequest.newBuilder().setName(name).setUrl(url).setKey(name + url);
    return cluster.call(cluster.front(1).webhooks()::addWebhook, request.build());
  }
}
