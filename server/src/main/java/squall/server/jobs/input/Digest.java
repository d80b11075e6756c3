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
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Input;
import squall.core.model.FieldCursor;

/**
 * Sums up what a call asks for, to tell a repeat from a different call under the same key. Digests
 * are stored, so what goes into one is a stored format. Nobody gains by forging a collision, so the
 * hash is a fast one.
 */
public final class Digest {
  private final Hasher hasher = Hashing.murmur3_128().newHasher();
  private @Nullable Digest modes;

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
   * Adds what {@link #add(MessageLite)} would for the merger of some {@linkplain #canonical
   * canonical} messages, no two of which have a field in common.
   */
  public Digest addMerged(byte[]... messages) {
    FieldCursor[] fields = new FieldCursor[messages.length];
    int left = 0;
    for (int i = 0; i < messages.length; i++) {
      fields[i] = new FieldCursor(messages[i], 0);
      left += messages[i].length;
    }
    hasher.putInt(left);
    while (left > 0) {
      int next = 0;
      for (int i = 1; i < fields.length; i++) {
        next = fields[i].number() < fields[next].number() ? i : next;
      }
      int start = fields[next].start();
      int length = fields[next].skipAll(fields[next].number()) - start;
      hasher.putBytes(messages[next], start, length);
      left -= length;
    }
    return this;
  }

  /** These are summed up apart, so that the start of the digest is as in 0.4.0. */
  public Digest addModes(List<Input> inputs) {
    for (Input input : inputs) {
      String withModes = input.getFiles().getSha256WithModes();
      if (!withModes.isEmpty()) {
        modes = (modes == null ? new Digest() : modes).add(withModes);
      }
    }
    return this;
  }

  public ByteString finish() {
    ByteString start = UnsafeByteOperations.unsafeWrap(hasher.hash().asBytes());
    return modes == null ? start : start.concat(modes.finish());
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
