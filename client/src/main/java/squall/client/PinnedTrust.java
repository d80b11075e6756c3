package squall.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts the servers of the one CA that a token pins. That CA signs nothing but this cluster's
 * servers, so host names are not checked, and a server may be reached under any address.
 */
final class PinnedTrust extends X509ExtendedTrustManager {
  private final String pin;

  /** Servers' certificates that the CA is known to have signed, by their bytes. */
  private final Map<ByteString, X509Certificate> signed = new ConcurrentHashMap<>();

  PinnedTrust(String pin) {
    this.pin = pin;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    try {
      X509Certificate authority = pinnedIn(chain);
      ByteString bytes = ByteString.copyFrom(chain[0].getEncoded());
      X509Certificate known = signed.get(bytes);
      if (known != null) {
        known.checkValidity();
        return;
      }
      // Anyone can show the CA's certificate. The JDK checks that it really signed the server's.
      trustingOnly(authority).checkServerTrusted(chain, authType);
      signed.put(bytes, chain[0]);
    } catch (GeneralSecurityException | IOException e) {
      throw new CertificateException(e.getMessage(), e);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  private X509Certificate pinnedIn(X509Certificate[] chain) throws GeneralSecurityException {
    for (X509Certificate certificate : chain) {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded());
      if (Base64.getUrlEncoder().withoutPadding().encodeToString(digest).equals(pin)) {
        return certificate;
      }
    }
    throw new CertificateException("it belongs to another cluster than the token does");
  }

  private static X509TrustManager trustingOnly(X509Certificate authority)
      throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("ca", authority);
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("A pin vouches only for servers.");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
