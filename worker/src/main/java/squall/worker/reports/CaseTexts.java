package squall.worker.reports;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import io.netty.util.collection.LongObjectHashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.UnaryOperator;
import squall.api.Case;

/** Masks and cuts the texts of one list of cases, and gives each case a name of its own. */
final class CaseTexts {
  static final int MESSAGE_CHARS = 300;

  private static final int NAME_CHARS = 500;
  private static final int DIGEST_CHARS = "...".length() + 2 * Long.BYTES;
  private static final int DETAIL_CHARS = 4_000;

  private final UnaryOperator<String> mask;

  /** By the hashes of the names. */
  private final Map<Long, Integer> usesOfNames = new LongObjectHashMap<>();

  CaseTexts(UnaryOperator<String> mask) {
    this.mask = mask;
  }

  /** For what stands in for a whole report. */
  static String nameOfReport(String path) {
    return path.isEmpty() ? "(report)" : "(report " + path + ")";
  }

  /** A long one is cut, and ends with a digest of the whole, so that it is still its own. */
  String name(String given) {
    String whole = line(given, Integer.MAX_VALUE);
    return whole.length() <= NAME_CHARS + DIGEST_CHARS
        ? whole
        : cut(whole, NAME_CHARS) + HexFormat.of().toHexDigits(hash(whole));
  }

  Case.Builder withScope(Case.Builder one) {
    if (!one.getSuite().isEmpty()) {
      one.setSuite(name(one.getSuite()));
    }
    return one.hasScope() ? one.setScope(name(one.getScope())) : one;
  }

  /** A numbered name is a name too, which another case may have as its own. */
  String uniqueName(String own) {
    String name = own;
    for (int uses; (uses = usesOfNames.merge(hash(name), 1, Integer::sum)) > 1; ) {
      name += " (" + uses + ")";
    }
    return name;
  }

  /** The same, for a name that is known to be taken. */
  String anotherName(String taken) {
    usesOfNames.putIfAbsent(hash(taken), 1);
    return uniqueName(taken);
  }

  String line(String text, int chars) {
    return cut(CharMatcher.whitespace().trimAndCollapseFrom(mask.apply(text), ' '), chars);
  }

  String detail(String text) {
    return cut(mask.apply(text).strip(), DETAIL_CHARS);
  }

  private static long hash(String name) {
    return Hashing.murmur3_128().hashUnencodedChars(name).asLong();
  }

  private static String cut(String text, int chars) {
    return text.length() <= chars
        ? text
        : text.substring(0, text.offsetByCodePoints(chars + 1, -1)) + "...";
  }
}
