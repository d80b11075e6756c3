package squall.core.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import squall.core.proto.Commands;

/**
 * The layout of a log entry: a format byte, the length of the commands, the commands, and then the
 * data of their checkpoints. That data is never parsed or copied; a job remembers where it is.
 */
public record EntryLayout(int format, Commands commands, int dataOffset) {
  /**
   * Every new entry has this format. Earlier ones are still replayed, by the rules of their time.
   */
  public static final byte FORMAT = 8;

  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  public static ByteString encode(Commands commands, List<ByteString> checkpoints) {
    int size = commands.getSerializedSize();
    int dataSize = checkpoints.stream().mapToInt(ByteString::size).sum();
    ByteBuffer entry = ByteBuffer.allocate(PREFIX_BYTES + size + dataSize);
    entry.put(FORMAT).putInt(size);
    Codecs.write(commands, entry);
    checkpoints.forEach(data -> data.copyTo(entry));
    return UnsafeByteOperations.unsafeWrap(entry.array());
  }

  public static EntryLayout decode(ByteString entry) {
    ByteBuffer prefix = entry.substring(0, PREFIX_BYTES).asReadOnlyByteBuffer();
    byte format = prefix.get();
    if (format < 1 || format > FORMAT) {
      throw new IllegalStateException(
          "A log entry has format %d, but this version reads %d. Upgrade this server."
              .formatted(format, FORMAT));
    }
    int end = PREFIX_BYTES + prefix.getInt();
    return new EntryLayout(
        format, Codecs.parse(Commands.parser(), entry.substring(PREFIX_BYTES, end)), end);
  }

  /** The checksum that travels with a checkpoint, from the server that received it. */
  public static int checksum(ByteString data) {
    return InPlaceChecksum.of(data);
  }
}
