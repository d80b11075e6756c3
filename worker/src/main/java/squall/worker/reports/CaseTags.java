package squall.worker.reports;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.Reader;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Counts the cases that ran, in a JUnit report that no parser takes. A case counts once the text
 * shows its end or its failure, and only once if the report begins again in the same file.
 */
final class CaseTags {
  private static final Pattern TAG =
      Pattern.compile("(/?test(?:case|suites?)|skipped|failure|error)(?![^\\s/>])");
  private static final Pattern NAME = Pattern.compile("\\s(?:class)?name=(?:\"[^\"]*+|'[^']*+)");
  private static final int TAG_CHARS = 8_192;

  /** More than a job may have. */
  private static final int MOST_CASES = 1 << 20;

  private final Multiset<Integer> inAnyCopy = HashMultiset.create();
  private final Multiset<Integer> inThisCopy = HashMultiset.create();
  private String root = "";

  /** The case that has begun, and has shown no verdict yet. */
  private String open = "";

  private CaseTags() {}

  static int countRan(Reader report) throws IOException {
    CaseTags tags = new CaseTags();
    StringBuilder tag = new StringBuilder();
    char[] chunk = new char[TAG_CHARS];
    for (int count; tags.inAnyCopy.size() < MOST_CASES && (count = report.read(chunk)) >= 0; ) {
      for (int i = 0; i < count; i++) {
        if (chunk[i] == '<') {
          tags.take(tag.toString());
          tag.setLength(0);
        } else if (tag.length() < TAG_CHARS) {
          tag.append(chunk[i]);
        }
      }
    }
    tags.take(tag.toString());
    return tags.inAnyCopy.size();
  }

  /** Takes the text between one opening bracket and the next. */
  private void take(String text) {
    Matcher tag = TAG.matcher(text);
    if (!tag.lookingAt()) {
      return;
    }
    String kind = tag.group();
    String id = kind + NAME.matcher(text).results().map(MatchResult::group).toList();
    if (id.equals(root)) {
      inThisCopy.clear();
    } else if (!open.isEmpty() && !kind.equals("skipped")) {
      int key = CasePlaces.hash(open);
      inAnyCopy.setCount(key, Math.max(inAnyCopy.count(key), inThisCopy.add(key, 1) + 1));
    }
    root = root.isEmpty() && kind.startsWith("testsuite") ? id : root;
    open = kind.equals("testcase") ? id : "";
    if (!open.isEmpty() && text.strip().endsWith("/>")) {
      take("/testcase");
    }
  }
}
