package squall.rig.bench;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.SplittableRandom;

/**
 * Each job's command, checkpoints and result. They look random, but follow from the job's serial
 * number, so that any answer can be checked without keeping what was sent.
 */
record Contents(long seed) {
  private static final int COMMAND_CHARS = 256;
  private static final int CHECKPOINT_BYTES = 1024;
  private static final int RESULT_CHARS = 64;

  /** Enough of a command to hold its first eight bytes. */
  private static final int SERIAL_CHARS = 12;

  private static final int COMMAND = 0;
  private static final int RESULT = -1;

  ByteString command(long serial) {
    byte[] bytes = random(serial, COMMAND, COMMAND_CHARS / 4 * 3);
    ByteBuffer.wrap(bytes).putLong(scramble(serial));
    return text(bytes);
  }

  /** The serial number of the job with exactly this command, if there could be one. */
  OptionalLong serialOf(ByteString command) {
    if (command.size() != COMMAND_CHARS) {
      return OptionalLong.empty();
    }
    try {
      byte[] start =
          Base64.getUrlDecoder().decode(command.substring(0, SERIAL_CHARS).toByteArray());
      long serial = HashCommon.invMix(ByteBuffer.wrap(start).getLong()) ^ seed;
      return command(serial).equals(command) ? OptionalLong.of(serial) : OptionalLong.empty();
    } catch (IllegalArgumentException _) {
      return OptionalLong.empty();
    }
  }

  ByteString checkpoint(long serial, int sequence) {
    return UnsafeByteOperations.unsafeWrap(random(serial, sequence, CHECKPOINT_BYTES));
  }

  ByteString result(long serial) {
    return text(random(serial, RESULT, RESULT_CHARS / 4 * 3));
  }

  private long scramble(long serial) {
    return HashCommon.mix(serial ^ seed);
  }

  private byte[] random(long serial, int part, int size) {
    var generator = new SplittableRandom(HashCommon.murmurHash3(scramble(serial) + part));
    ByteBuffer bytes = ByteBuffer.allocate(size);
    while (bytes.hasRemaining()) {
      bytes.putLong(generator.nextLong());
    }
    return bytes.array();
  }

  private static ByteString text(byte[] bytes) {
    return UnsafeByteOperations.unsafeWrap(Base64.getUrlEncoder().encode(bytes));
  }
}
