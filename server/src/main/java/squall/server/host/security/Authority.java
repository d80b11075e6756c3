package squall.server.host.security;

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
import java.time.Instant;
import java.util.ArrayList;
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
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import squall.api.SealedAuthority;
import squall.platform.real.Credentials;
import squall.platform.real.PemReader;

/**
 * A cluster's own certificate authority. Its certificate permits only the hosts of that cluster's
 * servers, so whoever trusts it trusts it for no other site.
 *
 * @param certificates the current one, then the one that tokens pin if that is an older one. Both
 *     have the same name and key.
 */
public record Authority(List<X509Certificate> certificates, PrivateKey key) {
  /**
   * No clock may stop a server, whether it made a certificate or checks one. Nothing renews them,
   * and a server that has left is barred by its key. The end is RFC 5280's "no expiry".
   */
  private static final Instant VALID_FROM = Instant.parse("1970-01-01T00:00:00Z");

  private static final Instant VALID_UNTIL = Instant.parse("9999-12-31T23:59:59Z");

  /** A server's key, and its certificate followed by the authority's. */
  public record Issued(List<X509Certificate> chain, PrivateKey key) {}

  public static Authority create(String clusterId, List<String> hosts) throws IOException {
    X500Principal name = new X500Principal("CN=Squall cluster " + clusterId);
    try {
      KeyPair keys = newKeys();
      return new Authority(
          List.of(selfSigned(name, keys, PermittedHosts.of(hosts))), keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("A certificate authority could not be made: " + e.getMessage(), e);
    }
  }

  /** From its key and then its certificates, in PEM. */
  public static Authority parse(String pem) throws IOException {
    String origin = "The cluster's authority";
    String certificates = pem.substring(Math.max(0, pem.indexOf("-----BEGIN CERTIFICATE")));
    return new Authority(PemReader.certificates(certificates, origin), PemReader.key(pem, origin));
  }

  public X509Certificate certificate() {
    return certificates.getFirst();
  }

  /** This authority, with a new certificate if the current one does not permit these hosts. */
  public Authority permitting(List<String> hosts) throws IOException {
    X509Certificate current = certificate();
    if (PermittedHosts.allIn(current, hosts)) {
      return this;
    }
    try {
      X509Certificate wider =
          selfSigned(
              current.getSubjectX500Principal(),
              new KeyPair(current.getPublicKey(), key),
              PermittedHosts.widened(current, hosts));
      return new Authority(List.of(wider, certificates.getLast()), key);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("The authority could not permit " + hosts + ": " + e.getMessage(), e);
    }
  }

  /** A certificate that both accepts connections and, towards peers, makes them. */
  public Issued issue(String server, List<String> hosts) throws IOException {
    return issue(server, hosts, newKeys());
  }

  /** The same, for keys that were drawn before. */
  public Issued issue(String server, List<String> hosts, KeyPair keys) throws IOException {
    GeneralName[] names =
        hosts.stream().distinct().map(Authority::name).toArray(GeneralName[]::new);
    X500Principal subject = Credentials.subject(server);
    try {
      X509v3CertificateBuilder draft =
          draft(certificate().getSubjectX500Principal(), subject, keys)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(certificate().getPublicKey()));
      List<X509Certificate> chain = new ArrayList<>(certificates);
      chain.addFirst(sign(draft, key));
      return new Issued(chain, keys.getPrivate());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("A certificate could not be made: " + e.getMessage(), e);
    }
  }

  /** What a token carries so that its holder can recognise this authority. */
  public String pin() throws IOException {
    try {
      return SealedAuthority.pin(certificates.getLast().getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  private static X509Certificate selfSigned(X500Principal name, KeyPair keys, NameConstraints hosts)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    X509v3CertificateBuilder draft =
        draft(name, name, keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
            .addExtension(Extension.nameConstraints, true, hosts);
    return sign(draft, keys.getPrivate());
  }

  private static GeneralName name(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  public static KeyPair newKeys() throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IOException("A key could not be made: " + e.getMessage(), e);
    }
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair keys)
      throws GeneralSecurityException, IOException {
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()).add(BigInteger.ONE),
            Date.from(VALID_FROM),
            Date.from(VALID_UNTIL),
            subject,
            keys.getPublic())
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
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
