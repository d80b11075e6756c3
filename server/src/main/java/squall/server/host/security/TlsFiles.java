package squall.server.host.security;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import squall.platform.real.PeerSettings;

/** A server's certificate and key, known to be ones that its clients and peers will accept. */
public record TlsFiles(List<X509Certificate> chain, PrivateKey key) {
  /** Finds at start-up what would otherwise show only as failed handshakes elsewhere. */
  public static TlsFiles load(PeerSettings.Tls files) throws IOException {
    TlsFiles loaded = new TlsFiles(Pem.certificates(files.certificate()), Pem.key(files.key()));
    try {
      loaded.checkTrustedBy(Pem.certificates(files.authority()));
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s must be valid today, for server and client use, and chain to %s: %s"
              .formatted(files.certificate(), files.authority(), e.getMessage()),
          e);
    }
    if (!loaded.keyMatches()) {
      throw new IOException(
          files.key() + " is not the EC or RSA key of " + files.certificate() + ".");
    }
    return loaded;
  }

  public Instant expiry() {
    return chain.getFirst().getNotAfter().toInstant();
  }

  private void checkTrustedBy(List<X509Certificate> authorities)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (X509Certificate authority : authorities) {
      store.setCertificateEntry("ca" + store.size(), authority);
    }
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    X509TrustManager trust = (X509TrustManager) factory.getTrustManagers()[0];
    X509Certificate[] presented = chain.toArray(X509Certificate[]::new);
    trust.checkServerTrusted(presented, "UNKNOWN");
    trust.checkClientTrusted(presented, "UNKNOWN");
  }

  private boolean keyMatches() {
    try {
      Signature signature =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(chain.getFirst().getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }
}
