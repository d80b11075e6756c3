package squall.platform.real;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import javax.security.auth.x500.X500Principal;
import squall.platform.PeerGuard.Credential;

/** How servers' keys and certificates are known to the cluster. */
public final class Credentials {
  /** With spaces in it, nobody takes this for a host that name constraints must permit. */
  private static final String SUBJECT = "CN=Squall server ";

  private Credentials() {}

  /** The subject under which the cluster's own authority certifies a server. */
  public static X500Principal subject(String server) {
    return new X500Principal(SUBJECT + server);
  }

  public static String hash(PublicKey key) {
    byte[] digest = Hashing.sha256().hashBytes(key.getEncoded()).asBytes();
    return BaseEncoding.base64Url().omitPadding().encode(digest);
  }

  static Credential of(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    return new Credential(
        hash(certificate.getPublicKey()),
        subject.startsWith(SUBJECT) ? subject.substring(SUBJECT.length()) : "");
  }
}
