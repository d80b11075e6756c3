package squall.server.host.security;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. It signs that cluster's servers and nothing else. */
public record Authority(X509Certificate certificate, PrivateKey key) {
  /** Long, as nothing renews them, and an expiry would stop a cluster that was left alone. */
  private static final Duration LIFE = Duration.ofDays(20 * 365);

  private static final Duration CLOCK_SLACK = Duration.ofDays(2);

  /** A server's key, and its certificate followed by the authority's. */
  public record Issued(List<X509Certificate> chain, PrivateKey key) {}

  public static Authority create(String clusterId) throws IOException {
    X500Principal name = new X500Principal("CN=Squall cluster " + clusterId);
    try {
      KeyPair keys = newKeys();
      X509v3CertificateBuilder draft =
          draft(name, name, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("A certificate authority could not be made: " + e.getMessage(), e);
    }
  }

  /** A certificate that both accepts connections and, towards peers, makes them. */
  public Issued issue(String server, List<String> hosts) throws IOException {
    GeneralName[] names =
        hosts.stream().distinct().map(Authority::name).toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    try {
      KeyPair keys = newKeys();
      X509v3CertificateBuilder draft =
          draft(certificate.getSubjectX500Principal(), new X500Principal("CN=" + server), keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate.getPublicKey()));
      return new Issued(List.of(sign(draft, key), certificate), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("A certificate could not be made: " + e.getMessage(), e);
    }
  }

  /** What a token carries so that its holder can recognise this authority. */
  public String pin() throws IOException {
    try {
      byte[] digest = Hashing.sha256().hashBytes(certificate.getEncoded()).asBytes();
      return BaseEncoding.base64Url().omitPadding().encode(digest);
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private static GeneralName name(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()).add(BigInteger.ONE),
            Date.from(now.minus(CLOCK_SLACK)),
            Date.from(now.plus(LIFE)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
  }
}
