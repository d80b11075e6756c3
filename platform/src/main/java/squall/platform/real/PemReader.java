package squall.platform.real;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads certificates and keys with the JDK alone. Netty's reader would load Bouncy Castle, which no
 * start-up cache can hold, since its jars are signed. See journal/restart-on-crowded-cores.md.
 */
public final class PemReader {
  /** To hand a key to Netty in. The usual kind would encrypt it in memory, in 10,000 rounds. */
  public static final String KEY_STORE = "JKS";

  private static final Pattern KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END PRIVATE KEY-----");

  private PemReader() {}

  /** At least one, in the file's order. */
  public static List<X509Certificate> certificates(Path file) throws IOException {
    return certificates(Files.readString(file, ISO_8859_1), file.toString());
  }

  /** The same, from text. Errors name its {@code origin}. */
  public static List<X509Certificate> certificates(String pem, String origin) throws IOException {
    try (InputStream in = new ByteArrayInputStream(pem.getBytes(ISO_8859_1))) {
      List<X509Certificate> found =
          CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (found.isEmpty()) {
        throw new CertificateException("it is empty");
      }
      return found;
    } catch (CertificateException e) {
      throw new IOException(origin + " holds no certificate in PEM: " + e.getMessage(), e);
    }
  }

  /** The file's first key. */
  public static PrivateKey key(Path file) throws IOException {
    return key(Files.readString(file, ISO_8859_1), file.toString());
  }

  /** The same, from text. Errors name its {@code origin}. */
  public static PrivateKey key(String pem, String origin) throws IOException {
    Matcher block = KEY.matcher(pem);
    if (!block.find()) {
      throw new IOException(
          origin + " holds no plain PKCS #8 key. Convert it with 'openssl pkcs8 -topk8 -nocrypt'.");
    }
    IOException unreadable = new IOException(origin + " holds no whole EC or RSA key.");
    for (String algorithm : List.of("EC", "RSA")) {
      try {
        byte[] encoded = Base64.getMimeDecoder().decode(block.group(1));
        return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
      } catch (GeneralSecurityException | IllegalArgumentException e) {
        unreadable.addSuppressed(e);
      }
    }
    throw unreadable;
  }
}
