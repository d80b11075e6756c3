package squall.server.jobs.input;

import static java.util.stream.Collectors.joining;
import static squall.server.call.Refusal.Kind.INVALID;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import squall.server.call.Refusal;

/**
 * Page tokens and cursors: a few numbers that say where to go on. They hold all that is needed, so
 * they are good at any server. The prefix gives the kind and the version of its format.
 */
public enum Cursor {
  SWEEP_JOBS("i2"),
  JOBS("j1"),
  SWEEPS("s1"),
  QUEUES("q1"),
  ENDED("f1"),
  ENDED_AFTER("f2"),
  SOURCE("f3"),
  CASES("c1"),
  CHANGES("d1"),
  ACTIONS("a1");

  private final String prefix;

  Cursor(String prefix) {
    this.prefix = prefix;
  }

  public String encode(long... numbers) {
    return Arrays.stream(numbers)
        .mapToObj(number -> Long.toString(number, Character.MAX_RADIX))
        .collect(joining(".", prefix + ".", ""));
  }

  public boolean isKindOf(String text) {
    return text.startsWith(prefix + ".");
  }

  /** Empty text is the start, where every number is 0. None is ever negative. */
  public long[] decode(String text, int length) {
    long[] numbers = new long[length];
    if (text.isEmpty()) {
      return numbers;
    }
    List<String> parts = Splitter.on('.').limit(length + 2).splitToList(text);
    if (parts.size() != length + 1 || !parts.getFirst().equals(prefix)) {
      throw foreign(text);
    }
    for (int i = 0; i < length; i++) {
      Long number = Longs.tryParse(parts.get(i + 1), Character.MAX_RADIX);
      if (number == null || number < 0) {
        throw foreign(text);
      }
      numbers[i] = number;
    }
    return numbers;
  }

  public static Refusal foreign(String text) {
    return INVALID.because(
        Checks.quote(text)
            + " is not a page token or cursor of this call. Pass on the one from the last reply,"
            + " unchanged, or start with none.");
  }
}
