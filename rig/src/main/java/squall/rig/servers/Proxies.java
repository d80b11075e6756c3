package squall.rig.servers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.client.ServerUrl;
import squall.rig.scenario.Scenario;

/**
 * The proxies in front of one server. There are none unless the scenario partitions servers. A
 * proxy takes the server's public port, and the server listens two ports higher.
 */
public final class Proxies implements AutoCloseable {
  /** A server's own port, its peer port, and the two behind them. */
  public static final int PORTS = 4;

  private final ServerUrl server;
  private final List<Proxy> proxies = new ArrayList<>();
  private final List<String> serverArguments = new ArrayList<>();
  private final Set<InetAddress> cutServers = ConcurrentHashMap.newKeySet();
  private volatile boolean cutFromClients;
  private @Nullable Proxy forwarder;

  public Proxies(ServerUrl server, Scenario scenario) throws IOException {
    this.server = server;
    InetAddress self = address(server);
    if (scenario.partitionsServers()) {
      // Peers are told apart by the address that they call from. Their few connections are busy,
      // and waking a virtual thread for every small message costs more than passing it on.
      add(
          "--peer-listen",
          1,
          Thread.ofPlatform().daemon(),
          peer -> cutServers.contains(self) || cutServers.contains(peer));
    }
    if (scenario.cutsServersFromEveryone()) {
      add("--listen", 0, Thread.ofVirtual(), _ -> cutFromClients);
    }
  }

  List<String> serverArguments() {
    return serverArguments;
  }

  /** Cuts or heals some server, which may be this one or a peer that calls it. */
  void setCut(ServerUrl target, boolean cut, boolean fromEveryone) {
    if (cut) {
      cutServers.add(address(target));
    } else {
      cutServers.remove(address(target));
    }
    if (target.equals(server)) {
      cutFromClients = cut && fromEveryone;
    }
  }

  /** Passes callers of the server's port on to that port of another host. */
  synchronized void forwardTo(String host) throws IOException {
    InetSocketAddress target = new InetSocketAddress(host, server.port());
    if (forwarder == null) {
      InetSocketAddress own = new InetSocketAddress(address(server), server.port());
      forwarder = new Proxy(own, target, _ -> false, Thread.ofVirtual());
      proxies.add(forwarder);
    } else {
      forwarder.retarget(target);
    }
  }

  @Override
  public void close() {
    proxies.forEach(Proxy::close);
  }

  private void add(
      String option, int portOffset, Thread.Builder threads, Predicate<InetAddress> isCut)
      throws IOException {
    int port = server.port() + portOffset;
    InetAddress host = address(server);
    proxies.add(
        new Proxy(
            new InetSocketAddress(host, port),
            new InetSocketAddress(host, port + 2),
            isCut,
            threads));
    serverArguments.add(option + "=" + server.host() + ":" + (port + 2));
  }

  private static InetAddress address(ServerUrl server) {
    InetSocketAddress address = new InetSocketAddress(server.host(), server.port());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("The host of " + server + " is not known.");
    }
    return address.getAddress();
  }
}
