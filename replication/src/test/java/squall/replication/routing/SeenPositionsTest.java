package squall.replication.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.replication.wire.CommitPosition;

class SeenPositionsTest {
  private final SeenPositions seen = new SeenPositions(3);

  /** A short note has only the first few, and servers that go back lose the latest work. */
  @Test
  void theLatestWorkComesFirstWhateverWasReadSince() {
    for (int group = 0; group < 3; group++) {
      answer(group, 5, group);
    }
    answer(1, 6, 10);
    answer(2, 5, 20);
    answer(0, 5, 30);

    assertThat(seen.all()).map(CommitPosition::getGroup).containsExactly(1, 2, 0);
  }

  @Test
  void theListIsTheSameUntilAnAnswerOrACallerAddsToIt() {
    answer(0, 5, 0);
    var first = seen.all();
    answer(0, 5, 10);
    seen.require(CommitPosition.newBuilder().setIndex(4).setCheck(7).build());
    assertThat(seen.all()).isSameAs(first);

    answer(0, 6, 20);
    assertThat(seen.all()).map(CommitPosition::getIndex).containsExactly(6L);
    seen.require(CommitPosition.newBuilder().setIndex(9).build());
    assertThat(seen.all()).map(CommitPosition::getIndex).containsExactly(9L, 6L);
  }

  private void answer(int group, long index, long nowMs) {
    CommitPosition position = CommitPosition.newBuilder().setGroup(group).setIndex(index).build();
    seen.answered(group, position, seen.required(group), nowMs);
  }
}
