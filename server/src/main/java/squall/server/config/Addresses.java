package squall.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.replication.Server;

/** Servers' names and addresses as operators write them. Nothing here asks a name server. */
public final class Addresses {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}");
  private static final Pattern SERVER = Pattern.compile("([^=]*)=([^@]*)(?:@(.+))?");
  private static final Pattern URL = Pattern.compile("https?://([^/]+)");

  private Addresses() {}

  /** Parses HOST:PORT. */
  public static HostAndPort hostAndPort(String text) {
    try {
      HostAndPort address = HostAndPort.fromString(text).requireBracketsForIPv6();
      String host = address.getHost();
      checkArgument(address.getPortOrDefault(0) > 0);
      checkArgument(HOST.matcher(host).matches() || InetAddresses.isInetAddress(host));
      return address;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'" + text + "' is not HOST:PORT, such as 10.0.0.1:7400 or [fd00::1]:7400.", e);
    }
  }

  /** Parses NAME=HOST:PORT[@ZONE]. With no peer address, peers use the next port up. */
  public static Server server(String text, @Nullable String peer, boolean tls) {
    Matcher parts = SERVER.matcher(text);
    checkArgument(parts.matches(), "'%s' is not NAME=HOST:PORT or NAME=HOST:PORT@ZONE.", text);
    HostAndPort address = hostAndPort(parts.group(2));
    checkArgument(peer != null || address.getPort() < 65_535, "Port 65535 leaves none for peers.");
    return checked(
        new Server(
            parts.group(1),
            (tls ? "https://" : "http://") + address,
            peer != null
                ? peer
                : HostAndPort.fromParts(address.getHost(), address.getPort() + 1).toString(),
            parts.group(3) == null ? "" : parts.group(3)));
  }

  /** The server itself, if all its parts are well formed. They are then safe in paths and TOML. */
  public static Server checked(Server server) {
    checkName("server", server.name());
    String zone = server.zone();
    if (zone.contains("/")) {
      checkName("region", Server.regionOf(zone));
    }
    if (!zone.isEmpty()) {
      checkName("zone", zone.substring(zone.indexOf('/') + 1));
    }
    checkArgument(
        !isWildcard(ofUrl(server)) && !isWildcard(hostAndPort(server.peerAddress())),
        "Server %s needs an address that others can call, not a wildcard.",
        server.name());
    return server;
  }

  /** Where clients reach a server. */
  public static HostAndPort ofUrl(Server server) {
    Matcher url = URL.matcher(server.url());
    checkArgument(url.matches(), "'%s' is not a URL such as https://10.0.0.1:7400.", server.url());
    return hostAndPort(url.group(1));
  }

  public static boolean usesTls(Server server) {
    return server.url().startsWith("https:");
  }

  /** Whether neither of its addresses can be reached from another machine. */
  public static boolean isLocal(Server server) {
    return isLoopback(ofUrl(server)) && isLoopback(hostAndPort(server.peerAddress()));
  }

  public static boolean isLoopback(HostAndPort address) {
    String host = address.getHost();
    return InetAddresses.isInetAddress(host)
        ? InetAddresses.forString(host).isLoopbackAddress()
        : host.equalsIgnoreCase("localhost");
  }

  /** A public name may belong to a router, or resolve to loopback on the machine itself. */
  public static HostAndPort toListenOn(HostAndPort advertised) {
    return isLoopback(advertised)
        ? advertised
        : HostAndPort.fromParts("0.0.0.0", advertised.getPort());
  }

  public static boolean isWildcard(HostAndPort address) {
    return InetAddresses.isInetAddress(address.getHost())
        && InetAddresses.forString(address.getHost()).isAnyLocalAddress();
  }

  private static void checkName(String kind, String name) {
    checkArgument(
        NAME.matcher(name).matches(),
        "'%s' cannot name a %s. Use up to 63 letters, digits, dots, dashes and underscores.",
        name,
        kind);
  }
}
