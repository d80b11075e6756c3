package squall.replication.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import squall.replication.wire.EntryKind;

/**
 * One record of the shared log. On disk it is a header, the body, and a salted CRC-32C of both.
 *
 * @param type an {@link EntryKind}'s number, {@link #TERM}, {@link #COMMIT} or {@link #SUMMARY}
 * @param commit an index of its group known committed when it was written
 */
public record LogRecord(
    int type, int group, long lineage, long index, int term, long commit, ByteString body) {
  /** The group has seen this term. Whom it voted for is not kept: a restart spends the vote. */
  static final int TERM = 100;

  /** Says only what is committed. */
  static final int COMMIT = 101;

  /** The last of a finished segment. See {@link Summary}. */
  static final int SUMMARY = 102;

  static final int HEADER_BYTES = 35;
  static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

  static LogRecord ofTerm(int group, int term) {
    return new LogRecord(TERM, group, 0, 0, term, 0, ByteString.EMPTY);
  }

  int sizeOnDisk() {
    return OVERHEAD_BYTES + body.size();
  }

  static int sizeOnDisk(List<LogRecord> records) {
    int bytes = 0;
    for (LogRecord record : records) {
      bytes = Math.addExact(bytes, record.sizeOnDisk());
    }
    return bytes;
  }

  void putHeader(ByteBuffer out, int bodyLength) {
    out.putInt(bodyLength).put((byte) type).putShort((short) group);
    out.putLong(lineage).putLong(index).putInt(term).putLong(commit);
  }

  /** Reads a record from its header. A command's body is left on the disk. */
  static LogRecord parse(ByteBuffer in, Body stored) throws IOException {
    int length = in.getInt();
    int type = in.get();
    int group = in.getShort();
    long lineage = in.getLong();
    long index = in.getLong();
    int term = in.getInt();
    long commit = in.getLong();
    boolean wanted = length > 0 && type != EntryKind.ENTRY_KIND_COMMAND_VALUE && type != SUMMARY;
    ByteString body = wanted ? stored.read() : ByteString.EMPTY;
    return new LogRecord(type, group, lineage, index, term, commit, body);
  }

  interface Body {
    ByteString read() throws IOException;
  }
}
