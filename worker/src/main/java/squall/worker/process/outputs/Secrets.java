package squall.worker.process.outputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Blanks secret values out of a stream of output, even where a read splits one in two. */
public final class Secrets {
  private static final String MASK = "***";

  /** Longest first, so that a secret that begins with another is masked whole. */
  private final List<String> values;

  private final List<byte[]> encoded;

  /** The end of the stream so far, while it may still turn out to be a secret. */
  private byte[] withheld = new byte[0];

  public Secrets(Collection<String> secrets) {
    // Shells drop a value's last newline, so it is matched without.
    values =
        secrets.stream()
            .map(String::strip)
            .filter(value -> !value.isEmpty())
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
    encoded = values.stream().map(value -> value.getBytes(UTF_8)).toList();
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  public int longestBytes() {
    return encoded.stream().mapToInt(secret -> secret.length).max().orElse(0);
  }

  /** Moves a cut in some bytes back to the start of any secret that it would split. */
  public int cutOutside(byte[] bytes, int cut) {
    for (int at = 0; at < Math.min(cut, bytes.length); at++) {
      if (at + secretAt(bytes, at, false) > cut) {
        return at;
      }
    }
    return cut;
  }

  public String mask(String text) {
    for (String value : values) {
      text = text.replace(value, MASK);
    }
    return text;
  }

  /** Takes the next bytes of the stream, and returns those that are now safe to record. */
  public byte[] mask(byte[] bytes, int count, boolean last) {
    byte[] input = Arrays.copyOf(withheld, withheld.length + count);
    System.arraycopy(bytes, 0, input, withheld.length, count);
    ByteArrayOutputStream safe = new ByteArrayOutputStream(input.length);
    int copied = 0;
    int at = 0;
    while (at < input.length) {
      int length = secretAt(input, at, last);
      if (length == 0) {
        at++;
      } else if (at + length > input.length) {
        break;
      } else {
        safe.write(input, copied, at - copied);
        safe.writeBytes(MASK.getBytes(UTF_8));
        at += length;
        copied = at;
      }
    }
    safe.write(input, copied, at - copied);
    withheld = Arrays.copyOfRange(input, at, input.length);
    return safe.toByteArray();
  }

  /** The length of the secret that starts here, or would if the right bytes followed; or 0. */
  private int secretAt(byte[] input, int at, boolean last) {
    for (byte[] secret : encoded) {
      int seen = Math.min(secret.length, input.length - at);
      if (input[at] == secret[0]
          && (seen == secret.length || !last)
          && Arrays.equals(input, at, at + seen, secret, 0, seen)) {
        return secret.length;
      }
    }
    return 0;
  }
}
