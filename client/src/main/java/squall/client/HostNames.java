package squall.client;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Looks up servers' names away from the network threads. The system's resolver can block for a
 * minute, and those threads also carry the connections to the other servers. Each name has at most
 * one look-up under way, on a thread of its own, which all who ask meanwhile share.
 */
final class HostNames {
  /** May block. */
  interface LookUp {
    InetAddress[] of(String host) throws UnknownHostException;
  }

  private final LookUp lookUp;
  private final Map<String, CompletableFuture<InetAddress[]>> underWay = new ConcurrentHashMap<>();
  private final Map<String, Integer> turns = new ConcurrentHashMap<>();

  HostNames(LookUp lookUp) {
    this.lookUp = lookUp;
  }

  /** All of a host's addresses, in the order in which one connection should try them. */
  CompletableFuture<List<InetAddress>> addressesOf(String host) {
    if (!NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host)) {
      return underWay.computeIfAbsent(host, this::begin).thenApply(all -> inTurn(host, all));
    }
    CompletableFuture<InetAddress[]> literal = new CompletableFuture<>();
    find(host, literal);
    return literal.thenApply(List::of);
  }

  /**
   * Those of the family that the system prefers take turns to be first. So a fleet spreads over
   * them, and a new connection avoids the server that the last one had.
   */
  private List<InetAddress> inTurn(String host, InetAddress[] all) {
    Class<?> family = all[0].getClass();
    List<InetAddress> order = new ArrayList<>(List.of(all));
    order.sort(Comparator.comparing(address -> !family.isInstance(address)));
    int turn =
        turns.compute(
            host, (name, last) -> last == null ? ThreadLocalRandom.current().nextInt() : last + 1);
    Collections.rotate(
        order.subList(0, (int) order.stream().filter(family::isInstance).count()), turn);
    return order;
  }

  private CompletableFuture<InetAddress[]> begin(String host) {
    CompletableFuture<InetAddress[]> addresses = new CompletableFuture<>();
    Thread thread = new Thread(() -> find(host, addresses), "squall-dns");
    thread.setDaemon(true);
    thread.start();
    return addresses;
  }

  private void find(String host, CompletableFuture<InetAddress[]> addresses) {
    try {
      InetAddress[] found;
      try {
        found = lookUp.of(host);
      } finally {
        underWay.remove(host);
      }
      addresses.complete(found);
    } catch (UnknownHostException | RuntimeException e) {
      addresses.completeExceptionally(e);
    }
  }
}
