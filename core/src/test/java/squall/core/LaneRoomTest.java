package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.Filter;
import squall.core.proto.LaneRoom;
import squall.core.proto.Order;

/** A batch that is released while there is no room for one of its lanes. */
class LaneRoomTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void itTakesNoOtherJobsPlaceInALaneThatItHadLeft() {
    List<JobId> later = releaseWithoutRoom();

    assertThat(partition.lease(1_000)).map(partition::id).containsAll(later).hasSize(103);
    partition.order(Order.newBuilder().setLaneRoom(LaneRoom.LANE_ROOM_FOR_ALL));
    assertThat(partition.lease(1_000)).hasSize(4);
  }

  @Test
  void anEntryOfFormat3GrantsWhatItDidThen() {
    partition.format = 3;
    List<JobId> later = releaseWithoutRoom();

    assertThat(partition.lease(1_000))
        .map(partition::id)
        .doesNotContainAnyElementsOf(later)
        .hasSize(103);
  }

  /** Returns the three jobs that wait behind three of its four. */
  private List<JobId> releaseWithoutRoom() {
    IntStream.range(0, 100).forEach(lane -> partition.submitOne(spec().setPriority(-1 - lane)));
    long batch = partition.submit(TestPartition.jobs(spec(), 4));
    List<JobId> later = IntStream.range(0, 3).mapToObj(_ -> partition.submitOne(spec())).toList();
    Filter.Builder one = Filter.newBuilder().setIndexes("0");
    partition.act(
        batch, Act.newBuilder().setVerb(Verb.VERB_PRIORITIZE).setPriority(7).setFilter(one));
    partition.act(batch, Act.newBuilder().setVerb(Verb.VERB_HOLD));
    partition.order(Order.newBuilder().setLaneRoom(LaneRoom.LANE_ROOM_NONE));
    partition.act(batch, Act.newBuilder().setVerb(Verb.VERB_RELEASE));
    return later;
  }
}
