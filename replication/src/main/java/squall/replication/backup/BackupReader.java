package squall.replication.backup;

import static squall.replication.backup.BackupFormat.FORMAT;
import static squall.replication.backup.BackupFormat.MAGIC;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.replication.wire.BackupHeader;
import squall.replication.wire.BackupPart;

/** Reads a backup from its start, and throws at the first thing that is wrong with it. */
public final class BackupReader {
  /** More than a message between servers can hold. */
  private static final int MAX_FRAME_BYTES = 64 << 20;

  private final InputStream in;
  private final String name;
  private final BackupHeader header;
  private final BitSet wholePartitions = new BitSet();
  private final Map<Integer, ByteString> begun = new HashMap<>();
  private long position;
  private int checksum;

  /** Errors give the backup this name. The caller closes the stream. */
  public BackupReader(InputStream in, String name) throws IOException {
    this.in = in;
    this.name = name;
    ByteString magic = ByteString.copyFrom(in.readNBytes(MAGIC.size()));
    position = magic.size();
    if (!MAGIC.startsWith(magic)) {
      throw new IOException(
          name
              + " is not a Squall backup, or its start is damaged. 'squall cluster backup' makes"
              + " one.");
    }
    int format = read(Integer.BYTES).getInt();
    if (format != FORMAT) {
      throw new IOException(
          "%s is a backup of format %d, but this version of Squall reads format %d. Use the version"
                  .formatted(name, format, FORMAT)
              + " that made it. If this one did, the file is damaged.");
    }
    header = BackupHeader.parseFrom(frame());
  }

  public BackupHeader header() {
    return header;
  }

  /** Reads all that is left. */
  public void verify() throws IOException {
    while (next() != null) {}
  }

  /** Null at the end, once the backup is known to be whole. */
  public @Nullable BackupPart next() throws IOException {
    for (ByteString body = frame(); !body.isEmpty(); body = frame()) {
      BackupPart part = BackupPart.parseFrom(body);
      wholePartitions.set(part.getPartition(), part.getIndex() > 0);
      ByteString keys = begun.merge(part.getPartition(), part.getKeys(), ByteString::concat);
      if (!part.getContinued()) {
        begun.remove(part.getPartition());
        return part.toBuilder().setKeys(keys).build();
      }
    }
    if (in.read() >= 0) {
      throw damaged("it goes on after its end, at byte " + position);
    }
    if (wholePartitions.cardinality() != header.getPartitions()) {
      throw damaged("it lacks partition " + wholePartitions.nextClearBit(0));
    }
    return null;
  }

  private ByteString frame() throws IOException {
    long start = position;
    ByteBuffer head = read(BackupFormat.FRAME_HEAD_BYTES);
    int length = head.getInt();
    if (length >= 0 && length <= MAX_FRAME_BYTES) {
      ByteString body = UnsafeByteOperations.unsafeWrap(read(length));
      checksum = BackupFormat.checksum(checksum, body);
      if (checksum == head.getInt()) {
        return body;
      }
    }
    throw damaged("the part at byte " + start + " fails its checksum");
  }

  private ByteBuffer read(int length) throws IOException {
    byte[] bytes = new byte[length];
    int count = in.readNBytes(bytes, 0, length);
    position += count;
    if (count < length) {
      throw new IOException(
          "%s is cut off: the backup goes on past its %d bytes. Copy it again, or use another."
              .formatted(name, position));
    }
    return ByteBuffer.wrap(bytes);
  }

  private IOException damaged(String how) {
    return new IOException(
        "%s is damaged: %s. Copy it again, or use another backup.".formatted(name, how));
  }
}
