package squall.replication.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Disk;
import squall.replication.log.Segment.Place;

/**
 * Reads the log back at a start. A frame is begun only once the one before it is synced, so a power
 * loss can tear only the last: a bad frame with another after it is damage. Of older segments it
 * reads only the summaries. Their commands are checked if they are ever read.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
  private static final int READ_BYTES = 1 << 20;

  private record Header(Segment segment, long previousLength) {}

  private final Disk disk;
  private final long nowMs;
  private final long checkedBytes;
  private final BiConsumer<LogRecord, Place> replay;
  private final List<Segment> segments = new ArrayList<>();

  /** Of the records found in the last segment. */
  final Summary lastSummary = new Summary();

  private ByteBuffer bytes = ByteBuffer.allocate(0);

  /** About the last {@code checkedBytes} of the log are read whole. */
  LogRecovery(Disk disk, long nowMs, long checkedBytes, BiConsumer<LogRecord, Place> replay) {
    this.checkedBytes = checkedBytes;
    this.disk = disk;
    this.nowMs = nowMs;
    this.replay = replay;
  }

  List<Segment> run() throws IOException {
    List<Disk.File> opened = new ArrayList<>();
    try {
      List<Header> headers = new ArrayList<>();
      for (String name : SharedLog.segmentNames(disk)) {
        opened.add(disk.open(name));
        headers.add(readHeader(name, opened.getLast()));
      }
      long laterBytes = headers.stream().skip(1).mapToLong(Header::previousLength).sum();
      for (Header header : headers) {
        if (!segments.isEmpty()) {
          laterBytes -= header.previousLength();
          readFinished(segments.getLast(), header, laterBytes < checkedBytes);
        }
        segments.add(header.segment());
      }
      if (!segments.isEmpty()) {
        readLast(segments.getLast());
      }
    } catch (IOException e) {
      for (Disk.File file : opened) {
        file.close();
      }
      throw e;
    }
    // A killed process may have left a name that is visible but not yet lasting.
    disk.syncNames();
    return segments;
  }

  /** It ends where the next one's header says, whatever else its file holds. */
  private void readFinished(Segment segment, Header next, boolean whole) throws IOException {
    if (segment.number() != next.segment().number() - 1
        || segment.file.size() < next.previousLength()) {
      throw new DamageException("part of the log before " + next.segment() + " is missing");
    }
    if (!whole && segment.format >= 2) {
      int records = Summary.replay(segment, next.previousLength(), replay);
      segment.grow(next.previousLength() - segment.length(), records, nowMs);
      return;
    }
    load(segment.file, next.previousLength());
    while (segment.length() < bytes.limit()) {
      if (!readFrame(segment, replay)) {
        throw badFrame(segment);
      }
    }
  }

  private void readLast(Segment segment) throws IOException {
    load(segment.file, segment.file.size());
    BiConsumer<LogRecord, Place> listing = replay.andThen(lastSummary::add);
    int lastFrame = Segment.HEADER_BYTES;
    for (int start = lastFrame; readFrame(segment, listing); start = (int) segment.length()) {
      lastFrame = start;
    }
    trimTail(segment);
    // If its sync failed, the kernel may still show the frame and yet never write it.
    segment.file.write(lastFrame, bytes.slice(lastFrame, (int) segment.length() - lastFrame));
    segment.file.sync();
  }

  private void load(Disk.File file, long length) throws IOException {
    int size = Math.toIntExact(length);
    if (bytes.capacity() < size) {
      bytes = ByteBuffer.allocate(size + size / 8);
    }
    bytes.clear().limit(size);
    for (int at = 0; at < size; at += READ_BYTES) {
      file.read(at, bytes.slice(at, Math.min(READ_BYTES, size - at)));
    }
  }

  private Header readHeader(String name, Disk.File file) throws IOException {
    load(file, Math.min(Segment.HEADER_BYTES, file.size()));
    ByteBuffer header = bytes.slice();
    if (header.limit() < Segment.HEADER_BYTES
        || !Checksums.intact(header)
        || header.getInt() != Segment.MAGIC) {
      throw new DamageException("the header of " + name + " fails its checksum");
    }
    int format = header.getInt();
    if (format < 1 || format > Segment.FORMAT) {
      throw new IOException(
          "%s has log format %d, but this version of Squall reads format %d."
              .formatted(name, format, Segment.FORMAT));
    }
    Segment segment = new Segment(format, header.getLong(), header.getLong(), file);
    segment.grow(0, 0, nowMs);
    return new Header(segment, header.getLong());
  }

  /** Replays the next frame if all of it is good. */
  private boolean readFrame(Segment segment, BiConsumer<LogRecord, Place> found)
      throws IOException {
    int start = (int) segment.length();
    if (!isFrameHeader(segment, start)) {
      return false;
    }
    long end = (long) start + Segment.FRAME_HEADER_BYTES + bytes.getInt(start + Integer.BYTES);
    if (end > bytes.limit()) {
      return false;
    }
    List<Place> places = new ArrayList<>();
    for (int at = start + Segment.FRAME_HEADER_BYTES; at < end; ) {
      long room = end - at - LogRecord.OVERHEAD_BYTES;
      int length = room < 0 ? -1 : bytes.getInt(at);
      if (length < 0
          || length > room
          || !Checksums.intact(recordAt(at, length), segment.recordSalt)) {
        return false;
      }
      places.add(new Place(segment, at, length));
      at += LogRecord.OVERHEAD_BYTES + length;
    }
    for (Place place : places) {
      ByteBuffer in = recordAt((int) place.offset(), place.bodyLength());
      LogRecord record = LogRecord.parse(in, () -> ByteString.copyFrom(in, place.bodyLength()));
      if (record.type() != LogRecord.SUMMARY) {
        found.accept(record, place);
      }
    }
    segment.grow(end - start, places.size(), nowMs);
    return true;
  }

  private ByteBuffer recordAt(int offset, int bodyLength) {
    return bytes.slice(offset, LogRecord.OVERHEAD_BYTES + bodyLength);
  }

  private boolean isFrameHeader(Segment segment, int at) {
    return at + Segment.FRAME_HEADER_BYTES <= bytes.limit()
        && bytes.getInt(at) == Segment.FRAME_MAGIC
        && bytes.getInt(at + 8) == segment.frameChecksum(at, bytes.getInt(at + 4));
  }

  /** What follows the last good frame is a torn one, or is left from an earlier segment. */
  private void trimTail(Segment segment) throws IOException {
    int bad = (int) segment.length();
    for (int at = bad + 1; at < bytes.limit(); at++) {
      if (isFrameHeader(segment, at)) {
        throw badFrame(segment);
      }
    }
    if (isFrameHeader(segment, bad)) {
      LOG.info("Trimming an unfinished write from {}.", segment);
    }
    segment.file.truncate(bad);
  }

  private static DamageException badFrame(Segment segment) {
    return new DamageException(
        "the frame at byte %d of %s is bad, and later ones follow it"
            .formatted(segment.length(), segment));
  }
}
