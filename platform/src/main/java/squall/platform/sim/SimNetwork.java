package squall.platform.sim;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import squall.platform.Network;
import squall.platform.Network.Traffic;

/**
 * The links between hosts. By default a message takes 0.2 to 2 ms, none is lost, and those of one
 * kind between two hosts stay in order. A message reaches whichever process is up when it arrives.
 */
public final class SimNetwork {
  /** A message on its way. */
  public record Envelope(String from, String to, Traffic traffic, ByteString message) {}

  /**
   * A bad link, as TCP shows it: messages are late and keep their order.
   *
   * @param lossChance that a message must be sent again, after a timeout that doubles each time
   * @param bytesPerSecond for each stream
   * @param delayMs added each way
   */
  public record BadLink(double lossChance, long bytesPerSecond, long delayMs) {}

  private static final long RESEND_MICROS = 200_000;

  /** A message that would wait longer on a bad link is dropped, as from a full queue. */
  private static final long LONGEST_WAIT_MICROS = 4_000_000;

  private final Map<String, BadLink> badLinks = new HashMap<>();
  private final World world;
  private final RandomGenerator random;
  private final Map<String, Map<String, Link>> links = new HashMap<>();
  private Predicate<Envelope> filter = _ -> true;
  private long minDelayMicros = 200;
  private long maxDelayMicros = 2_000;
  private double lossChance;
  private double reorderChance;
  private long maxLateMicros;
  private long messagesSent;
  private long bytesSent;

  SimNetwork(World world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  /** The time that a message takes one way. */
  public void setDelay(double minMs, double maxMs) {
    minDelayMicros = (long) (minMs * 1000);
    maxDelayMicros = (long) (maxMs * 1000);
  }

  /** The chance, from 0 to 1, that a message is lost. */
  public void setLoss(double chance) {
    lossChance = chance;
  }

  /** The chance that a message is held back, for up to {@code maxLateMs}, while others pass it. */
  public void setReordering(double chance, long maxLateMs) {
    reorderChance = chance;
    maxLateMicros = maxLateMs * 1000;
  }

  /** Slows all that a host sends and receives. Null mends it. */
  public void setBadLink(Host host, @Nullable BadLink how) {
    badLinks.compute(host.address(), (_, _) -> how);
  }

  /** Slows only what passes between two hosts. Null mends it. */
  public void setBadLink(Host one, Host other, @Nullable BadLink how) {
    link(one.address(), other.address()).bad = how;
    link(other.address(), one.address()).bad = how;
  }

  /** Shows every message to a test as it is sent. Those that it says false to are dropped. */
  public void setFilter(Predicate<Envelope> filter) {
    this.filter = filter;
  }

  /** Hands a message to its receiver now, whatever the faults: one that a filter kept, say. */
  public void deliver(Envelope envelope) {
    tell(envelope.to(), receiver -> receiver.receive(envelope.from(), envelope.message()));
  }

  /** Silently loses what one host sends to another, in that direction only. */
  public void cut(Host from, Host to) {
    link(from.address(), to.address()).cut = true;
  }

  /** Undoes one {@link #cut}. */
  public void mend(Host from, Host to) {
    link(from.address(), to.address()).cut = false;
  }

  /** Cuts a host off from all others, both ways. */
  public void isolate(Host host) {
    for (Host other : world.hosts()) {
      if (other != host) {
        cut(host, other);
        cut(other, host);
      }
    }
  }

  /** Undoes all cuts. Delay, loss, reordering and the filter stay. */
  public void heal() {
    links.values().forEach(from -> from.values().forEach(link -> link.cut = false));
  }

  /** Tells every host within reach that this one's connection closed, whether it is up or not. */
  public void closeConnectionsOf(String address) {
    for (Host peer : world.hosts()) {
      if (!peer.address().equals(address) && !link(address, peer.address()).cut) {
        world.at(
            world.nowMicros() + drawDelayMicros(),
            () -> tell(peer.address(), receiver -> receiver.disconnected(address)));
      }
    }
  }

  public long messagesSent() {
    return messagesSent;
  }

  public long bytesSent() {
    return bytesSent;
  }

  void send(Envelope envelope) {
    messagesSent++;
    bytesSent += envelope.message().size();
    Link link = link(envelope.from(), envelope.to());
    if (!filter.test(envelope) || link.cut || happens(lossChance)) {
      return;
    }
    BadLink bad =
        badLinks.getOrDefault(envelope.from(), badLinks.getOrDefault(envelope.to(), link.bad));
    if (bad != null && !holdUp(link, envelope, bad)) {
      return;
    }
    world.at(
        drawArrivalMicros(link, envelope.traffic()),
        () -> {
          if (!link.cut) {
            deliver(envelope);
          }
        });
  }

  @SuppressWarnings("EnumOrdinal") // An index in memory, never stored.
  private long drawArrivalMicros(Link link, Traffic traffic) {
    long arrival = world.nowMicros() + drawDelayMicros();
    if (happens(reorderChance)) {
      return arrival + random.nextLong(maxLateMicros + 1);
    }
    int stream = traffic.ordinal();
    link.lastArrivalMicros[stream] = Math.max(arrival, link.lastArrivalMicros[stream]);
    return link.lastArrivalMicros[stream];
  }

  /** Makes a message's stream wait for it, unless that would take too long. */
  @SuppressWarnings("EnumOrdinal") // An index in memory, never stored.
  private boolean holdUp(Link link, Envelope envelope, BadLink bad) {
    int stream = envelope.traffic().ordinal();
    long resendMicros = 0;
    while (resendMicros <= LONGEST_WAIT_MICROS && happens(bad.lossChance())) {
      resendMicros = 2 * resendMicros + RESEND_MICROS;
    }
    long arrival =
        Math.max(
                world.nowMicros() + resendMicros + 1000 * bad.delayMs(),
                link.lastArrivalMicros[stream])
            + envelope.message().size() * 1_000_000L / bad.bytesPerSecond();
    if (arrival - world.nowMicros() > LONGEST_WAIT_MICROS) {
      return false;
    }
    link.lastArrivalMicros[stream] = arrival;
    return true;
  }

  private long drawDelayMicros() {
    return random.nextLong(minDelayMicros, maxDelayMicros + 1);
  }

  private boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  private void tell(String address, Consumer<Network.Receiver> news) {
    Host host = world.host(address);
    ProcessLife run = host == null ? null : host.run();
    if (run != null) {
      run.tellReceiver(news);
    }
  }

  private Link link(String from, String to) {
    return links.computeIfAbsent(from, _ -> new HashMap<>()).computeIfAbsent(to, _ -> new Link());
  }

  private static final class Link {
    final long[] lastArrivalMicros = new long[Traffic.values().length];
    boolean cut;
    @Nullable BadLink bad;
  }
}
