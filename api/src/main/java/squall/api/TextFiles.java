package squall.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.scripts.OtherSchedulers;

/**
 * What the bytes of some files that travel with a job show: Windows line ends, or text for another
 * scheduler. Nothing here asks whether the job would run a file, since no reading of a command can
 * tell. See journal/check-bytes.md.
 *
 * <p>One thread adds the files. After that, any may check jobs.
 */
public final class TextFiles {
  /** So much of each file is read. That is all of a shipped one. */
  public static final int BYTES_READ = Limits.FILES_BYTES;

  /** So much of a file shows whether it is text. */
  public static final int HEAD_BYTES = 8_000;

  private static final int FILES_NAMED = 5;

  /** Any control character but those of layout, colours, the bell and the end of a DOS file. */
  private static final Pattern BINARY = Pattern.compile("[\\x00-\\x06\\x0E-\\x19\\x1C-\\x1F]");

  private static final Pattern UTF_16 =
      Pattern.compile("\\xFF\\xFE(?:[\\t-~]\\x00){4}|\\xFE\\xFF(?:\\x00[\\t-~]){4}");
  private static final String UTF_8_MARK = "\u00ef\u00bb\u00bf";
  private static final Pattern SCRIPT = Pattern.compile("(?:" + UTF_8_MARK + ")?#!");
  private static final Pattern OLD_MAC = Pattern.compile("#[^\\n\\r]*+\\r");

  /** The second byte of a Latin, Greek, Cyrillic or East Asian letter would follow. */
  private static final Pattern CUT_VARIABLE =
      Pattern.compile("\\$\\{?SQUALL_PARAM_\\w*+[\\xC3-\\xE1\\xE3-\\xED]");

  public static final String HAS_MARK =
      "begins with a byte-order mark, so a shell would not run it as written. Save it as plain"
          + " UTF-8, as dos2unix does.";
  public static final String HAS_RETURNS =
      "has carriage returns at its line ends (Windows, CRLF), so a shell would not run it as"
          + " written. If it is a script, convert it, as dos2unix does.";
  public static final String HAS_CUT_VARIABLE =
      "reads a $SQUALL_PARAM_ variable whose name is not ASCII, and a shell would take only its"
          + " start. Pass that column as --env 'NAME={column}', and read \"$NAME\".";

  private final List<TextFault> faults = new ArrayList<>();

  /** How many there were of each kind. A few are enough for a refusal. */
  private final Map<String, Integer> kept = new HashMap<>();

  /** Those that are not sent as they are. */
  public static TextFiles of(List<File> files) {
    TextFiles texts = new TextFiles();
    for (File file : files) {
      if (!file.getAsIs() && !file.getInherited()) {
        texts.add(file.getPath(), file.getData());
      }
    }
    return texts;
  }

  /** Whether a file that starts so has to be read further. */
  public static boolean isText(ByteString start) {
    String head = start.substring(0, Math.min(HEAD_BYTES, start.size())).toString(ISO_8859_1);
    return !BINARY.matcher(head).find()
        || SCRIPT.matcher(head).lookingAt()
        || UTF_16.matcher(head).lookingAt();
  }

  /**
   * One character for each byte, or empty if the file is binary. A script that unpacks itself is
   * text up to its first NUL.
   */
  public static Optional<String> text(ByteString data) {
    if (!isText(data)) {
      return Optional.empty();
    }
    String text = data.substring(0, Math.min(BYTES_READ, data.size())).toString(ISO_8859_1);
    int end = UTF_16.matcher(text).lookingAt() ? -1 : text.indexOf('\0');
    return Optional.of(end < 0 ? text : text.substring(0, end));
  }

  /** What is wrong with the way that such a text was saved. */
  public static Optional<String> savedOnWindows(String text) {
    if (text.startsWith(UTF_8_MARK) || UTF_16.matcher(text).lookingAt()) {
      return Optional.of(text.contains("\r\n") ? HAS_RETURNS : HAS_MARK);
    }
    Matcher firstLine = OLD_MAC.matcher(text);
    return text.contains("\r\n") || firstLine.lookingAt()
        ? Optional.of(HAS_RETURNS)
        : Optional.empty();
  }

  /** {@code path} is the file's in the job's folder. */
  public void add(String path, ByteString data) {
    text(data).ifPresent(text -> addText(path, text));
  }

  public boolean haveFaults() {
    return !faults.isEmpty();
  }

  private void addText(String path, String text) {
    savedOnWindows(text).ifPresent(problem -> keep(new TextFault.Certain(path, problem)));
    if (text.contains("SQUALL_PARAM_") && CUT_VARIABLE.matcher(text).find()) {
      keep(new TextFault.Certain(path, HAS_CUT_VARIABLE));
    }
    OtherSchedulers.directives(path, text).forEach(this::keep);
    OtherSchedulers.variables(path, text).forEach(this::keep);
  }

  private void keep(TextFault fault) {
    if (kept.merge(fault.kind(), 1, Integer::sum) <= FILES_NAMED) {
      faults.add(fault);
    }
  }

  /**
   * Throws IllegalArgumentException, with a message for the user, if the files could mislead a job.
   *
   * @param indexes an array's, and otherwise empty
   * @param remedy how to send a file as it is
   */
  public void check(JobSpec job, String indexes, String remedy) {
    check(indexes, OtherSchedulers.givenTo(job, job.getCommandList(), job::containsEnv), remedy);
  }

  public void check(String indexes, Predicate<String> isGiven, String remedy) {
    if (faults.isEmpty()) {
      return;
    }
    List<TextFault> standing =
        faults.stream().filter(fault -> fault.harms(indexes, isGiven)).toList();
    if (standing.isEmpty()) {
      return;
    }
    TextFault first = standing.get(0);
    String others =
        standing.stream()
            .map(TextFault::where)
            .distinct()
            .skip(1)
            .limit(FILES_NAMED - 1)
            .collect(joining(", "));
    throw new IllegalArgumentException(
        "%s %s If the file is meant to be so, %s.%s"
            .formatted(
                first.where(),
                first.problem(),
                remedy,
                others.isEmpty() ? "" : " Other files that are refused include " + others + "."));
  }
}
