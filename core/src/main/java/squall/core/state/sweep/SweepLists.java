package squall.core.state.sweep;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiPredicate;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.proto.ListedSweep;
import squall.core.proto.SweepsQuery;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;

/**
 * Lists the sweeps whose home this is, newest first: of each queue and of all; again only those
 * that may be unfinished; and of those, the ones with a deadline. No one partition knows that a
 * spread sweep has ended, so it stays in every list.
 */
public final class SweepLists {
  private static final int COMMAND_CHARS = 100;

  private enum Kind {
    ALL(0),
    UNFINISHED(1),
    WITH_DEADLINE(2);

    /** As it is stored. */
    final int number;

    Kind(int number) {
      this.number = number;
    }
  }

  private SweepLists() {}

  public static void add(Store store, Batch sweep) {
    byte[] entry = entry(sweep).toByteArray();
    keys(sweep, Kind.ALL).forEach(key -> store.put(key, entry));
    if (BatchIds.isSpread(sweep.id) || !sweep.hasEnded()) {
      keysWhileUnfinished(sweep).forEach(key -> store.put(key, entry));
    }
  }

  /** Takes any batch whose jobs here have all ended. */
  public static void ended(Store store, Batch batch) {
    if (BatchIds.isSweep(batch.id) && !BatchIds.isSpread(batch.id)) {
      keysWhileUnfinished(batch).forEach(store::delete);
    }
  }

  public static void remove(Store store, Batch sweep) {
    keys(sweep, Kind.ALL).forEach(store::delete);
    keysWhileUnfinished(sweep).forEach(store::delete);
  }

  /** Formats before 4 had only the list of all, with empty entries. */
  public static void complete(Store store, Batches batches) {
    LongList ids = new LongArrayList();
    scan(store, SweepsQuery.getDefaultInstance(), 0, (id, _) -> ids.add(id.longValue()));
    for (long id : ids.toLongArray()) {
      add(store, Objects.requireNonNull(batches.find(id)));
    }
  }

  /** Visits the list that a query asks for, from below an ID, or with 0 from its start. */
  public static void scan(
      Store store, SweepsQuery query, long before, BiPredicate<Long, ListedSweep> visitor) {
    Kind kind =
        query.getLateAtMs() != 0
            ? Kind.WITH_DEADLINE
            : query.getUnfinished() ? Kind.UNFINISHED : Kind.ALL;
    byte[] list = TableKeys.sweeps(query.getQueueBytes(), kind.number);
    store.scan(
        before == 0 ? list : TableKeys.sweep(list, before - 1),
        TableKeys.after(list),
        (key, entry) ->
            visitor.test(~TableKeys.lastNumber(key), Codecs.parse(ListedSweep.parser(), entry)));
  }

  private static ListedSweep entry(Batch sweep) {
    BatchHeader header = sweep.header();
    StringBuilder text = new StringBuilder();
    List.of(
            BatchIds.sweepText(sweep.id),
            header.getSpec().getName(),
            sweep.queue(),
            header.getSubmittedBy())
        .forEach(word -> text.append(word).append(' '));
    String.join(" ", header.getSpec().getCommandList())
        .codePoints()
        .limit(COMMAND_CHARS)
        .forEach(text::appendCodePoint);
    return ListedSweep.newBuilder()
        .setSubmittedMs(header.getSubmittedMs())
        .setHeaderBytes(header.getSerializedSize())
        .setDeadlineMs(sweep.deadlineMs())
        .setText(text.toString().toLowerCase(Locale.ROOT))
        .build();
  }

  private static List<byte[]> keysWhileUnfinished(Batch sweep) {
    List<byte[]> keys = new ArrayList<>(keys(sweep, Kind.UNFINISHED));
    if (sweep.deadlineMs() != 0) {
      keys.addAll(keys(sweep, Kind.WITH_DEADLINE));
    }
    return keys;
  }

  private static List<byte[]> keys(Batch sweep, Kind kind) {
    return List.of(
        TableKeys.sweep(TableKeys.sweeps(ByteString.EMPTY, kind.number), sweep.id),
        TableKeys.sweep(
            TableKeys.sweeps(ByteString.copyFromUtf8(sweep.queue()), kind.number), sweep.id));
  }
}
