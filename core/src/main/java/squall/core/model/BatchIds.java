package squall.core.model;

import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A batch's ID is a number that says where its jobs live: from the top, a serial number in its home
 * partition, two bits for its kind, and that home. It is never 0. Serial numbers rise, and {@code
 * Branches} says where they start.
 */
public final class BatchIds {
  public static final int MAX_PARTITIONS = 1 << 10;

  /** Serial numbers stay below this, so that an ID has at most 12 digits. */
  public static final long SERIALS = 1L << 50;

  /** In one batch. A filter or a delete reads all their records in one step. */
  public static final int MOST_SINGLES = 1 << 10;

  private static final long SPREAD = 1 << 10;
  private static final long SWEEP = 1 << 11;

  /** Only a sweep can be spread, so that bit alone marks a batch of single jobs. */
  private static final long SINGLES = SPREAD;

  private static final long KIND = SWEEP | SPREAD;
  private static final int SERIAL_SHIFT = 12;

  /** By byte. A branch between digits and letters would be mispredicted at every other place. */
  private static final byte[] DIGITS = new byte[256];

  static {
    Arrays.fill(DIGITS, Byte.MAX_VALUE);
    for (byte digit = 0; digit < Character.MAX_RADIX; digit++) {
      DIGITS[Character.forDigit(digit, Character.MAX_RADIX)] = digit;
    }
  }

  private BatchIds() {}

  public static long of(long serial, int home, boolean sweep, boolean spread) {
    return serial << SERIAL_SHIFT | (sweep ? SWEEP : 0) | (spread ? SPREAD : 0) | home;
  }

  public static int home(long batch) {
    return (int) (batch & (MAX_PARTITIONS - 1));
  }

  public static boolean isSweep(long batch) {
    return (batch & SWEEP) != 0;
  }

  public static boolean isSpread(long batch) {
    return (batch & KIND) == (SWEEP | SPREAD);
  }

  public static long ofSingles(long serial, int home) {
    return serial << SERIAL_SHIFT | SINGLES | home;
  }

  /** Whether its jobs were submitted one by one, and are deleted so. */
  public static boolean holdsSingles(long batch) {
    return (batch & KIND) == SINGLES;
  }

  /** The number in a single job's ID, from its batch's, and the other way round. */
  static long alias(long batch, int index) {
    return batch ^ SINGLES ^ (index * (SERIALS / MOST_SINGLES)) << SERIAL_SHIFT;
  }

  /** The ID of a sweep as users see it. */
  public static String sweepText(long batch) {
    return "s" + Long.toString(batch, Character.MAX_RADIX);
  }

  /** Empty if no sweep of a cluster with this many partitions could have that ID. */
  public static OptionalLong parseSweep(String text, int partitions) {
    long batch = text.startsWith("s") ? parseNumber(text, 1, text.length(), 36) : -1;
    return isSweep(batch) && couldExist(batch, partitions)
        ? OptionalLong.of(batch)
        : OptionalLong.empty();
  }

  public static boolean couldExist(long batch, int partitions) {
    return batch >> SERIAL_SHIFT > 0 && home(batch) < partitions;
  }

  /** Reads the one way that we write a number, so that no job has two IDs. Otherwise -1. */
  static long parseNumber(String text, int from, int to, int radix) {
    return parseNumber(ascii(text), from, to, radix);
  }

  /** The same for ASCII. */
  static long parseNumber(byte[] text, int from, int to, int radix) {
    if (to <= from || to - from > 12 || (text[from] == '0' && to - from > 1)) {
      return -1;
    }
    long value = 0;
    for (int i = from; i < to; i++) {
      int digit = DIGITS[text[i] & 0xff];
      if (digit >= radix) {
        return -1;
      }
      value = value * radix + digit;
    }
    return value;
  }

  /** A byte for each char, of which those beyond ASCII are no digit and no separator. */
  static byte[] ascii(String text) {
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) Math.min(text.charAt(i), 0x7f);
    }
    return bytes;
  }
}
