package squall.server.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.api.Verb.VERB_PRIORITIZE;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.SubmitRequest;
import squall.core.model.BatchIds;
import squall.core.model.JobId;

/** Jobs that come one by one share batches and settings, which no caller may notice. */
class SingleJobsTest {
  private final Desk desk = new Desk();

  @Test
  void eachIsReadAndLeasedAsItWasSubmitted() {
    List<String> ids = submit(60);
    desk.act(
        ActRequest.newBuilder()
            .setVerb(VERB_PRIORITIZE)
            .setSelector(id(ids.get(50)))
            .setPriority(0));

    assertThat(
            ids.stream()
                .map(id -> requireNonNull(JobId.parse(id, BatchIds.MAX_PARTITIONS)).batch())
                .distinct()
                .count())
        .isLessThan(30);
    List<Lease> leases = desk.lease(60);
    assertThat(leases).hasSize(60);
    for (Lease lease : leases) {
      int number = ids.indexOf(lease.getJobId());
      JobSpec sent = spec(number).setPriority(number == 50 ? 0 : 3).build();
      assertThat(desk.get(lease.getJobId()).getSpec()).isEqualTo(sent);
      assertThat(lease.getSpec().toBuilder().addAllCommand(lease.getCommandList()).build())
          .isEqualTo(sent);
    }
  }

  @Test
  void filtersGoByEachJobsOwnNameAndTags() {
    List<String> ids = submit(60);

    assertThat(desk.list(queue("q").putWhere("name", "case 41"), 10))
        .extracting(Job::getId)
        .containsExactly(ids.get(41));
    assertThat(desk.act(VERB_CANCEL, queue("q").putWhere("board", "2"))).isEqualTo(20);
    assertThat(desk.get(ids.get(41)).getState()).isEqualTo(JOB_STATE_CANCELLED);
    assertThat(desk.get(ids.get(42)).getState()).isEqualTo(JOB_STATE_QUEUED);
  }

  @Test
  void oneIsDeletedByItselfAndFreesOnlyItsOwnKey() {
    List<String> ids = submit(60);
    assertRefused(409, () -> desk.act(VERB_DELETE, id(ids.get(50))));
    desk.act(VERB_CANCEL, id(ids.get(50)));
    desk.act(VERB_CANCEL, id(ids.get(51)));

    assertThat(desk.act(VERB_DELETE, id(ids.get(50)))).isOne();
    assertRefused(404, () -> desk.get(ids.get(50)));
    assertThat(desk.count(queue("q"))).isEqualTo(59);
    assertThat(desk.list(queue("q"), 7)).hasSize(59);
    var follow = FollowRequest.newBuilder().setSelector(queue("q")).build();
    assertThat(desk.call(JobsService::follow, follow).getJobsList())
        .extracting(Job::getId)
        .containsExactly(ids.get(51));
    assertThat(submit(60)).filteredOn(id -> !ids.contains(id)).hasSize(1);
  }

  @Test
  void aQueuesDeleteGoesByEachJobsAgeAndEnd() {
    List<String> old = submit(40);
    desk.cluster.advance(60_000);
    List<String> all = submit(60);
    all.subList(1, 60).forEach(id -> desk.act(VERB_CANCEL, id(id)));

    ActRequest.Builder delete =
        ActRequest.newBuilder().setVerb(VERB_DELETE).setSelector(queue("q"));
    assertThat(desk.act(delete.setOlderThanMs(50_000))).isEqualTo(39);
    assertThat(desk.get(old.getFirst()).getState()).isEqualTo(JOB_STATE_QUEUED);
    assertThat(desk.count(queue("q"))).isEqualTo(21);
  }

  @Test
  void settingsAreSentAgainOnceTheirLastBatchIsDeleted() {
    submit(60);
    desk.act(VERB_CANCEL, queue("q"));
    assertThat(desk.deleteQueue("q")).isEqualTo(60);

    List<String> again = submit(60);
    assertThat(desk.get(again.getLast()).getSpec()).isEqualTo(spec(59).build());
    assertThat(desk.count(queue("q").putWhere("state", "queued"))).isEqualTo(60);
  }

  @Test
  void aCallMayMixSingleJobsWithRunsOfLikeOnes() {
    SubmitRequest.Builder request = SubmitRequest.newBuilder().setKey("mixed");
    IntStream.of(1, 2, 2, 3, 4, 5, 5, 5, 6).forEach(number -> request.addJobs(spec(number)));
    List<String> ids = desk.submit(request);

    assertThat(ids).doesNotHaveDuplicates().isEqualTo(desk.submit(request));
    assertThat(ids.stream().map(id -> desk.get(id).getSpec())).isEqualTo(request.getJobsList());
  }

  @Test
  void whatIsAJobsOwnIsCheckedThoughItsSettingsAreKnown() {
    submit(10);

    assertRefused(400, () -> desk.submit(spec(1).putEnv("SQUALL_X", ""))).contains("Squall's own");
    assertRefused(400, () -> desk.submit(spec(1).addSecrets("SEED"))).contains("both a secret");
    assertRefused(400, () -> desk.submit(spec(1).putTags("", "x"))).contains("no name");
    assertRefused(413, () -> desk.submit(spec(1).putEnv("X", "x".repeat(2 << 20))));
  }

  /** Each has a key, so those that were submitted before are only repeated. */
  private List<String> submit(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> SubmitRequest.newBuilder().setKey("key " + i).addJobs(spec(i)))
        .map(request -> desk.submit(request).getFirst())
        .toList();
  }

  private static JobSpec.Builder spec(int number) {
    JobSpec.Builder job = job("test", "" + number).setQueue("q").setSlots(1).setPriority(3);
    job.setName("case " + number).putTags("board", "" + number % 3).putEnv("SEED", "" + number);
    IntStream.range(0, 30).forEach(i -> job.putEnv("SETTING_" + i, "the same for all"));
    return job;
  }
}
