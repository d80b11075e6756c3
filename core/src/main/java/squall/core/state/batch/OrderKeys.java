package squall.core.state.batch;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.model.JobId;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.proto.KeyRecord;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Ruling;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;

/** Remembers what each keyed order was answered, so that a repeat changes nothing. */
public final class OrderKeys {
  /** How long after a submission a copy of its call is still expected. */
  public static final long LATE_COPY_MS = Duration.ofHours(1).toMillis();

  private static final int EARLIER_CALLS_KEPT = 16;
  private static final int DIGEST_BYTES_BEFORE_MODES = 16;

  private final Store store;
  private final ApplyContext now;
  private final Batches batches;
  private final KeyFilter filter;

  public OrderKeys(Store store, ApplyContext now, Batches batches) {
    this.batches = batches;
    this.store = store;
    this.now = now;
    byte[] table = TableKeys.orderKey(ByteString.EMPTY);
    filter = new KeyFilter(store, table, Footprints.keyFilterBytes(now.partitions));
  }

  /** What a repeat gets, or null if the order is new. */
  public @Nullable OrderReply earlierReply(Order order, @Nullable KeyRecord record) {
    if (record == null) {
      return null;
    }
    if (isFreed(record)) {
      return order.getCall() != 0 && knows(record, order.getCall()) && isRepeat(order, record)
          ? record.getReply()
          : null;
    }
    if (!isRepeat(order, record)) {
      return OrderReply.newBuilder()
          .setRuling(Ruling.RULING_KEY_CONFLICT)
          .addAllBatches(Iterables.limit(record.getReply().getBatchesList(), 1))
          .addAllFirstIndexes(Iterables.limit(record.getReply().getFirstIndexesList(), 1))
          .build();
    }
    return record.getProvisionallyChanged() == 0 ? record.getReply() : null;
  }

  /** For an order that got an earlier reply. Its call may have late copies of its own. */
  public void noteRepeat(Order order) {
    KeyRecord record = order.getCall() == 0 ? null : find(order.getKey());
    if (record != null && isNewCall(order, record)) {
      KeyRecord.Builder next = record.toBuilder().setCall(order.getCall()).clearEarlierCalls();
      next.addAllEarlierCalls(lastCalls(record)).setRepeatedMs(now.wallMs());
      store.put(TableKeys.orderKey(order.getKey()), next.build().toByteArray());
    }
  }

  public boolean isNewCall(Order order) {
    KeyRecord record = order.getCall() == 0 ? null : find(order.getKey());
    return record != null && isNewCall(order, record);
  }

  private static boolean isNewCall(Order order, KeyRecord record) {
    return isRepeat(order, record) && !knows(record, order.getCall());
  }

  /** A digest may go on with one of the inputs' modes, which older clients do not tell. */
  private static boolean isRepeat(Order order, KeyRecord record) {
    ByteString first = record.getDigest();
    ByteString again = order.getDigest();
    return Math.min(first.size(), again.size()) == DIGEST_BYTES_BEFORE_MODES
        ? first.startsWith(again) || again.startsWith(first)
        : first.equals(again);
  }

  private static Iterable<Long> lastCalls(KeyRecord record) {
    List<Long> calls = new ArrayList<>(record.getEarlierCallsList());
    if (record.getCall() != 0) {
      calls.add(record.getCall());
    }
    return Iterables.skip(calls, Math.max(0, calls.size() - EARLIER_CALLS_KEPT));
  }

  private static boolean knows(KeyRecord record, long call) {
    return record.getCall() == call || record.getEarlierCallsList().contains(call);
  }

  /** Returns the reply, with the jobs added that provisional orders changed under its key. */
  public OrderReply remember(Order order, OrderReply reply, @Nullable KeyRecord known) {
    if (order.getKey().isEmpty()) {
      return reply;
    }
    // Only actions on queues are ever provisional.
    KeyRecord earlier = order.hasActOnQueue() ? known : null;
    OrderReply total =
        earlier == null
            ? reply
            : reply.toBuilder()
                .setChanged(reply.getChanged() + earlier.getProvisionallyChanged())
                .build();
    KeyRecord.Builder record =
        KeyRecord.newBuilder().setDigest(order.getDigest()).setCall(order.getCall());
    if (now.format >= 10 && known != null && isRepeat(order, known)) {
      // The key has made new jobs, but the calls that made the deleted ones may still have copies.
      record.addAllEarlierCalls(lastCalls(known));
    }
    if (!order.getProvisional()) {
      record.setReply(total);
    } else if (reply.getChanged() > 0) {
      record.setProvisionallyChanged(total.getChanged());
    } else {
      return total;
    }
    byte[] key = TableKeys.orderKey(order.getKey());
    store.put(key, record.build().toByteArray());
    filter.add(key);
    return total;
  }

  public void batchDeleted(BatchHeader header) {
    ByteString key = header.getKey();
    KeyRecord earlier = find(key);
    if (earlier != null) {
      KeyRecord record = earlier.toBuilder().setDeleted(earlier.getDeleted() + 1).build();
      store.put(TableKeys.orderKey(key), record.toByteArray());
      if (record.getCall() != 0 && isFreed(record)) {
        forgetSomeFreed(1);
      }
      dropIfFreed(key, record, header.getSubmittedMs());
    }
  }

  /** That was some time ago, so the key may have been used again. */
  void singleDeleted(ByteString key, JobId job, long submittedMs) {
    KeyRecord record = find(key);
    if (record != null && singles(record).contains(job)) {
      dropIfFreed(key, record, submittedMs);
    }
  }

  /** The record of a recent submission stays a while, for the copies of the calls that it had. */
  private void dropIfFreed(ByteString key, KeyRecord record, long submittedMs) {
    if (!isFreed(record)) {
      return;
    }
    long lastCalledMs = Math.max(submittedMs, record.getRepeatedMs());
    if (record.getCall() != 0 && now.wallMs() - lastCalledMs < LATE_COPY_MS) {
      store.put(TableKeys.freedKey(now.wallMs(), key), Longs.toByteArray(record.getCall()));
    } else {
      store.delete(TableKeys.orderKey(key));
    }
  }

  /** Forgets more than so many deletes add, so that no more stay than were freed in an hour. */
  void forgetSomeFreed(int deletes) {
    List<Map.Entry<byte[], Long>> old = new ArrayList<>();
    store.scan(
        TableKeys.freedKey(0, ByteString.EMPTY),
        TableKeys.freedKey(Math.max(0, now.wallMs() - LATE_COPY_MS), ByteString.EMPTY),
        (entry, call) ->
            old.add(Map.entry(entry.clone(), Longs.fromByteArray(call)))
                && old.size() < 2 * deletes);
    for (Map.Entry<byte[], Long> entry : old) {
      ByteString key = TableKeys.hashInFreedKey(entry.getKey());
      KeyRecord record = find(key);
      if (record != null && isFreed(record) && record.getCall() == entry.getValue()) {
        store.delete(TableKeys.orderKey(key));
      }
      store.delete(entry.getKey());
    }
  }

  /** A submission's key is free again once all its batches and single jobs are deleted. */
  private boolean isFreed(KeyRecord record) {
    List<JobId> singles = singles(record);
    int gone = record.getDeleted() + singles.size();
    return gone > 0
        && gone >= record.getReply().getBatchesCount()
        && singles.stream().allMatch(job -> batches.holding(job.toRef()) == null);
  }

  private static List<JobId> singles(KeyRecord record) {
    OrderReply reply = record.getReply();
    return IntStream.range(0, reply.getFirstIndexesCount())
        .filter(i -> BatchIds.holdsSingles(reply.getBatches(i)))
        .mapToObj(i -> new JobId(reply.getBatches(i), reply.getFirstIndexes(i)))
        .toList();
  }

  public @Nullable KeyRecord find(ByteString key) {
    if (key.isEmpty()) {
      return null;
    }
    byte[] inTable = TableKeys.orderKey(key);
    byte[] stored = filter.mayHave(inTable) ? store.get(inTable) : null;
    return stored == null ? null : Codecs.parse(KeyRecord.parser(), stored);
  }
}
