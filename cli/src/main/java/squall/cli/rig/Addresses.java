package squall.cli.rig;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import squall.cli.CliException;

/** Reads the address of a run's checker. */
final class Addresses {
  private Addresses() {}

  static InetSocketAddress parse(String option, String text) {
    HostAndPort address = HostAndPort.fromString(text);
    if (!address.hasPort()) {
      throw CliException.usage("%s needs HOST:PORT, not '%s'.", option, text);
    }
    InetSocketAddress resolved = new InetSocketAddress(address.getHost(), address.getPort());
    if (resolved.isUnresolved()) {
      throw CliException.usage("%s: the host '%s' is not known.", option, address.getHost());
    }
    return resolved;
  }
}
