package squall.core.state.batch;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Limits;
import squall.api.Row;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.model.Store;
import squall.core.proto.RawRow;
import squall.core.proto.RowsRecord;
import squall.core.proto.StagePages;
import squall.core.proto.Staged;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;

/**
 * What is each job's own: a plain job's command, or a sweep's row. Both are written once, in pages.
 * Rows are staged before their sweep exists, and a sweep shares them with its reruns.
 */
public final class Rows {
  private static final long KEEP_UNCLAIMED_MS = 24 * 3_600_000L;

  /** After that they count as gone, but stay a while, as a sweep may be about to claim them. */
  private static final long GRACE_MS = 3_600_000L;

  private static final byte[] NOTHING = {};

  public final Products products;

  private final Store store;
  private final ApplyContext now;
  private final CommandCache commands;
  private final SingleJobs singles;
  private final PageCache cache;
  private final LengthIndex lengths;
  private final RowGroupIndex groups;

  public Rows(
      Store store,
      ApplyContext now,
      CommandCache commands,
      SingleJobs singles,
      LengthIndex lengths,
      RowGroupIndex groups) {
    this.commands = commands;
    this.singles = singles;
    this.groups = groups;
    this.lengths = lengths;
    this.store = store;
    this.now = now;
    cache = new PageCache(store);
    products = new Products(store, now, cache);
  }

  public void putCommands(long batch, List<ByteString> pages) {
    for (int page = 0; page < pages.size(); page++) {
      store.put(TableKeys.commands(batch, page), pages.get(page).toByteArray());
    }
  }

  /** Empty for a sweep whose header says all of its jobs' values. */
  public List<String> of(Batch batch, int index) {
    if (batch.holdsSingles()) {
      return Lists.transform(command(batch, index), ByteString::toStringUtf8);
    }
    if (!batch.header().hasSweep()) {
      byte[] key = commandsKey(batch, index);
      return text(
          cache.isWorthKeeping(key)
              ? cache.row(key, place(index))
              : unsafeWrap(commands.get(batch.id, index, () -> cache.peek(key, place(index)))));
    }
    ByteString id = batch.header().getSweep().getRowsId();
    return id.isEmpty()
        ? products.row(batch, index)
        : text(cache.row(TableKeys.rowsPage(id, JobId.sweepPage(index)), place(index - 1)));
  }

  /** One page of a sweep's rows, as it is stored. Empty if there is none. */
  public byte[] page(Batch sweep, int number) {
    byte[] page = store.get(TableKeys.rowsPage(sweep.header().getSweep().getRowsId(), number));
    return page == null ? NOTHING : page;
  }

  /** A plain job's command, in UTF-8. */
  public List<ByteString> command(Batch batch, int index) {
    if (batch.holdsSingles()) {
      return singles.get(batch, index).command();
    }
    return Codecs.parse(RawRow.parser(), cache.row(commandsKey(batch, index), place(index)))
        .getValuesList();
  }

  private static byte[] commandsKey(Batch batch, int index) {
    return TableKeys.commands(batch.id, index / Limits.ROWS_IN_PAGE);
  }

  private static List<String> text(ByteString row) {
    return Codecs.parse(Row.parser(), row).getValuesList();
  }

  private static int place(int position) {
    return Math.floorMod(position, Limits.ROWS_IN_PAGE);
  }

  /**
   * A page that is here already stays as it is, since a sweep may be reading it. Returns false, and
   * changes nothing, if it is another than the one given.
   */
  public boolean stage(StagePages staged) {
    if (now.format >= 4 && contradictsStored(staged)) {
      return false;
    }
    ByteString id = staged.getRowsId();
    RowsRecord before = record(id);
    RoaringBitmap pages = Codecs.bitmap(before.getPages());
    if (pages.isEmpty()) {
      dropAbandoned();
    }
    List<Integer> newPages = new ArrayList<>();
    Map<Integer, List<Integer>> newLengths = new TreeMap<>();
    List<List<Integer>> byPage = Lists.partition(staged.getLengthsList(), Limits.ROWS_IN_PAGE);
    for (int i = 0; i < staged.getNumbersCount(); i++) {
      if (pages.checkedAdd(staged.getNumbers(i))) {
        newPages.add(staged.getNumbers(i));
        store.put(TableKeys.rowsPage(id, staged.getNumbers(i)), staged.getPages(i).toByteArray());
        if (i < byPage.size()) {
          newLengths.put(staged.getNumbers(i), byPage.get(i));
        }
      }
    }
    lengths.add(id, newLengths);
    groups.add(id, staged.getGroups(), newPages);
    Set<Integer> notDurations = new TreeSet<>(before.getNotDurationsList());
    notDurations.addAll(staged.getNotDurationsList());
    Set<Integer> syntaxMarks = new TreeSet<>(before.getSyntaxMarksList());
    syntaxMarks.addAll(staged.getSyntaxMarksList());
    write(
        id,
        (before.getPages().isEmpty() ? newVersion(before) : before.toBuilder())
            .clearNotDurations()
            .addAllNotDurations(notDurations)
            .clearSyntaxMarks()
            .addAllSyntaxMarks(syntaxMarks)
            .setPages(Codecs.encode(pages))
            .setStagedAtMs(now.clockMs)
            .setLargestRowBytes(
                Math.max(before.getLargestRowBytes(), staged.getLargestRowBytes())));
    return true;
  }

  private boolean contradictsStored(StagePages staged) {
    RoaringBitmap pages = Codecs.bitmap(record(staged.getRowsId()).getPages());
    for (int i = 0; i < staged.getNumbersCount(); i++) {
      int number = staged.getNumbers(i);
      if (pages.contains(number)
          && !Arrays.equals(
              store.get(TableKeys.rowsPage(staged.getRowsId(), number)),
              staged.getPages(i).toByteArray())) {
        return true;
      }
    }
    return false;
  }

  public Staged staged(ByteString id) {
    RowsRecord record = record(id);
    if (record.getUsers() == 0 && now.clockMs - record.getStagedAtMs() > KEEP_UNCLAIMED_MS) {
      return Staged.getDefaultInstance();
    }
    return Staged.newBuilder()
        .setVersion(record.getVersion())
        .setPages(Codecs.bitmap(record.getPages()).getCardinality())
        .setLargestRowBytes(record.getLargestRowBytes())
        .addAllNotDurations(record.getNotDurationsList())
        .addAllSyntaxMarks(record.getSyntaxMarksList())
        .addAllCombinations(groups.combinations(id))
        .build();
  }

  /** Returns whether the rows of these indexes are here. */
  public boolean claim(ByteString id, RoaringBitmap indexes) {
    RowsRecord record = record(id);
    write(id, record.toBuilder().setUsers(record.getUsers() + 1).clearStagedAtMs());
    RoaringBitmap pages = Codecs.bitmap(record.getPages());
    for (long index = indexes.nextValue(0); index >= 0; ) {
      int page = JobId.sweepPage((int) index);
      if (!pages.contains(page)) {
        return false;
      }
      index = indexes.nextValue((page + 1) * Limits.ROWS_IN_PAGE + 1);
    }
    return true;
  }

  public void release(ByteString id) {
    RowsRecord record = record(id);
    write(id, newVersion(record).setUsers(record.getUsers() - 1));
  }

  private RowsRecord.Builder newVersion(RowsRecord record) {
    return record.toBuilder().setVersion(now.format >= 3 ? now.index : 0);
  }

  private void dropAbandoned() {
    List<ByteString> unclaimed = new ArrayList<>();
    store.scan(
        TableKeys.UNCLAIMED_ROWS,
        TableKeys.after(TableKeys.UNCLAIMED_ROWS),
        (key, _) -> unclaimed.add(ByteString.copyFrom(key).substring(1)) && unclaimed.size() < 100);
    for (ByteString id : unclaimed) {
      RowsRecord record = record(id);
      if (now.clockMs - record.getStagedAtMs()
          > KEEP_UNCLAIMED_MS + (now.format >= 3 ? GRACE_MS : 0)) {
        write(id, record.toBuilder().clearStagedAtMs());
      }
    }
  }

  private RowsRecord record(ByteString id) {
    byte[] stored = store.get(TableKeys.rows(id));
    return Codecs.parse(RowsRecord.parser(), stored == null ? NOTHING : stored);
  }

  /** Rows go when no sweep uses them and none is about to. */
  private void write(ByteString id, RowsRecord.Builder record) {
    if (record.hasStagedAtMs()) {
      store.put(TableKeys.unclaimedRows(id), NOTHING);
    } else {
      store.delete(TableKeys.unclaimedRows(id));
    }
    if (record.getUsers() > 0 || record.hasStagedAtMs()) {
      store.put(TableKeys.rows(id), record.build().toByteArray());
    } else {
      store.deleteRange(TableKeys.rows(id), TableKeys.after(TableKeys.rows(id)));
      cache.clear();
    }
  }
}
