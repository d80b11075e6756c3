package squall.server.jobs;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.queue;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Job;
import squall.api.PreviewReply;
import squall.api.PreviewRequest;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.Verb;
import squall.core.model.BatchIds;
import squall.core.proto.BatchRanges;
import squall.core.proto.Previewed;

final class PreviewsTest {
  private final Desk desk = new Desk();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void anActionChangesJustThosePreviewedJobsThatItStillCan(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String sweep = desk.submit(array(seed % 2 == 0 ? "1-1300" : "1-200"));
    for (int round = 0; round < 6; round++) {
      stir(random, sweep);
      Verb verb = List.of(Verb.VERB_WAIVE, Verb.VERB_HOLD, Verb.VERB_CANCEL).get(round % 3);
      Selector.Builder selector =
          random.nextBoolean() ? queue("default") : id(sweep).setIndexes("1-1300:" + (7 - round));
      Set<String> shown = changeable(verb, selector);
      PreviewReply preview = preview(verb, selector);
      assertThat(preview.getJobs()).isEqualTo(shown.size());

      stir(random, sweep);
      Set<String> before = changeable(verb, queue("default"));
      long changed = desk.act(heldTo(preview, verb, selector));

      Set<String> taken = Sets.difference(before, changeable(verb, queue("default")));
      assertThat(taken).isEqualTo(Sets.intersection(shown, before)).hasSize((int) changed);
    }
  }

  /** Jobs of each kind of batch come, and some pass, fail, are held and are released. */
  private void stir(SplittableRandom random, String sweep) {
    desk.submit(jobs(3, "default"));
    desk.submit(job("single"));
    desk.submit(array("1-5"));
    desk.end(desk.lease(random.nextInt(1, 12)), _ -> random.nextBoolean() ? "" : "broken");
    desk.act(
        random.nextBoolean() ? Verb.VERB_HOLD : Verb.VERB_RELEASE,
        id(sweep).setIndexes("1-1300:" + random.nextInt(2, 9)));
  }

  private Set<String> changeable(Verb verb, Selector.Builder selector) {
    return desk.list(selector, 1_000).stream()
        .filter(
            job ->
                switch (job.getState()) {
                  case JOB_STATE_FAILED -> verb == Verb.VERB_WAIVE && !job.hasWaiver();
                  case JOB_STATE_QUEUED ->
                      verb == Verb.VERB_CANCEL || (verb == Verb.VERB_HOLD && !job.getHeld());
                  default -> false;
                })
        .map(Job::getId)
        .collect(toSet());
  }

  @Test
  void holdsAndReleasesCountRunningJobs() {
    String sweep = desk.submit(array("1-6"));
    desk.lease(4);

    for (Verb verb : List.of(Verb.VERB_HOLD, Verb.VERB_RELEASE)) {
      PreviewReply preview = preview(verb, id(sweep));
      assertThat(preview.getJobs()).isEqualTo(6);
      assertThat(desk.act(heldTo(preview, verb, id(sweep)))).isEqualTo(6);
    }
  }

  @Test
  void aQueueOfManySubmissionsIsTakenInSlicesAndARepeatChangesNoMore() {
    for (int i = 0; i < 40; i++) {
      desk.submit(job("single").setPriority(i).setName("n"));
    }
    Selector.Builder named = queue("default").putWhere("name", "n");
    var cancel = heldTo(preview(Verb.VERB_CANCEL, named), Verb.VERB_CANCEL, named).setKey("k");
    desk.submit(job("single").setName("n"));

    assertThat(desk.act(cancel)).isEqualTo(40);
    assertThat(desk.act(cancel)).isEqualTo(40);
    assertThat(desk.count(queue("default").putWhere("state", "queued"))).isEqualTo(1);
  }

  @Test
  void aWaiverCoversTheOtherRunsThatItShowedAndNoLaterOne() {
    String sweep = desk.submit(array("1-2"));
    desk.run(index -> index == 1 ? 1 : 0);
    String first = desk.rerun(id(sweep));
    desk.run(_ -> 1);
    PreviewReply preview = preview(Verb.VERB_WAIVE, id(sweep));
    String second = desk.rerun(id(sweep));
    desk.run(_ -> 1);

    assertThat(preview.getJobs()).isEqualTo(2);
    assertThat(preview.getOtherRunIdsList()).containsExactly(first + ":1");
    assertThat(desk.act(heldTo(preview, Verb.VERB_WAIVE, id(sweep)))).isEqualTo(2);
    assertThat(desk.sweep(second).getWaived()).isZero();
  }

  @Test
  void aRerunTakesNoJobThatFailedAfterItsPreview() {
    String sweep = desk.submit(array("1-1100"));
    desk.end(desk.lease(3), _ -> "broken");
    Selector.Builder failed = id(sweep).putWhere("state", "failed");
    PreviewReply preview = preview(Verb.VERB_UNSPECIFIED, failed);
    desk.end(desk.lease(4), _ -> "broken");

    var request = RerunRequest.newBuilder().setSelector(failed).setPreview(preview.getPreview());
    assertThat(desk.call(JobsService::rerun, request.build()).getTotal()).isEqualTo(3);
  }

  @Test
  void aMadeUpPreviewReachesNothingOutsideTheSelector() {
    String sweep = desk.submit(array("1-5"));
    desk.submit(jobs(1, "other"));
    long batch = BatchIds.parseSweep(sweep, BatchIds.MAX_PARTITIONS).orElseThrow();
    var wild = BatchRanges.newBuilder().setBatch(batch).addAllSteps(List.of(0, -1, -1, -1, 7));
    var cancel =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_CANCEL)
            .setPreview(
                Previewed.newBuilder().setVersion(1).addBatches(wild).build().toByteString());

    assertThat(desk.act(cancel.setSelector(queue("other")))).isZero();
    assertThat(desk.act(cancel.setSelector(id(sweep).setIndexes("1-2")))).isEqualTo(2);
    assertRefused(400, () -> desk.act(cancel.setPreview(ByteString.copyFromUtf8("nonsense"))))
        .contains("`preview`");
    assertRefused(400, () -> preview(Verb.VERB_DELETE, id(sweep))).contains("only for");
  }

  private PreviewReply preview(Verb verb, Selector.Builder selector) {
    return desk.call(
        JobsService::preview,
        PreviewRequest.newBuilder().setVerb(verb).setSelector(selector).build());
  }

  private static ActRequest.Builder heldTo(
      PreviewReply preview, Verb verb, Selector.Builder selector) {
    return ActRequest.newBuilder()
        .setVerb(verb)
        .setSelector(selector)
        .setReason(verb == Verb.VERB_WAIVE ? "known" : "")
        .setPreview(preview.getPreview());
  }
}
