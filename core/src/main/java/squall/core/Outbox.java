package squall.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Notice;
import squall.core.proto.OutboxState;
import squall.core.proto.StoredOutbox;

/**
 * How one partition's commit takes effect in others. Notices leave one at a time and in order, and
 * may arrive any number of times; each addressee heeds one only if its number is new.
 */
final class Outbox {
  private static final int RECENT = 256;

  private final Store store;
  private final Now now;
  private final Queues queues;
  private final List<Long> recentChanged;
  private final long[] heard;
  private final long[] heardChanged;
  private long delivered;
  private long last;

  Outbox(Store store, Now now, Queues queues, StoredOutbox stored) {
    this.store = store;
    this.now = now;
    this.queues = queues;
    delivered = stored.getDelivered();
    last = stored.getLast();
    recentChanged = new ArrayList<>(stored.getRecentChangedList());
    heard = byPartition(stored.getHeardList());
    heardChanged = byPartition(stored.getHeardChangedList());
  }

  StoredOutbox encode() {
    return StoredOutbox.newBuilder()
        .setDelivered(delivered)
        .setLast(last)
        .addAllRecentChanged(recentChanged)
        .addAllHeard(Arrays.stream(heard).boxed().toList())
        .addAllHeardChanged(Arrays.stream(heardChanged).boxed().toList())
        .build();
  }

  int size() {
    return (int) (last - delivered);
  }

  long nextSequence() {
    return last + 1;
  }

  /** Returns the notice's number. */
  long post(Notice.Builder notice) {
    last++;
    store.put(
        Keys.notice(last), notice.setFrom(now.partition).setSequence(last).build().toByteArray());
    queues.changeTotals().setOutbox(size());
    return last;
  }

  /** Removes the first notice if it is the one named, and returns it. */
  @Nullable Notice delivered(long sequence, long changed) {
    if (sequence != delivered + 1 || sequence > last) {
      return null;
    }
    Notice notice = first();
    store.delete(Keys.notice(++delivered));
    recentChanged.add(changed);
    if (recentChanged.size() > RECENT) {
      recentChanged.removeFirst();
    }
    queues.changeTotals().setOutbox(size());
    return notice;
  }

  /** Heeds another partition's notice once, and gives every copy of it the same answer. */
  long hear(Notice notice, LongSupplier heed) {
    int from = notice.getFrom();
    if (notice.getSequence() > heard[from]) {
      heard[from] = notice.getSequence();
      heardChanged[from] = heed.getAsLong();
    }
    return notice.getSequence() == heard[from] ? heardChanged[from] : 0;
  }

  OutboxState state(long sequence) {
    OutboxState.Builder state = OutboxState.newBuilder().setDelivered(delivered).setLast(last);
    long place = recentChanged.size() - 1 - (delivered - sequence);
    if (place >= 0 && place < recentChanged.size()) {
      state.setChanged(recentChanged.get((int) place));
    }
    return (size() == 0 ? state : state.setFirst(first())).build();
  }

  private Notice first() {
    return Codecs.parse(
        Notice.parser(), Objects.requireNonNull(store.get(Keys.notice(delivered + 1))));
  }

  private long[] byPartition(List<Long> stored) {
    return Arrays.copyOf(stored.stream().mapToLong(Long::longValue).toArray(), now.partitions);
  }
}
