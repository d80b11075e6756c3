package squall.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The servers, in the order in which calls try them. One that lets a call down goes to the back, so
 * a client stays with a good server and returns to a bad one last. Used only on the client's
 * thread.
 *
 * <p>Besides those that it was given there are spares, which it learns of from the cluster. A spare
 * may lie behind NAT, so no call waits for one. Each failure has the spares dialled in the
 * background, and calls go only to those that have recognised the token. A list may come from a
 * server that is out of date, so those of earlier lists stay spares too.
 */
final class Servers {
  private static final long BETWEEN_DIALS_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MOST_UNLISTED = 16;

  /** With so many URLs, second connections would only add handshakes to a slow start. */
  private static final int ENOUGH_WAYS = 3;

  private static final int MOST_FURTHER_DIALS = 6;

  private static final long LONGEST_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int TIMINGS_AVERAGED = 8;

  /** What the cluster has told of its servers. All of a client's connections share it. */
  static final class Lists {
    private final Set<ServerUrl> everListed = new LinkedHashSet<>();
    private List<ServerUrl> listed = List.of();

    private void hear(List<ServerUrl> urls) {
      listed = urls;
      urls.forEach(everListed::remove);
      everListed.addAll(urls);
      while (everListed.size() > urls.size() + MOST_UNLISTED) {
        everListed.remove(everListed.iterator().next());
      }
    }
  }

  private final Channels channels;
  private final EventLoop thread;
  private final List<Server> order = new ArrayList<>();
  private final Map<ServerUrl, Server> spares = new HashMap<>();

  /** Connections to the only given URL, beside its spare, until one of them has greeted. */
  private final List<Server> furtherDials = new ArrayList<>();

  private final Lists lists;
  private final Router router;
  private long usualNanos;
  private long dialledNanos = System.nanoTime() - BETWEEN_DIALS_NANOS;

  Servers(Channels channels, EventLoop thread, int first, Lists lists) {
    this.lists = lists;
    this.channels = channels;
    this.thread = thread;
    channels.settings().servers().forEach(url -> order.add(newServer(url)));
    router = new Router(order);
    Collections.rotate(order, -first);
    // Or all the clients of a failed server would move to the same one.
    Collections.shuffle(order.subList(1, order.size()));
  }

  Lists lists() {
    return lists;
  }

  Router router() {
    return router;
  }

  int count() {
    return order.size();
  }

  /** Whether the cluster lists a spare that has not been found untrusted. */
  boolean mayTrustASpare() {
    return wantedSpares().stream()
        .filter(lists.listed::contains)
        .map(spares::get)
        .anyMatch(spare -> spare == null || !spare.isUntrusted());
  }

  /** The best server that is not {@code busy}. */
  Optional<Server> best(Predicate<Server> busy) {
    if (channels.credential().canBeRenewed()) {
      // None recognises a token that has expired, but any can renew it.
      spares.values().stream()
          .filter(spare -> spare.isConnected() && !order.contains(spare))
          .forEach(order::add);
    }
    return order.stream().filter(busy.negate()).findFirst();
  }

  /** It has won a race. */
  void promote(Server server) {
    if (order.remove(server)) {
      order.add(0, server);
    }
  }

  /** Notes how long a small call took at a server that was connected. */
  void timed(long nanos) {
    usualNanos += (Math.min(nanos, LONGEST_USUAL_NANOS) - usualNanos) / TIMINGS_AVERAGED;
  }

  /** For how long a server may answer nothing before a small call also goes to another. */
  long patienceNanos(Server server) {
    return Math.max(server.patience().toNanos(), 2 * usualNanos);
  }

  /** The same for a leader. Whichever server answered last would have told of its loss. */
  long patienceAtLeaderNanos() {
    return order.stream()
        .filter(Server::isConnected)
        .mapToLong(this::patienceNanos)
        .max()
        .orElse(0);
  }

  /** Until they have, a slow handshake is likelier to be this process's fault than theirs. */
  boolean haveAnswered() {
    return order.stream().anyMatch(server -> server.answers() > 0);
  }

  /** Has a server say something, and gives the time that it has for that. */
  Duration askForASign(Server server) {
    server.channel().greet();
    return Duration.ofNanos(Math.max(server.patienceForASign().toNanos(), 2 * usualNanos));
  }

  void demote(Server server) {
    router.doubt(server);
    boolean wasFirst = order.indexOf(server) == 0;
    boolean wasListed = order.remove(server);
    if (wasFirst) {
      // The next may have died long ago, and a call would wait half a second to find that out.
      Collections.rotate(order, -Math.max(0, Iterables.indexOf(order, router::seemsWell)));
    }
    if (wasListed && (server.isConnected() || !spares.containsValue(server))) {
      order.add(server);
    }
    if (System.nanoTime() - dialledNanos >= BETWEEN_DIALS_NANOS) {
      dialledNanos = System.nanoTime();
      if (isBalanced(server.url()) && spares.remove(server.url(), server)) {
        order.remove(server);
        thread.execute(server::closeOnceIdle);
      }
      dialSpares();
    }
  }

  /**
   * For a call that has no server left to try. The only URL may be a load balancer's, which has
   * passed every connection so far to a frozen server. None is given up, since all may be slow.
   */
  void dialAgain() {
    List<ServerUrl> given = channels.settings().servers();
    if (lists.listed.isEmpty()
        && given.size() == 1
        && furtherDials.size() < MOST_FURTHER_DIALS
        && order.stream().noneMatch(Server::isConnected)
        && System.nanoTime() - dialledNanos >= BETWEEN_DIALS_NANOS / 2) {
      dialledNanos = System.nanoTime();
      Server further = newServer(given.get(0));
      furtherDials.add(further);
      further.channel().connect();
    }
  }

  /** Whether each connection to it may reach another server. */
  private boolean isBalanced(ServerUrl url) {
    return lists.listed.size() > 1 && !lists.everListed.contains(url);
  }

  /**
   * A given URL that is no server's own is a spare too. It may be a load balancer or a name for all
   * servers, where a second connection can reach another.
   */
  private void dialSpares() {
    Set<ServerUrl> wanted = wantedSpares();
    for (Server spare : List.copyOf(spares.values())) {
      if (!wanted.contains(spare.url()) && !spare.isConnected()) {
        spares.remove(spare.url());
        order.remove(spare);
        // Later, since it may end an attempt of the call that is now running.
        thread.execute(spare::close);
      }
    }
    wanted.forEach(url -> spares.computeIfAbsent(url, this::newServer).channel().connect());
  }

  private Set<ServerUrl> wantedSpares() {
    Set<ServerUrl> given = Set.copyOf(channels.settings().servers());
    if (lists.listed.isEmpty() && given.size() >= ENOUGH_WAYS) {
      return Set.of();
    }
    StoredLogin login = channels.settings().login();
    Set<ServerUrl> known =
        login == null || !lists.listed.isEmpty()
            ? lists.everListed
            : Set.copyOf(login.knownServers());
    return Sets.union(
        Sets.difference(known, given), Sets.difference(given, Set.copyOf(lists.listed)));
  }

  private Server newServer(ServerUrl url) {
    return new Server(url, channels, thread, this::hear);
  }

  private void hear(Server from, List<ServerUrl> urls) {
    lists.hear(urls);
    if (furtherDials.remove(from)) {
      Server replaced = spares.put(from.url(), from);
      if (replaced != null) {
        order.remove(replaced);
        thread.execute(replaced::closeOnceIdle);
      }
    }
    furtherDials.forEach(other -> thread.execute(other::close));
    furtherDials.clear();
    if (spares.containsValue(from)
        && !order.contains(from)
        && wantedSpares().contains(from.url())) {
      order.add(0, from);
    }
  }

  void close() {
    List.copyOf(order).forEach(Server::close);
    spares.values().forEach(Server::close);
    furtherDials.forEach(Server::close);
  }
}
