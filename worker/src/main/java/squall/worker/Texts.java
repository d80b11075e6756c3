package squall.worker;

/** Shortens output for the places that keep only a little of it. */
public final class Texts {
  private static final int DETAIL_CHARS = 1_000;

  private Texts() {}

  /** The end of a text, cut between characters. */
  public static String detail(String text) {
    if (text.length() <= DETAIL_CHARS) {
      return text;
    }
    int start = text.length() - DETAIL_CHARS;
    return text.substring(Character.isLowSurrogate(text.charAt(start)) ? start + 1 : start);
  }

  public static String lastLine(String text) {
    String trimmed = detail(text).strip();
    return trimmed.substring(trimmed.lastIndexOf('\n') + 1);
  }
}
