package squall.server.host.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Certificates and keys as text. */
public final class Pem {
  private Pem() {}

  /** At least one, in the file's order. */
  public static List<X509Certificate> certificates(Path file) throws IOException {
    return certificates(Files.readString(file, ISO_8859_1), file.toString());
  }

  static List<X509Certificate> certificates(String pem, String origin) throws IOException {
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

  public static PrivateKey key(Path file) throws IOException {
    return key(Files.readString(file, ISO_8859_1), file.toString());
  }

  static PrivateKey key(String pem, String origin) throws IOException {
    try (PEMParser parser = new PEMParser(new StringReader(pem))) {
      if (parser.readObject() instanceof PrivateKeyInfo key) {
        return new JcaPEMKeyConverter().getPrivateKey(key);
      }
    }
    throw new IOException(
        origin + " holds no plain PKCS #8 key. Convert it with 'openssl pkcs8 -topk8 -nocrypt'.");
  }

  public static String write(List<X509Certificate> certificates) throws IOException {
    return writeAll(certificates);
  }

  public static String write(PrivateKey key) throws IOException {
    return writeAll(List.of(new JcaPKCS8Generator(key, null)));
  }

  private static String writeAll(List<?> objects) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    return text.toString();
  }
}
