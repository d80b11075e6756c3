package squall.core.state.running;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import squall.core.state.batch.Batch;

/**
 * The rows of up to 64 started jobs, and which of their fields have changed since the last save.
 * Deadlines lie apart, since a renewal changes nothing else.
 */
final class StartedPage {
  static final int ROWS = Long.SIZE;

  // A bit for each field of a row. These are stored.
  private static final int NEW_JOB = 1;
  private static final int WORKER = 2;
  private static final int ATTEMPTS = 4;
  private static final int FIRST_WORD = 8;

  /** Keeps one copy of a name for all the jobs of that worker. */
  private static final Interner<String> WORKERS = Interners.newWeakInterner();

  private final long[] words = new long[ROWS * Column.WORDS_IN_ROW];
  private final long[] deadlinesMs = new long[ROWS];
  private final @Nullable Batch[] batches = new Batch[ROWS];
  private final @Nullable String[] workers = new String[ROWS];

  /** Empty until one of its jobs has had more than one. */
  private byte[] @Nullable [] attempts = new byte[0][];

  private final int[] changedFields = new int[ROWS];

  // A bit for each row.
  private long used;
  private long changed;
  private long renewed;

  /** At least the rows that have a shipment. */
  private long shipped = -1L;

  int size() {
    return Long.bitCount(used);
  }

  int changedJobs() {
    return Long.bitCount(changed);
  }

  boolean isFull() {
    return used == -1L;
  }

  boolean isEmpty() {
    return used == 0;
  }

  /** Returns the job's row, in which all else is 0. The page must not be full. */
  int add(Batch batch, int index) {
    int row = Long.numberOfTrailingZeros(~used);
    noteChange(row, NEW_JOB);
    used |= 1L << row;
    batches[row] = batch;
    set(row, Column.BATCH, batch.id);
    set(row, Column.INDEX, index);
    return row;
  }

  void remove(int row) {
    used &= ~(1L << row);
    changed &= used;
    renewed &= used;
    clear(row);
  }

  private void clear(int row) {
    changedFields[row] = 0;
    Arrays.fill(words, row * Column.WORDS_IN_ROW, (row + 1) * Column.WORDS_IN_ROW, 0);
    deadlinesMs[row] = 0;
    batches[row] = null;
    workers[row] = null;
    putAttempts(row, null);
  }

  Started job(int row) {
    return new Started(
        this, row, Objects.requireNonNull(batches[row]), (int) get(row, Column.INDEX));
  }

  void forEach(Consumer<Started> visitor) {
    for (long rows = used; rows != 0; rows &= rows - 1) {
      visitor.accept(job(Long.numberOfTrailingZeros(rows)));
    }
  }

  /** Visits the jobs whose number in a column is from {@code least} to {@code most}. */
  void forEachWithin(Column column, long least, long most, Consumer<Started> visitor) {
    for (long rows = used; rows != 0; rows &= rows - 1) {
      int row = Long.numberOfTrailingZeros(rows);
      long value = get(row, column);
      if (value >= least && value <= most) {
        visitor.accept(job(row));
      }
    }
  }

  void forEachShippedIn(long shipment, Consumer<Started> visitor) {
    for (long rows = used & shipped; rows != 0; rows &= rows - 1) {
      int row = Long.numberOfTrailingZeros(rows);
      if (get(row, Column.SHIPMENT) == shipment) {
        visitor.accept(job(row));
      }
    }
  }

  void forEachDueBy(long clockMs, Consumer<Started> visitor) {
    for (int row = 0; row < ROWS; row++) {
      if (deadlinesMs[row] <= clockMs && (used & 1L << row) != 0) {
        visitor.accept(job(row));
      }
    }
  }

  /** Reads some of all that a renewal or a checkpoint of that row would. */
  long touch(int row) {
    return get(row, Column.BATCH)
        + get(row, Column.HELD_BEFORE_MS)
        + get(row, Column.CHECKPOINT_OFFSET)
        + deadlinesMs[row]
        + changedFields[row]
        + (batches[row] == null ? 0 : 1);
  }

  long get(int row, Column column) {
    return column.read(words[row * Column.WORDS_IN_ROW + column.word()]);
  }

  void set(int row, Column column, long value) {
    int at = row * Column.WORDS_IN_ROW + column.word();
    long word = column.write(words[at], value);
    if (word != words[at]) {
      noteChange(row, FIRST_WORD << column.word());
      words[at] = word;
      if (column.word() == Column.SHIPMENT.word()) {
        shipped = word == 0 ? shipped & ~(1L << row) : shipped | 1L << row;
      }
    }
  }

  long deadlineMs(int row) {
    return deadlinesMs[row];
  }

  void setDeadlineMs(int row, long deadlineMs) {
    renewed |= 1L << row;
    deadlinesMs[row] = deadlineMs;
  }

  String worker(int row) {
    return Objects.requireNonNullElse(workers[row], "");
  }

  void setWorker(int row, String worker) {
    noteChange(row, WORKER);
    workers[row] = WORKERS.intern(worker);
  }

  byte @Nullable [] attempts(int row) {
    return attempts.length == 0 ? null : attempts[row];
  }

  void setAttempts(int row, byte @Nullable [] encoded) {
    noteChange(row, ATTEMPTS);
    putAttempts(row, encoded);
  }

  private void putAttempts(int row, byte @Nullable [] encoded) {
    if (attempts.length == 0 && encoded != null) {
      attempts = new byte[ROWS][];
    }
    if (attempts.length != 0) {
      attempts[row] = encoded;
    }
  }

  private void noteChange(int row, int field) {
    changed |= 1L << row;
    changedFields[row] |= field;
  }

  /** Writes all its jobs, or what has changed since it was last written or read. */
  void write(CodedOutputStream out, boolean whole) throws IOException {
    long written = whole ? used : changed;
    out.writeUInt64NoTag(used);
    out.writeUInt64NoTag(written);
    for (long rows = written; rows != 0; rows &= rows - 1) {
      int row = Long.numberOfTrailingZeros(rows);
      boolean anew = whole || (changedFields[row] & NEW_JOB) != 0;
      writeRow(out, row, anew ? NEW_JOB | filledFields(row) : changedFields[row]);
      changedFields[row] = 0;
    }
    long lastMs = 0;
    long timed = whole ? used : renewed;
    out.writeUInt64NoTag(timed);
    for (long rows = timed; rows != 0; rows &= rows - 1) {
      long deadlineMs = deadlinesMs[Long.numberOfTrailingZeros(rows)];
      out.writeSInt64NoTag(deadlineMs - lastMs);
      lastMs = deadlineMs;
    }
    changed = 0;
    renewed = 0;
  }

  /** Takes what one {@link #write} wrote. After the last, the jobs need {@link #findBatches}. */
  void read(CodedInputStream in) throws IOException {
    long usedNow = in.readUInt64();
    for (long ended = used & ~usedNow; ended != 0; ended &= ended - 1) {
      clear(Long.numberOfTrailingZeros(ended));
    }
    used = usedNow;
    for (long rows = in.readUInt64(); rows != 0; rows &= rows - 1) {
      readRow(in, Long.numberOfTrailingZeros(rows));
    }
    long lastMs = 0;
    for (long rows = in.readUInt64(); rows != 0; rows &= rows - 1) {
      lastMs += in.readSInt64();
      deadlinesMs[Long.numberOfTrailingZeros(rows)] = lastMs;
    }
  }

  /** Tells {@code found} of each job's row. */
  void findBatches(LongFunction<Batch> byId, IntConsumer found) {
    for (long rows = used; rows != 0; rows &= rows - 1) {
      int row = Long.numberOfTrailingZeros(rows);
      batches[row] = byId.apply(get(row, Column.BATCH));
      found.accept(row);
    }
  }

  private int filledFields(int row) {
    int fields = (workers[row] == null ? 0 : WORKER) | (attempts(row) == null ? 0 : ATTEMPTS);
    for (int word = 0; word < Column.WORDS_IN_ROW; word++) {
      fields |= words[row * Column.WORDS_IN_ROW + word] == 0 ? 0 : FIRST_WORD << word;
    }
    return fields;
  }

  private void writeRow(CodedOutputStream out, int row, int fields) throws IOException {
    out.writeUInt32NoTag(fields);
    if ((fields & WORKER) != 0) {
      out.writeStringNoTag(worker(row));
    }
    if ((fields & ATTEMPTS) != 0) {
      out.writeByteArrayNoTag(Objects.requireNonNullElse(attempts(row), new byte[0]));
    }
    for (int left = fields / FIRST_WORD; left != 0; left &= left - 1) {
      out.writeFixed64NoTag(words[row * Column.WORDS_IN_ROW + Integer.numberOfTrailingZeros(left)]);
    }
  }

  private void readRow(CodedInputStream in, int row) throws IOException {
    int fields = in.readUInt32();
    if ((fields & NEW_JOB) != 0) {
      clear(row);
    }
    if ((fields & WORKER) != 0) {
      workers[row] = WORKERS.intern(in.readString());
    }
    if ((fields & ATTEMPTS) != 0) {
      byte[] encoded = in.readByteArray();
      putAttempts(row, encoded.length == 0 ? null : encoded);
    }
    for (int left = fields / FIRST_WORD; left != 0; left &= left - 1) {
      words[row * Column.WORDS_IN_ROW + Integer.numberOfTrailingZeros(left)] = in.readFixed64();
    }
  }
}
