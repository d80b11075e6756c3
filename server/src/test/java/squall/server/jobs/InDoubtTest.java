package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import com.google.protobuf.Message;
import io.grpc.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Exported;
import squall.api.FollowRequest;
import squall.api.GetJobsRequest;
import squall.api.JobCounts;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.ListJobsRequest;
import squall.api.Release;
import squall.api.ReleaseRequest;
import squall.api.Selector;
import squall.api.Verb;
import squall.server.host.transport.OlderClients;
import squall.server.host.transport.Outgoing;

/** A job skips itself, and then the holder of its lost lease tells that it had failed. */
class InDoubtTest {
  private static final int SKIP = 77;

  private final Desk desk = new Desk();
  private final JobSpec.Builder test = job("test").setQueue("q").addSkipOn(SKIP);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itPassesNoGateUntilItIsWaived(boolean inASweep) {
    String id = inASweep ? desk.submit(array("1").setJob(test)) : desk.submit(test);
    Lease lost = skipAfterALoss();
    assertThat(gates(id, lost)).containsOnly(true);

    tellOfFailure(lost);
    assertThat(gates(id, lost)).containsOnly(false);

    assertThat(desk.waive(id(id), "known")).isOne();
    assertThat(gates(id, lost)).containsOnly(true);
    assertThat(desk.get(lost.getJobId()).getFlaky()).isTrue();
  }

  @Test
  void aPlainRerunTakesItAndOnlyItsPassEndsTheDoubt() {
    String sweep = desk.submit(array("1").setJob(test));
    tellOfFailure(skipAfterALoss());

    String skipped = desk.rerun(id(sweep));
    desk.run(_ -> SKIP);
    assertThat(passes(id(skipped))).isFalse();
    assertThat(passes(id(sweep).setWithReruns(true))).isFalse();

    desk.rerun(id(sweep));
    desk.run(_ -> 0);
    assertThat(passes(id(sweep).setWithReruns(true))).isTrue();
    assertThat(isFollowed(sweep)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportFromBeforeThatWordDeletesNothing(boolean inASweep) {
    String id = inASweep ? desk.submit(array("1").setJob(test)) : desk.submit(test);
    tellOfFailure(skipAfterALoss());
    var delete = ActRequest.newBuilder().setVerb(Verb.VERB_DELETE).setSelector(id(id));
    Exported.Builder export = Exported.newBuilder().setApiLevel(Release.API_LEVEL);

    assertRefused(409, () -> desk.act(delete.setExported(export))).contains("late failure");
    assertRefused(409, () -> desk.act(delete.setExported(export.setWithLateWords(1))));
    assertThat(desk.act(delete.setExported(export.setInDoubt(1)))).isOne();
    assertThat(isFollowed(desk.submit(job("other").setQueue("q")))).isTrue();
    assertThat(passes(Desk.queue("q"))).isTrue();
  }

  /** The command of f2ec0117 lacks the fields that tell of the doubt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAnEarlierCommandPassIt(boolean inASweep) {
    String id = inASweep ? desk.submit(array("1").setJob(test)) : desk.submit(test);
    Lease lost = skipAfterALoss();
    assertThat(readsOfAnEarlierCommand(lost.getJobId())).allMatch(Status::isOk);

    tellOfFailure(lost);
    assertThat(readsOfAnEarlierCommand(lost.getJobId()))
        .map(Status::getDescription)
        .allSatisfy(it -> assertThat(it).contains(lost.getJobId() + " is in doubt", "Upgrade it"));

    desk.waive(id(id), "known");
    assertThat(readsOfAnEarlierCommand(lost.getJobId())).allMatch(Status::isOk);
  }

  private List<Status> readsOfAnEarlierCommand(String job) {
    var some = GetJobsRequest.newBuilder().addIds(job);
    var list = ListJobsRequest.newBuilder().setSelector(Desk.queue("q"));
    var follow = FollowRequest.newBuilder().setSelector(Desk.queue("q"));
    return Stream.<Message>of(
            desk.call(JobsService::getJob, Desk.request(job)),
            desk.call(JobsService::getJobs, some.build()),
            desk.call(JobsService::getJobs, some.setBrief(true).build()),
            desk.call(JobsService::listJobs, list.build()),
            desk.call(JobsService::listJobs, list.setEncoded(true).build()),
            desk.call(JobsService::follow, follow.build()),
            desk.call(JobsService::follow, follow.setBrief(true).build()))
        .flatMap(InDoubtTest::inBothForms)
        .map(OlderClients::check)
        .toList();
  }

  private static Stream<Outgoing> inBothForms(Message reply) {
    return Stream.of(
        Outgoing.of(reply), new Outgoing(reply.getDefaultInstanceForType(), reply.toByteString()));
  }

  private Lease skipAfterALoss() {
    Lease lost = desk.lease(1).getFirst();
    desk.cluster.advance(60_000);
    assertThat(desk.run(_ -> SKIP)).hasSize(1);
    return lost;
  }

  private void tellOfFailure(Lease lost) {
    var word = ReleaseRequest.newBuilder().setId(lost.getJobId()).setEpoch(lost.getEpoch());
    word.setFailedUnheard(true).setExitCode(1);
    var _ = desk.cluster.refusal(desk.cluster.front(0).leases()::release, word.build());
  }

  private List<Boolean> gates(String id, Lease run) {
    return List.of(
        passes(id(id)),
        passes(Desk.queue("q")),
        JobCounts.allSucceeded(JobCounts.of(desk.get(run.getJobId()))),
        isFollowed(id));
  }

  private boolean passes(Selector.Builder selector) {
    return JobCounts.allSucceeded(desk.call(JobsService::count, selector.build()));
  }

  private boolean isFollowed(String id) {
    desk.run(_ -> 0);
    String next = desk.submit(job("ship").setAfter(id));
    desk.cluster.advance(1_000);
    desk.run(_ -> 0);
    return desk.get(next).getState() == JobState.JOB_STATE_SUCCEEDED;
  }
}
