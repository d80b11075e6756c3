package squall.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts the servers of the one CA that is pinned. That CA signs nothing but this cluster's
 * servers, so host names are not checked, and a server may be reached under any address.
 */
final class PinnedTrust extends X509ExtendedTrustManager {
  private interface Finder {
    X509Certificate authorityOf(X509Certificate[] chain) throws GeneralSecurityException;
  }

  private final Finder finder;

  /** Servers' certificates that the CA is known to have signed, by their bytes. */
  private final Map<ByteString, X509Certificate> signed = new ConcurrentHashMap<>();

  private PinnedTrust(Finder finder) {
    this.finder = finder;
  }

  static PinnedTrust ofPin(String pin) {
    return new PinnedTrust(chain -> pinnedIn(chain, pin));
  }

  static PinnedTrust of(X509Certificate authority) {
    return new PinnedTrust(chain -> authority);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    try {
      X509Certificate authority = finder.authorityOf(chain);
      ByteString bytes = ByteString.copyFrom(chain[0].getEncoded());
      X509Certificate known = signed.get(bytes);
      if (known != null) {
        known.checkValidity();
        return;
      }
      // Anyone can show the CA's certificate. The JDK checks that it really signed the server's.
      CaFile.trusting(List.of(authority)).checkServerTrusted(chain, authType);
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

  private static X509Certificate pinnedIn(X509Certificate[] chain, String pin)
      throws GeneralSecurityException {
    for (X509Certificate certificate : chain) {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded());
      if (Base64.getUrlEncoder().withoutPadding().encodeToString(digest).equals(pin)) {
        return certificate;
      }
    }
    throw new CertificateException("it belongs to another cluster than the token does");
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
