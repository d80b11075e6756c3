package squall.replication.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import squall.replication.log.Segment.Place;

/** Writes frames through one direct buffer: a copy of each byte, and a call for each bufferful. */
final class FrameWriter {
  private static final byte[] PAGE = new byte[4096];

  private final ByteBuffer buffer;
  private final CRC32C crc = new CRC32C();
  private long position;

  FrameWriter(int bufferBytes) {
    buffer = ByteBuffer.allocateDirect(bufferBytes);
  }

  /** Appends and syncs one frame. After a failure the same records may be written again. */
  List<Place> write(Segment segment, List<LogRecord> records, long nowMs) throws IOException {
    int length = LogRecord.sizeOnDisk(records);
    begin(segment, length);
    List<Place> places = new ArrayList<>(records.size());
    for (LogRecord record : records) {
      places.add(new Place(segment, position + buffer.position(), record.body().size()));
      put(segment, record);
    }
    pad(segment);
    drain(segment);
    segment.file.sync();
    segment.grow(Segment.FRAME_HEADER_BYTES + (long) length, records.size(), nowMs);
    return places;
  }

  /** Puts an empty frame after the last, with no sync. The next frame is written over it. */
  void seal(Segment segment) throws IOException {
    begin(segment, 0);
    drain(segment);
  }

  /** To write part of an old page, the kernel would first have to read it if it is not cached. */
  private void pad(Segment segment) {
    long end = position + buffer.position();
    long padded = Math.min(Math.ceilDiv(end, PAGE.length) * PAGE.length, segment.reusedBytes);
    buffer.put(PAGE, 0, Math.clamp(padded - end, 0, buffer.remaining()));
  }

  private void begin(Segment segment, int length) {
    position = segment.length();
    buffer.clear().putInt(Segment.FRAME_MAGIC).putInt(length);
    buffer.putInt(segment.frameChecksum(position, length));
  }

  private void put(Segment segment, LogRecord record) throws IOException {
    crc.reset();
    int from = makeRoom(segment, LogRecord.HEADER_BYTES);
    record.putHeader(buffer, record.body().size());
    sumFrom(from);
    ByteString body = record.body();
    for (int done = 0; done < body.size(); ) {
      from = makeRoom(segment, 1);
      int end = done + Math.min(buffer.remaining(), body.size() - done);
      body.substring(done, end).copyTo(buffer);
      sumFrom(from);
      done = end;
    }
    makeRoom(segment, Integer.BYTES);
    buffer.putInt((int) crc.getValue() ^ segment.recordSalt);
  }

  private void sumFrom(int from) {
    crc.update(buffer.slice(from, buffer.position() - from));
  }

  private int makeRoom(Segment segment, int bytes) throws IOException {
    if (buffer.remaining() < bytes) {
      drain(segment);
    }
    return buffer.position();
  }

  private void drain(Segment segment) throws IOException {
    int bytes = buffer.position();
    segment.file.write(position, buffer.flip());
    position += bytes;
    buffer.clear();
  }
}
