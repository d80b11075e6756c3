package squall.api;

/**
 * Who owns what was submitted under a token's name. A token that an admin named is its own owner. A
 * login is named {@code LABEL:ID}, and only the ID counts, since people can edit what the label is
 * made of. An admin cannot put a colon in a name, so the two kinds never meet.
 */
public final class Owners {
  public static final char BEFORE_ID = ':';

  private Owners() {}

  /** The same for two names exactly if they have one owner. */
  public static String of(String name) {
    return name.substring(Math.max(0, name.indexOf(BEFORE_ID)));
  }
}
