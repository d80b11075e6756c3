package squall.replication.log;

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
 * loss can tear only the last: a bad frame with another after it is damage.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
  private static final int READ_BYTES = 1 << 20;

  private final Disk disk;
  private final long nowMs;
  private final BiConsumer<LogRecord, Place> replay;
  private final List<Segment> segments = new ArrayList<>();
  private ByteBuffer bytes = ByteBuffer.allocate(0);

  LogRecovery(Disk disk, long nowMs, BiConsumer<LogRecord, Place> replay) {
    this.disk = disk;
    this.nowMs = nowMs;
    this.replay = replay;
  }

  List<Segment> run() throws IOException {
    List<String> names = SharedLog.segmentNames(disk);
    List<Disk.File> opened = new ArrayList<>();
    try {
      for (String name : names) {
        opened.add(disk.open(name));
        readSegment(name, opened.getLast(), name.equals(names.getLast()));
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

  private void readSegment(String name, Disk.File file, boolean last) throws IOException {
    load(file);
    Segment segment = readHeader(name, file);
    segments.add(segment);
    segment.grow(0, 0, nowMs);
    int lastFrame = Segment.HEADER_BYTES;
    while (segment.length() < bytes.limit()) {
      int start = (int) segment.length();
      if (!readFrame(segment)) {
        trimTail(name, segment, last);
        break;
      }
      lastFrame = start;
    }
    if (last) {
      // If its sync failed, the kernel may still show the frame and yet never write it.
      file.write(lastFrame, bytes.slice(lastFrame, (int) segment.length() - lastFrame));
      file.sync();
    }
  }

  private void load(Disk.File file) throws IOException {
    int size = Math.toIntExact(file.size());
    if (bytes.capacity() < size) {
      bytes = ByteBuffer.allocate(size + size / 8);
    }
    bytes.clear().limit(size);
    for (int at = 0; at < size; at += READ_BYTES) {
      file.read(at, bytes.slice(at, Math.min(READ_BYTES, size - at)));
    }
  }

  private Segment readHeader(String name, Disk.File file) throws IOException {
    ByteBuffer header = bytes.slice(0, Math.min(Segment.HEADER_BYTES, bytes.limit()));
    if (header.limit() < Segment.HEADER_BYTES
        || !Checksums.intact(header)
        || header.getInt() != Segment.MAGIC) {
      throw new DamageException("the header of " + name + " fails its checksum");
    }
    int format = header.getInt();
    if (format != Segment.FORMAT) {
      throw new IOException(
          "%s has log format %d, but this version of Squall reads format %d."
              .formatted(name, format, Segment.FORMAT));
    }
    Segment segment = new Segment(header.getLong(), header.getLong(), file);
    long previousLength = header.getLong();
    if (!segments.isEmpty()
        && (segments.getLast().number() != segment.number() - 1
            || segments.getLast().length() != previousLength)) {
      throw new DamageException("part of the log before " + name + " is missing");
    }
    return segment;
  }

  /** Replays the next frame if all of it is good. */
  private boolean readFrame(Segment segment) {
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
      if (length < 0 || length > room || !Checksums.intact(recordAt(at, length))) {
        return false;
      }
      places.add(new Place(segment, at, length));
      at += LogRecord.OVERHEAD_BYTES + length;
    }
    for (Place place : places) {
      replay.accept(LogRecord.parse(recordAt((int) place.offset(), place.bodyLength())), place);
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

  private void trimTail(String name, Segment segment, boolean last) throws IOException {
    int bad = (int) segment.length();
    boolean followed = !last;
    for (int at = bad + 1; at < bytes.limit() && !followed; at++) {
      followed = isFrameHeader(segment, at);
    }
    if (followed) {
      throw new DamageException(
          "the frame at byte %d of %s is bad, and later ones follow it".formatted(bad, name));
    }
    LOG.info("Trimming {} bytes of an unfinished write from {}.", bytes.limit() - bad, name);
    segment.file.truncate(bad);
  }
}
