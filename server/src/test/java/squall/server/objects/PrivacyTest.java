package squall.server.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.DownloadRequest;
import squall.api.FollowRequest;
import squall.api.GetJobsRequest;
import squall.api.GetSweepRequest;
import squall.api.Input;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.ListJobsRequest;
import squall.api.ListSweepsRequest;
import squall.api.ReadObjectRequest;
import squall.api.RerunRequest;
import squall.api.Role;
import squall.api.Selector;
import squall.api.Stored;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Token;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.jobs.JobsService;

/** What a token reads of a queue where it may not submit. */
class PrivacyTest {
  private static final String VALUE = "made-up-4711";
  private static final List<Token> STRANGERS =
      List.of(
          token(Role.ROLE_USER, "a-"),
          token(Role.ROLE_READ_ONLY, ""),
          token(Role.ROLE_AUTOSCALER, ""));
  private static final Token OWNER = token(Role.ROLE_USER, "b-");

  private final Depot depot = new Depot();
  private final TestCluster cluster = depot.cluster;
  private final JobsService jobs = cluster.front(0).jobs();
  private final Input input = depot.input("firmware");
  private final JobSpec spec =
      job("b-release", input).putEnv("LOGIN", VALUE).addOutputs("out").build();
  private final String sweep = sweep(spec);
  private final JobRequest job = JobRequest.newBuilder().setId(sweep + ":1").build();

  private static Token token(Role role, String prefix) {
    return Token.newBuilder().setName("t").setRole(role).setQueuePrefix(prefix).build();
  }

  private static JobSpec.Builder job(String queue, Input input) {
    return JobSpec.newBuilder().addCommand("true").setQueue(queue).addInputs(input);
  }

  private String sweep(JobSpec job) {
    var request = SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1").build();
    return cluster.call(jobs::submitSweep, request).getId();
  }

  private List<String> replies(Token token) {
    cluster.useToken(token);
    return Stream.<Message>of(
            cluster.call(jobs::getJob, job),
            cluster.call(jobs::getJobs, GetJobsRequest.newBuilder().addIds(job.getId()).build()),
            cluster.call(jobs::listJobs, ListJobsRequest.getDefaultInstance()),
            cluster.call(jobs::listJobs, ListJobsRequest.newBuilder().setEncoded(true).build()),
            cluster.call(jobs::follow, FollowRequest.getDefaultInstance()),
            cluster.call(jobs::getSweep, GetSweepRequest.newBuilder().setId(sweep).build()),
            cluster.call(jobs::listSweeps, ListSweepsRequest.getDefaultInstance()))
        .map(reply -> new String(reply.toByteArray(), ISO_8859_1))
        .toList();
  }

  private void assertOnlyForItsOwner(Runnable read) {
    cluster.useToken(OWNER);
    read.run();
    for (Token stranger : STRANGERS) {
      cluster.useToken(stranger);
      assertThatThrownBy(read::run).hasMessageContaining("PERMISSION_DENIED");
    }
  }

  private void assertOnlyForItsOwner(String object) {
    var download = DownloadRequest.newBuilder().addNames(object).build();
    var read = ReadObjectRequest.newBuilder().setName(object).setBytes(1).build();
    assertOnlyForItsOwner(() -> depot.call(ObjectsService::download, download));
    assertOnlyForItsOwner(() -> depot.call(ObjectsService::readObject, read));
  }

  @Test
  void everyReplyHasAVariablesNameAndOnlyItsOwnersHasTheValue() {
    depot.finish(depot.lease(), 0);
    cluster.call(
        jobs::submit,
        SubmitRequest.newBuilder().addJobs(spec.toBuilder().clearInputs().clearOutputs()).build());

    assertThat(replies(OWNER))
        .allMatch(reply -> reply.contains(VALUE) && !reply.contains("(hidden)"));
    for (Token stranger : STRANGERS) {
      assertThat(replies(stranger))
          .allSatisfy(
              reply -> assertThat(reply).contains("LOGIN", "(hidden)").doesNotContain(VALUE));
    }
  }

  @Test
  void aJobWhoseValuesAreHiddenSaysSoAndCannotBeSubmitted() {
    String id = depot.lease().getJobId();
    cluster.useToken(STRANGERS.getFirst());
    JobSpec seen = cluster.call(jobs::getJob, JobRequest.newBuilder().setId(id).build()).getSpec();
    cluster.useToken(OWNER);

    assertThat(seen.getEnvHidden()).isTrue();
    assertThat(
            cluster
                .call(jobs::getJob, JobRequest.newBuilder().setId(id).build())
                .getSpec()
                .hasEnvHidden())
        .isFalse();
    var again = SubmitRequest.newBuilder().addJobs(seen).build();
    assertThatThrownBy(() -> cluster.call(jobs::submit, again)).hasMessageContaining("envHidden");
  }

  @Test
  void checkpointsAndFilesAreRefusedEvenToOneWhoNamesTheLease() {
    Lease lease = depot.lease();
    String checkpoint = depot.save(lease, 1).getName();
    DownloadRequest asItsWorker =
        DownloadRequest.newBuilder()
            .addNames(checkpoint)
            .setJobId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .build();

    assertOnlyForItsOwner(() -> cluster.call(jobs::getCheckpoint, job));
    assertOnlyForItsOwner(() -> cluster.call(jobs::getFiles, job));
    assertOnlyForItsOwner(() -> depot.call(ObjectsService::download, asItsWorker));
    assertOnlyForItsOwner(checkpoint);
    assertOnlyForItsOwner(Depot.object(input.getFiles()));

    cluster.useToken(token(Role.ROLE_WORKER, ""));
    cluster.call(jobs::getFiles, job);
    depot.call(ObjectsService::download, asItsWorker);
    assertOnlyForItsOwner(depot.finish(lease, 0));
  }

  @Test
  void noRerunOfAStrangerTakesAnUploadAsItsInput() {
    cluster.call(
        jobs::act,
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_HOLD)
            .setSelector(Selector.newBuilder().setQueue(spec.getQueue()))
            .build());
    var inEveryPartition = SubmitSweepRequest.newBuilder().setJob(spec).setIndexes("1-100000");
    cluster.call(jobs::submitSweep, inEveryPartition.build());
    cluster.useToken(STRANGERS.getFirst());
    String own = sweep(job("a-main", depot.input("own")).build());
    RerunRequest rerun =
        RerunRequest.newBuilder()
            .setSelector(Selector.newBuilder().setId(own))
            .addInputs(input)
            .build();
    depot.complete(depot.lease(), 1, Stored.newBuilder());

    assertThatThrownBy(() -> cluster.call(jobs::rerun, rerun))
        .hasMessageContaining("another token's");
  }

  @Test
  void noJobOfAStrangerTakesTheOutputsAsItsInput() {
    depot.finish(depot.lease(), 0);
    cluster.useToken(STRANGERS.getFirst());
    String own = sweep(job("a-main", depot.input("own")).build());
    Lease lease = depot.lease();
    depot.complete(lease, 1, Stored.newBuilder());
    JobSpec thief = job("a-main", Depot.from(sweep)).build();
    RerunRequest rerun =
        RerunRequest.newBuilder()
            .setSelector(Selector.newBuilder().setId(own))
            .addInputs(Depot.from(sweep))
            .build();

    List<Runnable> routes =
        List.of(
            () -> sweep(thief),
            () -> cluster.call(jobs::submit, SubmitRequest.newBuilder().addJobs(thief).build()),
            () -> cluster.call(jobs::rerun, rerun));
    routes.forEach(
        route -> assertThatThrownBy(route::run).hasMessageContaining("where it may submit"));

    cluster.useToken(OWNER);
    assertThat(sweep(job("b-tests", Depot.from(sweep)).build())).isNotEmpty();
  }

  @Test
  void aStrangerMayRepeatAJobThatWasGivenTheOutputsButNotChangeIt() {
    depot.finish(depot.lease(), 0);
    cluster.useToken(token(Role.ROLE_ADMIN, ""));
    Input byRow = Depot.from(sweep).toBuilder().setPath("1/{file}").build();
    var given = SubmitSweepRequest.newBuilder().setJob(job("a-main", byRow));
    given.addProductBuilder().setName("file").addValues("public");
    String id = cluster.call(jobs::submitSweep, given.build()).getId();
    depot.complete(depot.lease(), 1, Stored.newBuilder());
    cluster.useToken(STRANGERS.getFirst());
    var rerun = RerunRequest.newBuilder().setSelector(Selector.newBuilder().setId(id));

    RerunRequest other = rerun.clone().putSet("file", "secret").setReuse(true).build();
    assertThatThrownBy(() -> cluster.call(jobs::rerun, other))
        .hasMessageContaining("where it may submit");
    assertThat(cluster.call(jobs::rerun, rerun.build()).getTotal()).isEqualTo(1);
  }
}
