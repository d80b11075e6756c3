package squall.server.host.security;

import java.io.IOException;
import java.io.StringWriter;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Writes certificates and keys as text. */
public final class Pem {
  private Pem() {}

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
