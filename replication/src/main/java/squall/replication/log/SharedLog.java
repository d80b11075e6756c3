package squall.replication.log;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.platform.Loop;
import squall.replication.log.Segment.Place;

/**
 * The one log that all of a server's groups write to. Whatever arrives during a sync shares the
 * next. Any loop may append; one disk loop writes. The groups bound what they leave waiting.
 */
public final class SharedLog {
  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
  private static final int FRAME_BYTES = 16 << 20;
  private static final long RETRY_MS = 250;
  private static final long HANG_MS = 500;
  private static final long BETWEEN_WAVES_MS = 2;
  private static final int WRITES_OF_A_WAVE = 4;
  private static final long GATHER_MS = 1;

  private record Write(
      List<LogRecord> records,
      long bytes,
      Loop caller,
      long queuedAtMs,
      Consumer<List<Place>> done) {}

  private final Disk disk;
  private final Loop loop;
  private final long segmentBytes;
  private final FrameWriter writer;
  private final SpareFiles spares;
  private final Queue<Write> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final LongAdder bytesWritten = new LongAdder();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final LongAdder syncs = new LongAdder();

  /** Each segment opens with these, so that dropping older ones forgets no term. */
  private final Map<Integer, Integer> terms = new TreeMap<>();

  private volatile ImmutableList<Segment> segments = ImmutableList.of();
  private volatile @Nullable String failure;

  /** The longest wait of a write, which fades with each later one. */
  private volatile long usualWaitMs;

  /** Of the last segment. Null once it is written, or if there is no segment. */
  private @Nullable Summary summary;

  private long syncedMs;
  private long writesInWave;

  public SharedLog(Disk disk, Loop diskLoop, long segmentBytes) {
    this.disk = disk;
    this.loop = diskLoop;
    this.segmentBytes = segmentBytes;
    this.spares = new SpareFiles(disk);
    this.writer = new FrameWriter(Math.clamp(segmentBytes, 1 << 10, 1 << 20));
  }

  /** The log's files, oldest first. */
  public static List<String> segmentNames(Disk disk) throws IOException {
    return disk.list().stream().filter(name -> name.matches(Segment.PREFIX + "\\d+")).toList();
  }

  /** Whether anything was ever appended. It blocks. */
  public static boolean hasRecords(Disk disk) throws IOException {
    AtomicBoolean found = new AtomicBoolean();
    for (Segment segment : new LogRecovery(disk, 0, 0, (_, _) -> found.set(true)).run()) {
      segment.file.close();
    }
    return found.get();
  }

  /**
   * Called once, before any append. Throws {@link DamageException} unless the log is whole, but of
   * its commands only about the last {@code checkedBytes} are read.
   */
  public void recover(long checkedBytes, BiConsumer<LogRecord, Place> replay) throws IOException {
    BiConsumer<LogRecord, Place> noting = replay.andThen((record, _) -> noteTerm(record));
    LogRecovery recovery = new LogRecovery(disk, loop.nowMs(), checkedBytes, noting);
    segments = ImmutableList.copyOf(recovery.run());
    summary = segments.isEmpty() ? null : recovery.lastSummary;
    spares.find(loop.nowMs());
  }

  /** The records last together or not at all. With none, this only waits for earlier appends. */
  void append(List<LogRecord> records, Loop caller, Consumer<List<Place>> done) {
    long bytes = LogRecord.sizeOnDisk(records);
    waitingBytes.addAndGet(bytes);
    queue.add(new Write(records, bytes, caller, caller.nowMs(), done));
    wake();
  }

  /** Oldest first. All but the last are finished. */
  public List<Segment> segments() {
    return segments;
  }

  /**
   * Drops the oldest segment, and keeps its file for a later one. It blocks, and one disk loop
   * other than the log's may call it.
   */
  public void dropOldest() throws IOException {
    Segment oldest = segments.getFirst();
    spares.retire(oldest, loop.nowMs());
    synchronized (this) {
      segments = segments.subList(1, segments.size());
    }
    oldest.file.close();
    spares.settle();
  }

  /**
   * Frees a little of the files of segments that were dropped by a given time, and returns false if
   * none is left. It is for the loop that drops them.
   */
  public boolean freeSome(long droppedByMs) throws IOException {
    return spares.freeSome(droppedByMs);
  }

  /** How long the oldest unsynced append has waited. */
  public long waitingMs() {
    Write oldest = queue.peek();
    return oldest == null ? 0 : loop.nowMs() - oldest.queuedAtMs();
  }

  /** Whether a write has waited far longer than usual. A disk that is always slow works. */
  public boolean hangs() {
    return waitingMs() >= Math.max(HANG_MS, 2 * usualWaitMs);
  }

  /** Whether the last write failed. It is tried again until it works. */
  public boolean failing() {
    return failure != null;
  }

  /** Why the last write failed, if it did. */
  public Optional<String> failure() {
    return Optional.ofNullable(failure);
  }

  /** The size of the appends that are not yet synced, and so are on the heap. */
  public long waitingBytes() {
    return waitingBytes.get();
  }

  public long bytes() {
    return segments.stream().mapToLong(Segment::length).sum();
  }

  public long bytesWritten() {
    return bytesWritten.sum();
  }

  public long syncs() {
    return syncs.sum();
  }

  private void wake() {
    if (scheduled.compareAndSet(false, true)) {
      loop.execute(this::gather);
    }
  }

  /**
   * Servers on a slow beat write in waves, and a sync of a wave's first entries would only hold up
   * the rest. See journal/one-pipeline.md.
   */
  private void gather() {
    boolean beginsWave = loop.nowMs() - syncedMs >= BETWEEN_WAVES_MS;
    boolean waits = beginsWave && writesInWave >= WRITES_OF_A_WAVE;
    writesInWave = beginsWave ? 0 : writesInWave;
    if (waits) {
      loop.schedule(GATHER_MS, () -> write(nextBatch()));
    } else {
      write(nextBatch());
    }
  }

  private List<Write> nextBatch() {
    List<Write> batch = new ArrayList<>();
    long bytes = 0;
    for (Write write : queue) {
      batch.add(write);
      bytes += write.bytes();
      if (bytes >= FRAME_BYTES) {
        break;
      }
    }
    return batch;
  }

  private void write(List<Write> batch) {
    List<LogRecord> records = new ArrayList<>();
    batch.forEach(write -> records.addAll(write.records()));
    List<Place> places;
    try {
      places = records.isEmpty() ? List.of() : writeFrame(records);
    } catch (IOException e) {
      // The whole frame is written again, since a failed sync may have dropped its pages.
      setFailure(requireNonNullElse(e.getMessage(), e.toString()));
      loop.schedule(RETRY_MS, () -> write(batch));
      return;
    }
    setFailure(null);
    if (!records.isEmpty()) {
      usualWaitMs = Math.max(waitingMs(), usualWaitMs * 7 / 8);
    }
    waitingBytes.addAndGet(-LogRecord.sizeOnDisk(records));
    syncedMs = loop.nowMs();
    writesInWave += batch.size();
    int from = 0;
    Map<Loop, List<Runnable>> news = new LinkedHashMap<>();
    for (Write write : batch) {
      List<Place> own = places.subList(from, from + write.records().size());
      from += own.size();
      queue.remove();
      news.computeIfAbsent(write.caller(), _ -> new ArrayList<>())
          .add(() -> write.done().accept(own));
    }
    // In one task, so that the acknowledgements of all its groups share a message.
    news.forEach((caller, tasks) -> caller.execute(() -> tasks.forEach(Runnable::run)));
    scheduled.set(false);
    if (!queue.isEmpty()) {
      wake();
    } else if (!records.isEmpty()) {
      seal();
    }
  }

  /** A bad last frame passes for a torn write, so one that is synced should not stay the last. */
  private void seal() {
    try {
      writer.seal(segments.getLast());
    } catch (IOException e) {
      LOG.debug("The log's last frame cannot be sealed.", e);
    }
  }

  private List<Place> writeFrame(List<LogRecord> records) throws IOException {
    if (summary == null || segments.getLast().weight() >= segmentBytes) {
      startSegment();
    }
    Segment segment = segments.getLast();
    long before = segment.length();
    List<Place> places = writeListed(segment, records, requireNonNull(summary));
    records.forEach(this::noteTerm);
    bytesWritten.add(segment.length() - before);
    syncs.increment();
    return places;
  }

  private List<Place> writeListed(Segment segment, List<LogRecord> records, Summary list)
      throws IOException {
    List<Place> places = writer.write(segment, records, loop.nowMs());
    for (int i = 0; i < records.size(); i++) {
      list.add(records.get(i), places.get(i));
    }
    return places;
  }

  /** It gets its name only once its header is synced, so a bad header is always damage. */
  private void startSegment() throws IOException {
    List<Segment> before = segments;
    if (summary != null) {
      writer.write(before.getLast(), List.of(summary.toRecord()), loop.nowMs());
      summary = null;
    }
    long number = before.isEmpty() ? 1 : before.getLast().number() + 1;
    SpareFiles.Spare spare = spares.take(loop.nowMs());
    Segment segment;
    try {
      segment = begin(spare.name(), number, before.isEmpty() ? 0 : before.getLast().length());
    } catch (IOException e) {
      spares.putBack(spare);
      throw e;
    }
    synchronized (this) {
      segments = ImmutableList.<Segment>builder().addAll(segments).add(segment).build();
    }
  }

  /** Its new salt voids whatever the file held. */
  private Segment begin(String name, long number, long previousLength) throws IOException {
    Disk.File file = disk.open(name);
    try {
      Segment segment = new Segment(Segment.FORMAT, number, loop.random().nextLong(), file);
      segment.reusedBytes = file.size();
      file.write(0, segment.header(previousLength));
      List<LogRecord> opening = new ArrayList<>();
      terms.forEach((group, term) -> opening.add(LogRecord.ofTerm(group, term)));
      Summary fresh = new Summary();
      writeListed(segment, opening, fresh);
      disk.rename(name, Segment.name(number));
      disk.syncNames();
      summary = fresh;
      return segment;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private void noteTerm(LogRecord record) {
    if (record.type() == LogRecord.TERM) {
      terms.merge(record.group(), record.term(), Math::max);
    }
  }

  private void setFailure(@Nullable String cause) {
    if (cause != null && !failing()) {
      LOG.warn("The log cannot be written ({}). Trying again until it can.", cause);
    } else if (cause == null && failing()) {
      LOG.info("The log can be written again.");
    }
    failure = cause;
  }
}
