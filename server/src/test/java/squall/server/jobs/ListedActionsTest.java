package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.ActRequest;
import squall.api.Action;
import squall.api.ListActionsRequest;
import squall.api.Verb;

/** A sweep's list of actions, which its export holds, has those on its queue that changed it. */
final class ListedActionsTest {
  private final Desk desk = new Desk();

  @Test
  void aCancelIsListedForASweepThatCameBeforeItsRepeat() {
    assertThat(listedAfterARepeatedCancel(() -> {})).containsExactly("cancel");
  }

  /** See journal/bugs/hosts-5.md. */
  @Test
  @Tag("known-issue")
  void alsoIfAnotherActionPassedMeanwhile() {
    List<String> listed =
        listedAfterARepeatedCancel(() -> desk.act(Verb.VERB_CANCEL, queue("other")));

    assertThatThrownBy(() -> assertThat(listed).as("the sweep's actions").contains("cancel"))
        .hasMessageContaining("the sweep's actions");
  }

  private List<String> listedAfterARepeatedCancel(Runnable meanwhile) {
    var cancel =
        ActRequest.newBuilder().setVerb(Verb.VERB_CANCEL).setSelector(queue("q")).setKey("once");
    desk.cluster.partition(3).setDown(true);
    assertRefused(503, () -> desk.act(cancel));
    desk.cluster.partition(3).setDown(false);
    meanwhile.run();
    String sweep = desk.submit(array("1-5").setJob(job("test").setQueue("q")));

    assertThat(desk.act(cancel)).isEqualTo(5);

    var request = ListActionsRequest.newBuilder().setSelector(id(sweep)).build();
    return desk.call(JobsService::listActions, request).getActionsList().stream()
        .map(Action::getWhat)
        .toList();
  }
}
