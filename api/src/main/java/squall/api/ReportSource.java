package squall.api;

/**
 * One of a job's {@code reports}.
 *
 * @param place a glob, or "-" for the job's output
 */
public record ReportSource(boolean isTap, String place) {
  public static final String OUTPUT = "tap:-";

  /** Throws IllegalArgumentException, with a message for the user, if it is none. */
  public static ReportSource parse(String text) {
    boolean isTap = text.startsWith("tap:");
    String place = text.substring(text.indexOf(':') + 1);
    if (place.isEmpty() || !(isTap || (text.startsWith("junit:") && !place.equals("-")))) {
      throw new IllegalArgumentException(
          "A report is junit:GLOB, tap:GLOB or tap:-, and '" + text + "' is none of those.");
    }
    return new ReportSource(isTap, place);
  }
}
