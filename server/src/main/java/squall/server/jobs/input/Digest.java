package squall.server.jobs.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import squall.core.model.FieldCursor;

/**
 * Sums up what a call asks for, to tell a repeat from a different call under the same key. Digests
 * are stored, so what goes into one is a stored format. Nobody gains by forging a collision, so the
 * hash is a fast one.
 */
public final class Digest {
  private final Hasher hasher = Hashing.murmur3_128().newHasher();

  public Digest add(long number) {
    hasher.putLong(number);
    return this;
  }

  public Digest add(byte[] bytes) {
    hasher.putInt(bytes.length).putBytes(bytes);
    return this;
  }

  public Digest add(String text) {
    return add(text.getBytes(UTF_8));
  }

  /** The order in which a message's maps were filled does not matter. */
  public Digest add(MessageLite message) {
    return add(canonical(message));
  }

  /**
   * Adds what {@link #add(MessageLite)} would for the merger of two {@linkplain #canonical
   * canonical} messages. They may have only one field in common, a map with other keys in ASCII.
   */
  public Digest addMerged(byte[] one, byte[] other, int otherFrom) {
    byte[] merged = new byte[one.length + other.length - otherFrom];
    FieldCursor first = new FieldCursor(one, 0);
    FieldCursor second = new FieldCursor(other, otherFrom);
    for (int size = 0; size < merged.length; ) {
      boolean fromFirst =
          first.number() == second.number()
              ? compareKeys(one, first, other, second) < 0
              : first.number() < second.number();
      FieldCursor field = fromFirst ? first : second;
      int length = field.end() - field.start();
      System.arraycopy(fromFirst ? one : other, field.start(), merged, size, length);
      size += length;
      field.next();
    }
    return add(merged);
  }

  /** The key is the first field of a map's entry. */
  private static int compareKeys(byte[] one, FieldCursor entry, byte[] other, FieldCursor others) {
    FieldCursor key = new FieldCursor(one, entry.body());
    FieldCursor otherKey = new FieldCursor(other, others.body());
    return Arrays.compare(one, key.body(), key.end(), other, otherKey.body(), otherKey.end());
  }

  public ByteString finish() {
    return UnsafeByteOperations.unsafeWrap(hasher.hash().asBytes());
  }

  /** The message's bytes, with its maps sorted. */
  public static byte[] canonical(MessageLite message) {
    byte[] bytes = new byte[message.getSerializedSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    output.useDeterministicSerialization();
    try {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }
}
