package squall.server.host.security;

import com.google.common.collect.Comparators;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import squall.platform.real.PeerSettings;
import squall.platform.real.PemReader;
import squall.platform.real.ServerTrust;

/**
 * A server's certificate and key, known to be ones that its clients and peers will accept.
 *
 * @param expiry when the first runs out of its certificate, those above it, and its authority's
 */
public record TlsFiles(List<X509Certificate> chain, PrivateKey key, Instant expiry) {
  /** Finds at start-up what would otherwise show only as failed handshakes elsewhere. */
  public static TlsFiles load(PeerSettings.Tls files) throws IOException {
    List<X509Certificate> chain = PemReader.certificates(files.certificate());
    Instant expiry = expiry(chain, PemReader.certificates(files.authority()));
    TlsFiles loaded = new TlsFiles(chain, PemReader.key(files.key()), expiry);
    try {
      ServerTrust.of(files.authority())
          .checkServerTrusted(chain.toArray(X509Certificate[]::new), "");
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s must be valid today, for server use, and chain to %s: %s"
              .formatted(files.certificate(), files.authority(), e.getMessage()),
          e);
    }
    if (!loaded.keyMatches()) {
      throw new IOException(
          files.key() + " is not the EC or RSA key of " + files.certificate() + ".");
    }
    return loaded;
  }

  /** False for a certificate with no alternative names, which some clients match by subject. */
  public boolean namesOnlyOthersThan(String host) throws IOException {
    try {
      Collection<List<?>> names = chain.getFirst().getSubjectAlternativeNames();
      return names != null && names.stream().noneMatch(it -> covers("" + it.get(1), host));
    } catch (GeneralSecurityException e) {
      throw new IOException("The certificate's names cannot be read: " + e.getMessage(), e);
    }
  }

  private static boolean covers(String name, String host) {
    if (InetAddresses.isInetAddress(host)) {
      return InetAddresses.isInetAddress(name)
          && InetAddresses.forString(name).equals(InetAddresses.forString(host));
    }
    return name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("[^.]+", "*"));
  }

  /** A file of authorities may hold strangers, and old and new copies of ours. */
  private static Instant expiry(List<X509Certificate> chain, List<X509Certificate> authorities) {
    Instant expiry = Instant.MAX;
    for (X509Certificate link : chain) {
      expiry = Comparators.min(expiry, link.getNotAfter().toInstant());
      Optional<Instant> trustedUntil =
          authorities.stream()
              .filter(it -> it.getSubjectX500Principal().equals(link.getIssuerX500Principal()))
              .map(it -> it.getNotAfter().toInstant())
              .max(Instant::compareTo);
      if (trustedUntil.isPresent()) {
        return Comparators.min(expiry, trustedUntil.get());
      }
    }
    return expiry;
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
