package squall.worker.connection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The URLs that a worker knows, and which to try next.
 *
 * <p>The usual ones were given to it or have served it, and have not left the cluster. All others
 * are spares. Spares may lie behind NAT, so a round tries all usual URLs and only one spare. A list
 * may come from a server that is out of date, so those of earlier lists stay spares too.
 */
final class KnownServers {
  private final ServerTransport transport;
  private final RandomGenerator random;
  private final Set<String> usual;

  /** Those that served it while the cluster did not list them, as a load balancer does. */
  private final Set<String> proxies = new HashSet<>();

  /** What is left of this round. */
  private final List<String> untried = new ArrayList<>();

  private final List<String> untriedSpares = new ArrayList<>();

  /** Those of the latest lists first. */
  private final SequencedSet<String> everListed = new LinkedHashSet<>();

  private final List<String> untriedUnlisted = new ArrayList<>();
  private List<String> listed = List.of();
  private boolean spareDue;

  /** It has reached a server at that server's own URL, so it can expect to reach the others. */
  private boolean direct;

  KnownServers(ServerTransport transport, RandomGenerator random) {
    this.transport = transport;
    this.random = random;
    usual = new LinkedHashSet<>(transport.given());
  }

  /** How many failures show that no usual server is of use. */
  int count() {
    return Math.max(1, usual.size());
  }

  /** Whether nothing shows that this URL leads to the cluster from here. */
  boolean isDoubtful(String url) {
    return !usual.contains(url) && !(direct && transport.listed().contains(url));
  }

  void servedWell(String url) {
    usual.add(url);
    if (transport.listed().contains(url)) {
      direct = true;
    } else {
      proxies.add(url);
    }
    untried.clear();
    untriedSpares.clear();
    untriedUnlisted.clear();
    spareDue = false;
  }

  /** The server to try after {@code last}. */
  String pick(String last, @Nullable String suggested) {
    refresh();
    if (untried.isEmpty() && !spareDue) {
      beginRound(last);
    }
    if (suggested != null) {
      untried.remove(suggested);
      return suggested;
    }
    if (untried.isEmpty()) {
      spareDue = false;
      return untriedSpares.removeFirst();
    }
    return takeUntried();
  }

  /** One more of this round's usual servers, or null if all have been tried. */
  @Nullable String pickUntried() {
    return untried.isEmpty() ? null : takeUntried();
  }

  private String takeUntried() {
    return untried.remove(random.nextInt(untried.size()));
  }

  private void refresh() {
    listed = List.copyOf(transport.listed());
    listed.forEach(everListed::addFirst);
    listed.forEach(proxies::remove);
    if (direct && !listed.isEmpty()) {
      usual.removeIf(url -> !listed.contains(url) && !proxies.contains(url));
      untried.retainAll(usual);
    }
  }

  private void beginRound(String last) {
    if (untriedSpares.isEmpty()) {
      untriedSpares.addAll(listed);
      untriedSpares.removeAll(usual);
      Collections.shuffle(untriedSpares, random);
      transport.given().stream().filter(this::isUnlistedSpare).forEach(untriedSpares::add);
      addOneOfAnEarlierList();
    }
    spareDue = !untriedSpares.isEmpty();
    untried.addAll(usual);
    if (usual.size() > 1 || (direct && spareDue)) {
      untried.remove(last);
    }
  }

  /** Most of those are gone, and must not hold up the next try of the listed ones. */
  private void addOneOfAnEarlierList() {
    if (untriedUnlisted.isEmpty()) {
      everListed.stream().filter(this::isUnlistedSpare).forEach(untriedUnlisted::add);
      untriedUnlisted.removeAll(transport.given());
    }
    if (!untriedUnlisted.isEmpty()) {
      untriedSpares.add(untriedUnlisted.removeFirst());
    }
  }

  private boolean isUnlistedSpare(String url) {
    return !usual.contains(url) && !listed.contains(url);
  }
}
