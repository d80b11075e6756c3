package squall.cli.slurm;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.cli.output.Text;

/** Reads values as Slurm writes them. Each method throws IllegalArgumentException with a reason. */
final class SlurmValues {
  private static final Pattern FILE_PART = Pattern.compile("%(\\d{0,2})(.?)|[^%]++");

  private SlurmValues() {}

  static MatchResult match(String pattern, String value, String otherwise) {
    Matcher matcher = Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).matcher(value);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(otherwise);
    }
    return matcher;
  }

  static long count(String value) {
    return Long.parseLong(match("0*[1-9]\\d{0,4}", value, "it must be from 1 to 99999").group());
  }

  /** 0 means no limit. */
  static long seconds(String time) {
    if (time.matches("(?i)infinite|unlimited|-1")) {
      return 0;
    }
    MatchResult parts =
        match("(?:(\\d{1,4})-)?(\\d{1,7}(?::\\d{1,4}){0,2})", time, "write MINUTES or D-HH:MM:SS");
    List<String> fields = Splitter.on(':').splitToList(parts.group(2));
    boolean hasDays = parts.group(1) != null;
    long seconds = hasDays ? 86_400 * Long.parseLong(parts.group(1)) : 0;
    long unit = hasDays || fields.size() == 3 ? 3_600 : 60;
    for (String field : fields) {
      seconds += unit * Long.parseLong(field);
      unit /= 60;
    }
    return seconds;
  }

  static long mebibytes(String size) {
    MatchResult parts =
        match("0*([1-9]\\d{0,8})(?:([KMGT])B?)?", size, "it must be a whole size above 0, as 2G");
    String unit = parts.group(2) == null ? "M" : parts.group(2).toUpperCase(Locale.ROOT);
    return Math.ceilDiv(Long.parseLong(parts.group(1)) << (10 * "KMGT".indexOf(unit)), 1_024);
  }

  /** Each NAME or NAME=VALUE in a value of --export. */
  static List<String> namedVariables(String export) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(export)
        .filter(item -> !item.matches("(?i)ALL|NONE|NIL"))
        .toList();
  }

  /** The shell's word for a pattern such as "logs/%x-%A_%a.out". */
  static String fileWord(String pattern) {
    return FILE_PART.matcher(pattern).replaceAll(part -> Matcher.quoteReplacement(filePart(part)));
  }

  private static String filePart(MatchResult part) {
    if (part.group(2) == null) {
      return Text.shell(part.group());
    }
    String padded = "\"$(printf %0" + part.group(1) + "d ";
    return switch (part.group(2)) {
      case "%" -> "%";
      case "A" -> "\"${SQUALL_JOB_ID%%:*}\"";
      case "a" -> padded + "${SQUALL_INDEX:-0})\"";
      case "j", "J" -> "\"$SLURM_JOB_ID\"";
      case "N" -> "\"$SLURMD_NODENAME\"";
      case "n", "t" -> padded + "0)\"";
      case "s" -> "batch";
      case "u" -> "\"$(id -un)\"";
      case "x" -> "\"$SLURM_JOB_NAME\"";
      default -> throw new IllegalArgumentException(part.group() + " stands for nothing");
    };
  }
}
