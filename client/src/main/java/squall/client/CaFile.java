package squall.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * The certificates that a user has named to be trusted.
 *
 * @param checksNames false for a cluster's own CA, which is trusted as if a token pinned it
 */
record CaFile(X509TrustManager trust, boolean checksNames) {
  private static final String OWN_NAME = "CN=Squall cluster ";

  static CaFile read(Path file) {
    try (InputStream pem = Files.newInputStream(file)) {
      List<X509Certificate> all = new ArrayList<>();
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        all.add((X509Certificate) each);
      }
      if (all.isEmpty()) {
        throw new CertificateException("It holds none.");
      }
      X509Certificate first = all.get(0);
      boolean isOwn =
          first.getSubjectX500Principal().getName().startsWith(OWN_NAME)
              && all.stream().allMatch(it -> it.getPublicKey().equals(first.getPublicKey()));
      return isOwn ? new CaFile(PinnedTrust.of(first), false) : new CaFile(trusting(all), true);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("No certificates can be read from " + file + ".", e);
    }
  }

  static X509TrustManager trusting(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate each : authorities) {
      store.setCertificateEntry("ca" + store.size(), each);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }
}
