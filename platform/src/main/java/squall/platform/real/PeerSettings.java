package squall.platform.real;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Who a server is to its peers.
 *
 * @param secret known to every server of the cluster, and never sent
 * @param protocol the version of the messages carried, which both ends must share
 * @param address HOST:PORT, where the others reach this server, and its name among them
 * @param listen HOST:PORT to bind. Outgoing connections use its host too, unless it is a wildcard
 * @param tls null for plain connections
 */
public record PeerSettings(
    String clusterId,
    String secret,
    int protocol,
    String address,
    String listen,
    @Nullable Tls tls) {

  /** PEM files: this server's chain and key, and the authority that peers must chain to. */
  public record Tls(Path certificate, Path key, Path authority) {}

  @Override
  public String toString() {
    return "peer " + address + " of cluster " + clusterId;
  }
}
