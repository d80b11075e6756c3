package squall.cli.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.api.LogsReply;
import squall.cli.output.Text;

/** Finds what is new in each look at the end of a growing output. */
final class OutputFollower {
  /** Less than this in common is chance, such as the end of a line. */
  private static final int LEAST_OVERLAP = 32;

  /** Less than this may be a line that comes again and again. */
  private static final int SURE_OVERLAP = 1_024;

  private static final CharMatcher UNDECODABLE = CharMatcher.anyOf("" + Text.UNDECODABLE);

  /**
   * A write may end inside a character, or between the two of a line's end. The next look at a
   * running job may mend that.
   */
  private static final CharMatcher UNFINISHED = CharMatcher.anyOf(Text.UNDECODABLE + "\r");

  /** A cut between characters leaves a little less than the limit. */
  private static final int FULL_BYTES = Limits.OUTPUT_BYTES - 16;

  private static final long UNKNOWN = -1;

  private String seen = "";

  /** Where the last look began in the whole output, if its worker tells. */
  private long seenOffset = UNKNOWN;

  private boolean skipped;
  private boolean unsure;

  /**
   * What is new in a look. Offsets say where it joins the last one, and without them the text must.
   */
  String news(LogsReply look) {
    String tail = look.getLive() ? UNFINISHED.trimTrailingFrom(look.getOutput()) : look.getOutput();
    long offset = look.hasOffset() ? look.getOffset() : UNKNOWN;
    String placed = offset == UNKNOWN || seenOffset == UNKNOWN ? null : placed(tail, offset);
    seenOffset = tail.isEmpty() && !seen.isEmpty() ? seenOffset : offset;
    return placed != null ? placed : news(tail, isCut(look.getOutput()));
  }

  /**
   * Null if the offsets do not fit. They count the bytes that were written, which undecodable ones
   * do not keep, and begin anew after a setup script.
   */
  private @Nullable String placed(String tail, long offset) {
    ByteString before = ByteString.copyFromUtf8(seen);
    ByteString now = ByteString.copyFromUtf8(tail);
    long shared = seenOffset + before.size() - offset;
    if (UNDECODABLE.matchesAnyOf(seen + tail) || shared > Math.min(before.size(), now.size())) {
      return null;
    }
    int overlap = (int) Math.max(0, shared);
    if (!before.endsWith(now.substring(0, overlap))) {
      return null;
    }
    skipped = shared < 0;
    unsure = false;
    seen = tail;
    return now.substring(overlap).toStringUtf8();
  }

  /**
   * What follows the longest end of the last look that this one starts with. It is found by the
   * method of Knuth, Morris and Pratt, since outputs repeat themselves.
   */
  private String news(String tail, boolean cut) {
    int[] fallback = new int[tail.length()];
    for (int at = 1; at < tail.length(); at++) {
      fallback[at] = extend(tail, fallback, fallback[at - 1], tail.charAt(at));
    }
    int overlap = 0;
    for (int at = 0; at < seen.length() && !tail.isEmpty(); at++) {
      overlap = extend(tail, fallback, overlap, seen.charAt(at));
    }
    if (overlap < Math.min(LEAST_OVERLAP, Math.min(seen.length(), tail.length()))) {
      overlap = 0;
    }
    skipped = overlap == 0 && !seen.isEmpty() && !tail.isEmpty();
    unsure = cut && overlap > 0 && (overlap < SURE_OVERLAP || fallback[overlap - 1] >= overlap / 2);
    seen = tail.isEmpty() ? seen : tail;
    return tail.substring(overlap);
  }

  /** Whether the last look had nothing in common with the one before, so that output was missed. */
  boolean skipped() {
    return skipped;
  }

  /**
   * Whether the last two looks fit together in other ways too, so that more may lie between them.
   */
  boolean unsure() {
    return unsure;
  }

  private static boolean isCut(String tail) {
    return tail.getBytes(UTF_8).length >= FULL_BYTES;
  }

  private static int extend(String text, int[] fallback, int matched, char next) {
    int length = matched;
    while (length > 0 && (length == text.length() || text.charAt(length) != next)) {
      length = fallback[length - 1];
    }
    return text.charAt(length) == next ? length + 1 : 0;
  }
}
