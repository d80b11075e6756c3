package squall.core.state.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Ended;
import squall.core.proto.EndedPiece;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.failures.OwedLists;

/**
 * The records of jobs that were started and have ended. Those that end close together in time are
 * stored as one piece for each 64 indexes, so each is written once and neighbours are read
 * together. A single job's is a piece by itself, as it may be deleted by itself.
 */
public final class Records {
  private static final int GROUP_SHIFT = 6;

  /** Past this many, the oldest is written ahead of the save. */
  private static final int MAX_OPEN_PIECES = 1_024;

  /** After so many reads of one group, the next is expected to be read whole too. */
  private static final int READS_OF_A_LISTING = 16;

  private record Group(long batch, int number) {}

  private final Store store;

  /** They are deleted with the records. */
  public final OwedLists owed;

  /** Oldest first. */
  private final SequencedMap<Group, OpenPiece> unsaved = new LinkedHashMap<>();

  private long unsavedBytes;

  // The stored records of the group that was read last.
  private final Int2ObjectMap<ByteString> cached = new Int2ObjectOpenHashMap<>();
  private long cachedBatch;
  private int cachedGroup;
  private int cachedReads;

  /** A whole group is worth reading when a second of its jobs is asked for. */
  private @Nullable Group lastAsked;

  public Records(Store store) {
    this.store = store;
    owed = new OwedLists(store);
  }

  public void add(long batch, Ended record) {
    if (BatchIds.holdsSingles(batch)) {
      OpenPiece piece = new OpenPiece();
      piece.add(record);
      store.put(TableKeys.ended(batch, record.getIndex()), piece.toByteArray());
      return;
    }
    unsaved
        .computeIfAbsent(new Group(batch, record.getIndex() >> GROUP_SHIFT), _ -> new OpenPiece())
        .add(record);
    unsavedBytes += record.getSerializedSize();
  }

  /** Null for a job that has not ended, or was cancelled before it ever started. */
  public @Nullable Ended find(long batch, int index) {
    if (BatchIds.holdsSingles(batch)) {
      return inOwnName(batch, index);
    }
    OpenPiece piece = unsaved.get(new Group(batch, index >> GROUP_SHIFT));
    Ended fresh = piece == null ? null : piece.find(index);
    if (fresh != null) {
      return fresh;
    }
    if (cachedBatch != batch
        || (cachedGroup != index >> GROUP_SHIFT && !cached.containsKey(index))) {
      Group group = new Group(batch, index >> GROUP_SHIFT);
      boolean alone = !group.equals(lastAsked) && cachedReads < READS_OF_A_LISTING;
      lastAsked = group;
      // Most jobs end apart from their neighbours, and so have a piece in their own name.
      Ended own = alone ? inOwnName(batch, index) : null;
      if (own != null) {
        return own;
      }
      readGroup(batch, group.number);
    }
    cachedReads = Math.min(cachedReads + 1, READS_OF_A_LISTING);
    ByteString stored = cached.get(index);
    return stored == null ? null : Codecs.parse(Ended.parser(), stored);
  }

  private @Nullable Ended inOwnName(long batch, int index) {
    byte[] piece = store.get(TableKeys.ended(batch, index));
    return piece == null
        ? null
        : Codecs.parse(Ended.parser(), Codecs.parse(EndedPiece.parser(), piece).getRecords(0));
  }

  /**
   * Keeps the end of a cancelled attempt's output, unless it has one. Its worker hears of the
   * cancel only after the record is written.
   */
  public void addLastWords(long batch, int index, String text) {
    if (!text.isEmpty() && lastWords(batch, index).isEmpty()) {
      setLastWords(batch, index, text);
    }
  }

  /** For a job that has succeeded, they say what failure was heard of afterwards. */
  public void setLastWords(long batch, int index, String text) {
    store.put(TableKeys.lastWords(batch, index), text.getBytes(UTF_8));
  }

  /**
   * How many of these jobs {@link squall.api.JobRecords#hasLateWords}. It walks what is kept beside
   * their records, so it is only for a delete.
   */
  public int countWithLateWords(Batch batch, RoaringBitmap among) {
    RoaringBitmap possible =
        RoaringBitmap.or(
            batch.cancelledAmong(among),
            RoaringBitmap.and(among, batch.flaky()),
            RoaringBitmap.and(among, batch.inDoubt()));
    RoaringBitmap found = new RoaringBitmap();
    // It passes over failed jobs, whose owed cases lie there too and may be many.
    RoaringBitmap failed = RoaringBitmap.andNot(batch.failed(), possible);
    for (long from = possible.nextValue(0); from >= 0; ) {
      long stop = failed.nextValue((int) from);
      int last = stop < 0 ? possible.last() : (int) possible.previousValue((int) stop);
      store.scan(
          TableKeys.lastWords(batch.id, (int) from),
          TableKeys.owed(batch.id, last),
          (key, value) -> {
            if (value.length > 0) {
              TableKeys.indexOfLateWords(key).ifPresent(found::add);
            }
            return true;
          });
      from = stop < 0 ? -1 : possible.nextValue((int) stop);
    }
    return RoaringBitmap.andCardinality(found, possible);
  }

  /** Empty if none have come. */
  public String lastWords(long batch, int index) {
    byte[] stored = store.get(TableKeys.lastWords(batch, index));
    return stored == null ? "" : new String(stored, UTF_8);
  }

  /** A record starts with its index, unless that is 0. */
  private static int indexOf(ByteString record) {
    try {
      CodedInputStream in = record.newCodedInput();
      boolean given = WireFormat.getTagFieldNumber(in.readTag()) == Ended.INDEX_FIELD_NUMBER;
      return given ? in.readUInt32() : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It looks at the batch's groups or at the open ones, whichever are fewer. */
  public void forget(Batch batch) {
    int groups = batch.total == 0 ? 0 : (batch.all().last() >> GROUP_SHIFT) + 1;
    if (groups > unsaved.size()) {
      unsaved.keySet().removeIf(group -> group.batch == batch.id);
    } else {
      IntStream.range(0, groups).forEach(number -> unsaved.remove(new Group(batch.id, number)));
    }
    uncache(batch.id);
  }

  private void uncache(long batch) {
    cachedBatch = cachedBatch == batch ? 0 : cachedBatch;
  }

  public long unsavedBytes() {
    return unsavedBytes;
  }

  public void writeOldest() {
    writeAllBut(MAX_OPEN_PIECES);
  }

  public void save() {
    writeAllBut(0);
    unsavedBytes = 0;
  }

  private void writeAllBut(int pieces) {
    while (unsaved.size() > pieces) {
      var oldest = unsaved.pollFirstEntry();
      byte[] bytes = oldest.getValue().toByteArray();
      store.put(TableKeys.ended(oldest.getKey().batch, oldest.getValue().firstIndex()), bytes);
      unsavedBytes = Math.max(0, unsavedBytes - bytes.length);
      uncache(oldest.getKey().batch);
    }
  }

  /** A sweep's turn of indexes ends with the first of the next group, so its piece is read too. */
  private void readGroup(long batch, int group) {
    cached.clear();
    cachedReads = 0;
    cachedBatch = 0;
    store.scan(
        TableKeys.ended(batch, (long) group << GROUP_SHIFT),
        TableKeys.ended(batch, ((group + 1L) << GROUP_SHIFT) + 1),
        (_, piece) -> {
          for (ByteString bytes : Codecs.parse(EndedPiece.parser(), piece).getRecordsList()) {
            cached.put(indexOf(bytes), bytes);
          }
          return true;
        });
    cachedBatch = batch;
    cachedGroup = group;
  }
}
