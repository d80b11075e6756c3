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

  private final TestPartition partition = new TestPartition();

  private long submit(int total) {
    var sweep = SweepDefinition.newBuilder().setTotal(total).setIndexes("1-" + total);
    return partition.submit(
        TestPartition.sweep(spec().setCheckpointSignal("USR1").setSliceMs(SLICE_MS), sweep));
  }

  private LaneHint lane() {
    return Iterables.getOnlyElement(partition.hints().getLanesList());
  }

  private void act(long sweep, Verb verb, String indexes) {
    partition.act(
        sweep, Act.newBuilder().setVerb(verb).setFilter(Filter.newBuilder().setIndexes(indexes)));
  }

  private void prioritize(long sweep, String indexes, int priority) {
    Act.Builder act = Act.newBuilder().setVerb(Verb.VERB_PRIORITIZE).setPriority(priority);
    partition.act(sweep, act.setFilter(Filter.newBuilder().setIndexes(indexes)));
  }

  @Test
  void interruptedJobsStartFirstThenNewOnesThenThoseThatHaveRunLeast() {
    submit(6);
    List<Lease> first = partition.lease(4);
    partition.advance(SLICE_MS);
    partition.endSlice(first.get(2));
    partition.advance(SLICE_MS);
    partition.endSlice(first.get(0));
    partition.advance(SLICE_MS);
    partition.endSlice(first.get(1));
    partition.release(first.get(3));

    List<Lease> again = partition.lease(6);

    assertThat(again).map(Lease::getIndex).containsExactly(4, 5, 6, 3, 1, 2);
    assertThat(again.getLast().getHeldMs()).isEqualTo(3 * SLICE_MS);
  }

  @Test
  void aSlicedJobKeepsItsPlaceThroughAHoldAndLeavesItWhenCancelled() {
    long sweep = submit(5);
    List<Lease> first = partition.lease(3);
    partition.advance(SLICE_MS);
    first.forEach(partition::endSlice);
    act(sweep, Verb.VERB_HOLD, "2,5");
    act(sweep, Verb.VERB_CANCEL, "1");
    assertThat(partition.lease().getIndex()).isEqualTo(4);
    assertThat(lane().getSliceTakers()).isEqualTo(1);

    act(sweep, Verb.VERB_RELEASE, "");

    assertThat(partition.lease(9)).map(Lease::getIndex).containsExactly(5, 2, 3);
  }

  @Test
  void aJobThatRanAtAnotherPriorityComesBackBehindTheNewOnes() {
    long sweep = submit(5);
    partition.lease();
    prioritize(sweep, "3", 1);
    Lease urgent = partition.lease();
    assertThat(urgent.getIndex()).isEqualTo(3);
    prioritize(sweep, "3", 0);
    partition.advance(SLICE_MS);

    partition.endSlice(urgent);

    assertThat(partition.lease(9)).map(Lease::getIndex).containsExactly(2, 4, 5, 3);
  }

  @Test
  void aLargeSweepAsksForSlicesOnlyOnceTwoWaitForEachThatRuns() {
    long sweep = submit(3_000_000);
    partition.lease(1_000);
    assertThat(lane().getSliceTakers()).isZero();

    act(sweep, Verb.VERB_HOLD, "3002-3000000");
    assertThat(lane().getSliceTakers()).isZero();

    act(sweep, Verb.VERB_CANCEL, "3001");
    assertThat(lane().getSliceTakers()).isEqualTo(2_000);
  }
}
