package squall.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A token as users hold it: {@code SECRET}, or {@code SECRET.PIN}.
 *
 * @param pin the SHA-256 of the cluster's CA certificate, in unpadded base64url. With it a client
 *     needs nothing else to recognise the servers.
 */
public record AccessToken(String secret, @Nullable String pin) {
  private static final Pattern SHAPE = Pattern.compile("([!-~&&[^.]]+)(?:\\.([\\w-]{43}))?");

  /** Parses a token, or throws IllegalArgumentException with a message that does not repeat it. */
  public static AccessToken parse(String text) {
    Matcher parts = SHAPE.matcher(text.strip());
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "The token is empty, cut short or has stray characters. Copy it again, whole.");
    }
    return new AccessToken(parts.group(1), parts.group(2));
  }

  /** The whole token, for handing to another process. */
  public String reveal() {
    return pin == null ? secret : secret + "." + pin;
  }

  @Override
  public String toString() {
    return "AccessToken[hidden]";
  }
}
