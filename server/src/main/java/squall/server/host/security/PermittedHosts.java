package squall.server.host.security;

import com.google.common.net.InetAddresses;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;

/**
 * The name constraints of an authority's certificate: its servers' hosts, and all of each private
 * network that holds one. Loopback is always there, as a kind of name with no entry has no limit.
 */
final class PermittedHosts {
  private static final List<String> LOOPBACK = List.of("localhost", "127.0.0.1", "::1");
  private static final List<String> PRIVATE_NETWORKS =
      List.of("127.0.0.0/8", "10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7");

  private PermittedHosts() {}

  static NameConstraints of(List<String> hosts) {
    List<String> all = new ArrayList<>(LOOPBACK);
    all.addAll(hosts);
    return constraints(new LinkedHashSet<>(), all);
  }

  /** Those of a certificate that has some, and these hosts. */
  static NameConstraints widened(X509Certificate authority, List<String> hosts) {
    return constraints(permitted(authority), hosts);
  }

  /** An authority that an earlier release made permits every host. */
  static boolean allIn(X509Certificate authority, List<String> hosts) {
    Set<GeneralName> permitted = permitted(authority);
    return permitted.isEmpty()
        || hosts.stream().map(PermittedHosts::entry).allMatch(permitted::contains);
  }

  private static NameConstraints constraints(Set<GeneralName> entries, List<String> hosts) {
    hosts.forEach(host -> entries.add(entry(host)));
    return new NameConstraints(
        entries.stream().map(GeneralSubtree::new).toArray(GeneralSubtree[]::new), null);
  }

  private static Set<GeneralName> permitted(X509Certificate authority) {
    Set<GeneralName> entries = new LinkedHashSet<>();
    byte[] extension = authority.getExtensionValue(Extension.nameConstraints.getId());
    if (extension != null) {
      byte[] encoded = ASN1OctetString.getInstance(extension).getOctets();
      Arrays.stream(NameConstraints.getInstance(encoded).getPermittedSubtrees())
          .forEach(subtree -> entries.add(subtree.getBase()));
    }
    return entries;
  }

  private static GeneralName entry(String host) {
    if (!InetAddresses.isInetAddress(host)) {
      return new GeneralName(GeneralName.dNSName, host.toLowerCase(Locale.ROOT));
    }
    byte[] address = InetAddresses.forString(host).getAddress();
    for (String cidr : PRIVATE_NETWORKS) {
      GeneralName network = new GeneralName(GeneralName.iPAddress, cidr);
      if (contains(ASN1OctetString.getInstance(network.getName()).getOctets(), address)) {
        return network;
      }
    }
    return new GeneralName(GeneralName.iPAddress, host + "/" + Byte.SIZE * address.length);
  }

  /** A network is its address, and then its mask. */
  private static boolean contains(byte[] network, byte[] address) {
    boolean matches = network.length == 2 * address.length;
    for (int i = 0; matches && i < address.length; i++) {
      matches = (address[i] & network[address.length + i]) == network[i];
    }
    return matches;
  }
}
