package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.common.collect.Iterables;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.proto.Act;
import squall.core.proto.Filter;
import squall.core.proto.LaneHint;
import squall.core.proto.SweepDefinition;

class SlicesTest {
  private static final int SLICE_MS = 2_000;

  private final TestPartition shard = new TestPartition();

  private long submit(int total) {
    var sweep = SweepDefinition.newBuilder().setTotal(total).setIndexes("1-" + total);
    return shard.submit(
        TestPartition.sweep(spec().setCheckpointSignal("USR1").setSliceMs(SLICE_MS), sweep));
  }

  private LaneHint lane() {
    return Iterables.getOnlyElement(shard.hints().getLanesList());
  }

  private void act(long sweep, Verb verb, String indexes) {
    shard.act(
        sweep, Act.newBuilder().setVerb(verb).setFilter(Filter.newBuilder().setIndexes(indexes)));
  }

  private void prioritize(long sweep, String indexes, int priority) {
    Act.Builder act = Act.newBuilder().setVerb(Verb.VERB_PRIORITIZE).setPriority(priority);
    shard.act(sweep, act.setFilter(Filter.newBuilder().setIndexes(indexes)));
  }

  @Test
  void interruptedJobsStartFirstThenNewOnesThenThoseThatHaveRunLeast() {
    submit(6);
    List<Lease> first = shard.lease(4);
    shard.advance(SLICE_MS);
    shard.endSlice(first.get(2));
    shard.advance(SLICE_MS);
    shard.endSlice(first.get(0));
    shard.advance(SLICE_MS);
    shard.endSlice(first.get(1));
    shard.release(first.get(3));

    List<Lease> again = shard.lease(6);

    assertThat(again).map(Lease::getIndex).containsExactly(4, 5, 6, 3, 1, 2);
    assertThat(again.getLast().getHeldMs()).isEqualTo(3 * SLICE_MS);
  }

  @Test
  void aSlicedJobKeepsItsPlaceThroughAHoldAndLeavesItWhenCancelled() {
    long sweep = submit(5);
    List<Lease> first = shard.lease(3);
    shard.advance(SLICE_MS);
    first.forEach(shard::endSlice);
    act(sweep, Verb.VERB_HOLD, "2,5");
    act(sweep, Verb.VERB_CANCEL, "1");
    assertThat(shard.lease().getIndex()).isEqualTo(4);
    assertThat(lane().getSliceTakers()).isEqualTo(1);

    act(sweep, Verb.VERB_RELEASE, "");

    assertThat(shard.lease(9)).map(Lease::getIndex).containsExactly(5, 2, 3);
  }

  @Test
  void aJobThatRanAtAnotherPriorityComesBackBehindTheNewOnes() {
    long sweep = submit(5);
    shard.lease();
    prioritize(sweep, "3", 1);
    Lease urgent = shard.lease();
    assertThat(urgent.getIndex()).isEqualTo(3);
    prioritize(sweep, "3", 0);
    shard.advance(SLICE_MS);

    shard.endSlice(urgent);

    assertThat(shard.lease(9)).map(Lease::getIndex).containsExactly(2, 4, 5, 3);
  }

  @Test
  void aLargeSweepAsksForSlicesOnlyOnceTwoWaitForEachThatRuns() {
    long sweep = submit(3_000_000);
    shard.lease(1_000);
    assertThat(lane().getSliceTakers()).isZero();

    act(sweep, Verb.VERB_HOLD, "3002-3000000");
    assertThat(lane().getSliceTakers()).isZero();

    act(sweep, Verb.VERB_CANCEL, "3001");
    assertThat(lane().getSliceTakers()).isEqualTo(2_000);
  }
}
