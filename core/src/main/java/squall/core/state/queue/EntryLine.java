package squall.core.state.queue;

import org.jspecify.annotations.Nullable;
import squall.core.proto.LaneEntry;

/** Some of a {@link Lane}'s entries, in order. Only the first need be in memory. */
sealed interface EntryLine permits LineByArrival, LineByAge {
  @Nullable LaneEntry first();

  void removeFirst();

  /** Deletes what it has stored. */
  void discard();
}
