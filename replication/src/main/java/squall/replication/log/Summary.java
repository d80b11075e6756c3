package squall.replication.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import squall.replication.log.Segment.Place;

/**
 * The offset and header of each record of a segment, and then the length of all that. It is the
 * body of the segment's last record, so that a start need not read the commands.
 */
final class Summary {
  private static final int LINE_BYTES = Integer.BYTES + LogRecord.HEADER_BYTES;

  private final ByteString.Output lines = ByteString.newOutput();
  private final ByteBuffer line = ByteBuffer.allocate(LINE_BYTES);

  void add(LogRecord record, Place place) {
    record.putHeader(line.clear().putInt(Math.toIntExact(place.offset())), place.bodyLength());
    lines.write(line.array(), 0, LINE_BYTES);
  }

  LogRecord toRecord() {
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES).putInt(0, lines.size() + Integer.BYTES);
    ByteString body = lines.toByteString().concat(ByteString.copyFrom(length));
    return new LogRecord(LogRecord.SUMMARY, 0, 0, 0, 0, 0, body);
  }

  /** Replays a finished segment of format 2 or later, and returns how many records it has. */
  static int replay(Segment segment, long length, BiConsumer<LogRecord, Place> replay)
      throws IOException {
    ByteBuffer lines = place(segment, length).readBody().asReadOnlyByteBuffer().slice();
    int count = lines.remaining() / LINE_BYTES;
    for (int i = 0; i < count; i++) {
      ByteBuffer line = lines.slice(i * LINE_BYTES, LINE_BYTES);
      Place place = new Place(segment, line.getInt(), line.getInt(Integer.BYTES));
      replay.accept(LogRecord.parse(line, place::readBody), place);
    }
    return count;
  }

  private static Place place(Segment segment, long length) throws IOException {
    ByteBuffer end = ByteBuffer.allocate(Integer.BYTES);
    segment.file.read(length - 2 * Integer.BYTES, end);
    int bodyLength = end.getInt(0);
    long offset = length - LogRecord.OVERHEAD_BYTES - bodyLength;
    if (bodyLength < 0 || offset < Segment.HEADER_BYTES) {
      throw new DamageException("the summary of " + segment + " is bad");
    }
    return new Place(segment, offset, bodyLength);
  }
}
