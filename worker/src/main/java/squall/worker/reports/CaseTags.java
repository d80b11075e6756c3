package squall.worker.reports;

import java.io.IOException;
import java.io.Reader;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.Limits;

/**
 * Makes a well-formed report of the cases' tags in a JUnit report that no parser takes. A case is
 * in it once the text shows its end, its failure or its skip.
 */
final class CaseTags {
  private static final Pattern TAG =
      Pattern.compile("(/?testcase|skipped|failure|error)(?![^\\s/>])");
  private static final Pattern ATTRIBUTE =
      Pattern.compile("\\s(classname|name|file)=(?:\"[^\"]*+\"|'[^']*+')");

  /** Enough of it to tell a stand-in by. */
  private static final Pattern MESSAGE = Pattern.compile("\\smessage=[\"']([\\w ]{0,40})");

  private static final Pattern BARE_AMPERSAND =
      Pattern.compile("&(?!(?:lt|gt|amp|quot|apos|#\\d{1,6}|#x\\p{XDigit}{1,5});)");

  private static final int TAG_CHARS = 8_192;

  private final StringBuilder report = new StringBuilder("<testsuite>");

  /** The attributes of the case that has begun, and has shown no verdict yet. */
  private String open = "";

  private CaseTags() {}

  static String asReport(Reader text) throws IOException {
    CaseTags tags = new CaseTags();
    StringBuilder tag = new StringBuilder();
    char[] chunk = new char[TAG_CHARS];
    for (int count;
        tags.report.length() < Limits.STORED_CASES_BYTES && (count = text.read(chunk)) >= 0; ) {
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
    return tags.report + "</testsuite>";
  }

  /** Takes the text between one opening bracket and the next. */
  private void take(String text) {
    Matcher tag = TAG.matcher(text);
    if (!tag.lookingAt()) {
      return;
    }
    String kind = tag.group();
    if (kind.equals("testcase")) {
      open = attributes(text);
      if (text.strip().endsWith("/>")) {
        end("");
      }
    } else if (kind.equals("/testcase")) {
      end("");
    } else {
      Matcher message = MESSAGE.matcher(text);
      end("<%s message='%s'/>".formatted(kind, message.find() ? message.group(1) : ""));
    }
  }

  /** Or "" if its name is cut off. */
  private static String attributes(String tag) {
    StringBuilder all = new StringBuilder();
    Set<String> seen = new HashSet<>();
    for (Matcher next = ATTRIBUTE.matcher(tag); next.find(); ) {
      if (seen.add(next.group(1))) {
        all.append(BARE_AMPERSAND.matcher(next.group()).replaceAll("&amp;"));
      }
    }
    return seen.contains("name") ? all.toString() : "";
  }

  private void end(String verdict) {
    if (!open.isEmpty()) {
      report.append("<testcase").append(open).append('>').append(verdict).append("</testcase>");
    }
    open = "";
  }
}
