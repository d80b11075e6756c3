package squall.server.host.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.util.List;
import squall.api.Owners;
import squall.api.Provider;

/**
 * A person or a CI job, as a provider has vouched for them.
 *
 * @param provider as it was set when its token was checked
 * @param label any text, which the person may have chosen
 */
public record Identity(Provider provider, String subject, String label, List<String> groups) {
  private static final int LABEL_CHARS = 40;

  /**
   * 60 bits, so that nobody who can choose a subject, as by a branch's name, finds another's ID.
   */
  private static final int ID_CHARS = 12;

  /** OpenID Connect promises only of the issuer and the subject together that they are unique. */
  public String name() {
    byte[] hash =
        Hashing.sha256().hashString(provider.getIssuer() + '\0' + subject, UTF_8).asBytes();
    String plain = label.replaceAll("[^\\p{L}\\p{N}._@-]+", "-").replaceFirst("^[._@-]+", "");
    StringBuilder name = new StringBuilder();
    plain.codePoints().limit(LABEL_CHARS).forEach(name::appendCodePoint);
    return name.append(Owners.BEFORE_ID)
        .append(BaseEncoding.base32().lowerCase().encode(hash), 0, ID_CHARS)
        .toString();
  }
}
