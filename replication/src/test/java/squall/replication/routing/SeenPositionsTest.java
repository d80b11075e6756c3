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

  private void answer(int group, long index, long nowMs) {
    CommitPosition position = CommitPosition.newBuilder().setGroup(group).setIndex(index).build();
    seen.answered(group, position, seen.required(group), nowMs);
  }
}
