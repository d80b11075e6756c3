package squall.api;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Pattern;

/** The secrets of tokens. A client may draw one itself, so that it can repeat CreateToken. */
public final class Secrets {
  private static final Pattern FORM = Pattern.compile("sq_[\\w-]{43}");

  private Secrets() {}

  /** 256 random bits, which is why a fast hash with no salt is enough. */
  public static String draw() {
    byte[] bits = new byte[32];
    new SecureRandom().nextBytes(bits);
    return "sq_" + Base64.getUrlEncoder().withoutPadding().encodeToString(bits);
  }

  public static boolean isWellFormed(String text) {
    return FORM.matcher(text).matches();
  }
}
