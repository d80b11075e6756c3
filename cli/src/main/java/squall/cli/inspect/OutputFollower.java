package squall.cli.inspect;

/** Finds what is new in each look at the end of a growing output. */
final class OutputFollower {
  /** Less than this in common is chance, such as the end of a line. */
  private static final int LEAST_OVERLAP = 32;

  private String seen = "";
  private boolean skipped;

  /** What follows the longest end of the last look that this one starts with. */
  String news(String tail) {
    int overlap = overlap(seen, tail);
    if (overlap < Math.min(LEAST_OVERLAP, Math.min(seen.length(), tail.length()))) {
      overlap = 0;
    }
    skipped = overlap == 0 && !seen.isEmpty() && !tail.isEmpty();
    seen = tail.isEmpty() ? seen : tail;
    return tail.substring(overlap);
  }

  /** Whether the last look had nothing in common with the one before, so that output was missed. */
  boolean skipped() {
    return skipped;
  }

  /** By the method of Knuth, Morris and Pratt, since outputs repeat themselves. */
  private static int overlap(String before, String after) {
    int[] fallback = new int[after.length()];
    for (int at = 1; at < after.length(); at++) {
      fallback[at] = extend(after, fallback, fallback[at - 1], after.charAt(at));
    }
    int matched = 0;
    for (int at = 0; at < before.length() && !after.isEmpty(); at++) {
      matched = extend(after, fallback, matched, before.charAt(at));
    }
    return matched;
  }

  private static int extend(String text, int[] fallback, int matched, char next) {
    int length = matched;
    while (length > 0 && (length == text.length() || text.charAt(length) != next)) {
      length = fallback[length - 1];
    }
    return text.charAt(length) == next ? length + 1 : 0;
  }
}
