package squall.server.board;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import squall.core.proto.QueueHint;

/** One queue in one partition. */
public final class QueuePart {
  final PartitionView partition;
  QueueHint hint = QueueHint.getDefaultInstance();
  long changedMs;
  int lanes;

  /** It had no {@link #room} when its queue last looked. */
  boolean closed;

  /** Jobs in this server's grants that are not yet answered. */
  int pending;

  /** Its lanes with startable jobs. Only a capped queue needs them in order. */
  @Nullable TreeSet<LaneView> inOrder;

  QueuePart(PartitionView partition) {
    this.partition = partition;
  }

  public int partition() {
    return partition.number;
  }

  public QueueHint hint() {
    return hint;
  }

  /** When, on this server's monotonic clock, its running jobs or permits last changed. */
  public long changedMs() {
    return changedMs;
  }

  /** Under a cap: its lanes with startable jobs, {@linkplain LaneView#NEXT_FIRST in order}. */
  public Collection<LaneView> cappedLanes() {
    return inOrder == null ? List.of() : Collections.unmodifiableSet(inOrder);
  }

  /** How many more jobs its hold and its permits let this server ask for. */
  long room() {
    if (!hint.hasPolicy()) {
      return Long.MAX_VALUE;
    }
    return hint.getPolicy().getHeld()
        ? 0
        : isCapped() ? Math.max(0, hint.getSparePermits() - pending) : Long.MAX_VALUE;
  }

  boolean isCapped() {
    return hint.getPolicy().getMaxRunning() > 0;
  }

  boolean isGone() {
    return lanes == 0 && hint.getUnfinished() == 0 && !hint.hasPolicy();
  }
}
