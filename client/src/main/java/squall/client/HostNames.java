package squall.client;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Looks up servers' names away from the network threads. The system's resolver can block for a
 * minute, and those threads also carry the connections to the other servers. Each name has at most
 * one look-up under way, on a thread of its own, which all who ask meanwhile share.
 */
final class HostNames extends AddressResolverGroup<InetSocketAddress> {
  /** May block. */
  interface LookUp {
    InetAddress of(String host) throws UnknownHostException;
  }

  private final LookUp lookUp;
  private final Map<String, CompletableFuture<InetAddress>> underWay = new ConcurrentHashMap<>();

  HostNames(LookUp lookUp) {
    this.lookUp = lookUp;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        var unused =
            addressOf(host)
                .whenComplete(
                    (address, failure) -> {
                      if (executor.isShuttingDown()) {
                        return;
                      }
                      if (failure == null) {
                        promise.trySuccess(address);
                      } else {
                        promise.tryFailure(failure);
                      }
                    });
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        throw new UnsupportedOperationException("A connection needs one address.");
      }
    }.asAddressResolver();
  }

  private CompletableFuture<InetAddress> addressOf(String host) {
    if (!NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host)) {
      return underWay.computeIfAbsent(host, this::begin);
    }
    CompletableFuture<InetAddress> literal = new CompletableFuture<>();
    find(host, literal);
    return literal;
  }

  private CompletableFuture<InetAddress> begin(String host) {
    CompletableFuture<InetAddress> address = new CompletableFuture<>();
    Thread thread = new Thread(() -> find(host, address), "squall-dns");
    thread.setDaemon(true);
    thread.start();
    return address;
  }

  private void find(String host, CompletableFuture<InetAddress> address) {
    try {
      InetAddress found;
      try {
        found = lookUp.of(host);
      } finally {
        underWay.remove(host);
      }
      address.complete(found);
    } catch (UnknownHostException | RuntimeException e) {
      address.completeExceptionally(e);
    }
  }
}
