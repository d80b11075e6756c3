package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_DELETE;
import static squall.api.Verb.VERB_HOLD;
import static squall.api.Verb.VERB_RELEASE;
import static squall.api.Verb.VERB_UPDATE;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.EnumSource.Mode;
import squall.api.ActRequest;
import squall.api.ExecRequest;
import squall.api.Job;
import squall.api.JobChanges;
import squall.api.PreviewRequest;
import squall.api.Right;
import squall.api.Role;
import squall.api.RowSet;
import squall.api.Selector;
import squall.api.SetFleetRequest;
import squall.api.SetQueueRequest;
import squall.api.StageRowsRequest;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Token;
import squall.api.Verb;

/** A token changes only what its rights reach, however it names the jobs. */
class RightsTest {
  private final Desk desk = new Desk();

  private static Token.Builder ownOnly(String name) {
    return Token.newBuilder().setName(name).setRole(Role.ROLE_USER).setOwnOnly(true);
  }

  private void as(Token.Builder token) {
    desk.cluster.useToken(token.build());
  }

  /** A single job, a small sweep, and one that is spread over the partitions. */
  private List<String> submitAs(String name) {
    as(ownOnly(name));
    return List.of(
        desk.submit(job("x").putTags("board", "a")),
        desk.submit(array("1-3").setJob(job("x").putTags("board", "a"))),
        desk.submit(array("1-1100").setJob(job("x").putTags("board", "a"))));
  }

  private static ActRequest.Builder action(Verb verb, Selector.Builder selector) {
    ActRequest.Builder request = ActRequest.newBuilder().setVerb(verb).setSelector(selector);
    return switch (verb) {
      case VERB_FAIL, VERB_WAIVE, VERB_WAIVE_LOSS -> request.setReason("why");
      case VERB_UPDATE -> request.setChanges(JobChanges.newBuilder().setRetries(7));
      case VERB_PRIORITIZE -> request.setPriority(-1);
      case VERB_DELETE -> selector.getId().isEmpty() ? request.setOlderThanMs(0) : request;
      default -> request;
    };
  }

  private List<Job> jobsOf(String name) {
    return desk.list(queue("default"), 5_000).stream()
        .filter(job -> job.getSubmittedBy().equals(name))
        .toList();
  }

  @ParameterizedTest
  @EnumSource(
      mode = Mode.EXCLUDE,
      names = {"VERB_UNSPECIFIED", "UNRECOGNIZED"})
  void noActionTouchesATeammatesJobs(Verb verb) {
    List<String> bens = submitAs("ben");
    assertThat(desk.lease(2)).hasSize(2);
    desk.act(VERB_HOLD, id(bens.getLast() + ":1000"));
    submitAs("ana");
    List<Job> before = jobsOf("ben");

    for (String id : bens.subList(verb == Verb.VERB_WAIVE_LOSS ? 1 : 0, bens.size())) {
      assertRefused(403, () -> desk.act(action(verb, id(id))));
    }
    if (List.of(VERB_DELETE, Verb.VERB_WAIVE, Verb.VERB_WAIVE_LOSS).contains(verb)) {
      assertRefused(403, () -> desk.act(action(verb, queue("default"))))
          .contains("lacks the right");
    } else {
      assertRefused(403, () -> desk.act(action(verb, id(bens.getLast() + ":5"))))
          .contains("'ben' submitted this");
      desk.act(action(verb, queue("default").putWhere("board", "a")));
      assertThat(desk.call(JobsService::act, action(verb, queue("default")).build()).getOwnOnly())
          .isTrue();
    }

    assertThat(jobsOf("ben")).hasSize(1_104).isEqualTo(before);
  }

  @Test
  void anActionOnAQueueTakesTheTokensOwnJobsAndLeavesTheQueueOpen() {
    submitAs("ben");
    submitAs("ana");
    PreviewRequest preview =
        PreviewRequest.newBuilder().setVerb(VERB_CANCEL).setSelector(queue("default")).build();

    assertThat(desk.call(JobsService::preview, preview).getJobs()).isEqualTo(1_104);
    assertThat(desk.act(action(VERB_UPDATE, queue("default")))).isEqualTo(1_104);
    assertThat(desk.act(VERB_HOLD, queue("default"))).isEqualTo(1_104);
    assertThat(desk.run(_ -> 0)).hasSize(1_104);
    assertThat(desk.act(VERB_CANCEL, queue("default"))).isEqualTo(1_104);
  }

  @Test
  void aHoldOfTheWholeQueueOutlastsItsRelease() {
    desk.act(VERB_HOLD, queue("default"));
    submitAs("ana");

    desk.act(VERB_RELEASE, queue("default"));

    assertThat(desk.lease(1)).isEmpty();
  }

  @Test
  void neitherAnothersPreviewNorItsKeyWidensOrNarrowsAnAction() {
    submitAs("ben");
    submitAs("ana");
    Token.Builder lead = Token.newBuilder().setName("lead");
    as(lead);
    var preview = PreviewRequest.newBuilder().setVerb(VERB_CANCEL).setSelector(queue("default"));
    ActRequest.Builder cancel =
        action(VERB_CANCEL, queue("default"))
            .setKey("k")
            .setPreview(desk.call(JobsService::preview, preview.build()).getPreview());

    as(ownOnly("ana"));
    assertThat(desk.act(cancel)).isEqualTo(1_104);
    as(lead);
    assertThat(desk.act(cancel)).isEqualTo(1_104);
    assertThat(desk.lease(1)).isEmpty();
  }

  @Test
  void aTeammateWhoUsesAKeyFirstNeitherOwnsNorFillsItsSweep() {
    RowSet rows = RowSet.newBuilder().addColumns("test").setCount(1).setDigest("d").build();
    var sweep = SubmitSweepRequest.newBuilder().setKey("release").setJob(job("x")).setRows(rows);
    Set<String> ids = new HashSet<>();

    for (Token.Builder token :
        List.of(ownOnly("ben"), ownOnly("ana"), ownOnly("lead").setOwnOnly(false))) {
      as(token);
      var stage = StageRowsRequest.newBuilder().setKey("release").setRowSet(rows);
      stage.addRowsBuilder().addValues(token.getName());
      desk.call(JobsService::stageRows, stage.build());
      String id = desk.submit(sweep);
      var single = SubmitRequest.newBuilder().setKey("one").addJobs(job("x"));

      assertThat(desk.submit(sweep)).isEqualTo(id);
      assertThat(desk.get(id + ":1").getParamsMap()).containsEntry("test", token.getName());
      assertThat(desk.submit(single)).isEqualTo(desk.submit(single));
      ids.addAll(List.of(id, desk.submit(single).getFirst()));
    }

    assertThat(ids).hasSize(6);
    as(ownOnly("ci").setOwnOnly(false));
    assertThat(ids).contains(desk.submit(sweep));
  }

  @Test
  void aTeammatesFailureCannotBeRerunAway() {
    as(ownOnly("ben"));
    String sweep = desk.submit(array("1-2"));
    desk.run(_ -> 1);

    as(ownOnly("ana").addMay(Right.RIGHT_WAIVE));
    assertRefused(403, () -> desk.rerun(id(sweep))).contains("'ben' submitted this");
    assertRefused(403, () -> desk.call(JobsService::cancelJob, request(sweep + ":1")));
    as(ownOnly("ben"));
    assertThat(desk.count(id(desk.rerun(id(sweep))))).isEqualTo(2);
  }

  @Test
  void toWaiveOrDeleteEvenItsOwnJobsTakesARightWhichThenHoldsForAnybodysInItsQueues() {
    as(ownOnly("ben"));
    String sweep = desk.submit(array("1-2"));
    desk.run(_ -> 1);
    assertRefused(403, () -> desk.waive(id(sweep), "mine")).contains("lacks the right 'waive'");
    assertRefused(403, () -> desk.act(VERB_DELETE, id(sweep))).contains("right 'delete'");

    as(ownOnly("ana").addMay(Right.RIGHT_WAIVE).setQueuePrefix("fw-"));
    assertRefused(403, () -> desk.waive(id(sweep), "known")).contains("'fw-'");
    as(ownOnly("ana").addMay(Right.RIGHT_WAIVE));
    assertThat(desk.waive(queue("default"), "known")).isEqualTo(2);
    assertRefused(403, () -> desk.act(VERB_DELETE, id(sweep)));
    as(ownOnly("ana").addMay(Right.RIGHT_DELETE));
    assertThat(desk.act(VERB_DELETE, id(sweep))).isEqualTo(2);
  }

  @Test
  void aUsersTokenFromBeforeTheseRightsWaivesAndDeletesButDoesNotExec() {
    String sweep = desk.submit(array("1-2"));
    desk.run(_ -> 1);
    as(Token.newBuilder().setName("ana").setRole(Role.ROLE_USER));

    var exec = ExecRequest.newBuilder().setId(sweep + ":1").addCommand("ls").build();
    assertRefused(403, () -> desk.call(JobsService::exec, exec)).contains("right 'exec'");
    assertThat(desk.waive(id(sweep), "known")).isEqualTo(2);
    assertThat(desk.act(VERB_DELETE, id(sweep))).isEqualTo(2);
  }

  @Test
  void itSteersNeitherQueuesNorTheFleet() {
    as(ownOnly("ana"));
    var fleets = desk.cluster.front(0).fleets();

    var cap = SetQueueRequest.newBuilder().setName("default").setMaxRunning(1).build();
    assertRefused(403, () -> desk.cluster.call(fleets::setQueue, cap));
    var brake = SetFleetRequest.newBuilder().setBraked(true).build();
    assertRefused(403, () -> desk.cluster.call(fleets::setFleet, brake));
  }

  @Test
  void aLoginIsKnownByItsIdAndNeverByItsLabel() {
    as(ownOnly("ana:one"));
    String sweep = desk.submit(array("1-2"));

    for (String other : List.of("ana:two", "ana", "one")) {
      as(ownOnly(other));
      assertRefused(403, () -> desk.act(VERB_CANCEL, id(sweep)));
      assertThat(desk.act(VERB_CANCEL, queue("default"))).isZero();
    }
    as(ownOnly("renamed:one"));
    assertThat(desk.act(VERB_HOLD, id(sweep))).isEqualTo(2);
    assertThat(desk.act(VERB_CANCEL, queue("default"))).isEqualTo(2);
  }
}
