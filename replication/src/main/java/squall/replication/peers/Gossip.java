package squall.replication.peers;

import static java.util.Objects.requireNonNull;
import static squall.replication.Tuning.PULSE_MS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.platform.Loop;
import squall.platform.Network;
import squall.platform.Network.Traffic;
import squall.platform.PeerRefusal;
import squall.replication.NodeConfig;
import squall.replication.wire.Directory;
import squall.replication.wire.Frame;
import squall.replication.wire.Listing;
import squall.replication.wire.Probe;
import squall.replication.wire.Pulse;

/**
 * Sends this server's pulse to all others, and keeps the roster. It has a loop with nothing heavy
 * on it, so that a busy replica is not taken for a dead one.
 */
public final class Gossip {
  private static final Logger LOG = LoggerFactory.getLogger(Gossip.class);
  private static final long RESEND_MS = 500;
  private static final long SPREAD_LIMIT_MS = 5000;

  /** The server around it. Calls are made on the control loop. */
  public interface Owner {
    /** How this server and its replicas are. */
    Pulse.Builder describe();

    /** One of the loops that run replicas, each in turn. */
    Executor nextReplicaLoop();

    /** How long the log's oldest write has waited. */
    long writeWaitMs();

    void heardPulse(String from);

    /** Some server may now have been silent for too long to lead. */
    void fellSilent();

    /** The directory or the losses have changed. */
    void rosterChanged();

    /** This server's settings are not the cluster's, so it must stop. */
    void misconfigured(String reason);
  }

  private record Spread(Predicate<Pulse> arrived, long deadlineMs, Runnable done) {}

  private final Loop loop;
  private final Network network;
  private final Roster roster;
  private final Owner owner;
  private final Probes probes = new Probes();
  private final SlowServers slowServers;
  private final Lateness lateness;
  private final Stutters stutters;
  private final ClusterClock clock;
  private final Distances distances;
  private final AtomicBoolean pulseDue = new AtomicBoolean();
  private final Map<String, Long> informedAtMs = new HashMap<>();
  private final List<Spread> spreads = new ArrayList<>();
  private final WarmUp warmUp = new WarmUp();
  private boolean starting = true;

  public Gossip(Loop loop, Network network, Roster roster, Owner owner) {
    this.loop = loop;
    this.network = network;
    this.roster = roster;
    this.owner = owner;
    this.slowServers = new SlowServers(roster);
    this.lateness = new Lateness(loop);
    this.stutters = new Stutters(roster);
    this.clock = new ClusterClock(loop, roster);
    this.distances = new Distances(roster);
  }

  public ClusterClock clock() {
    return clock;
  }

  public Distances distances() {
    return distances;
  }

  public void tick() {
    lateness.tick(owner.nextReplicaLoop(), owner.writeWaitMs());
    loop.schedule(PULSE_MS, this::tick);
    roster.tick(loop.nowMs());
    roster
        .silences()
        .tick(roster.names(), loop.nowMs())
        .forEach(leftMs -> loop.schedule(leftMs, owner::fellSilent));
    roster.setRefusals(refusals());
    clock.review();
    warmUp.advance(PULSE_MS, starting);
    SortedSet<String> timed = timed();
    probes.forgetIf(name -> !roster.admitted(name) || roster.pulse(name).getStarting());
    probes.tick(timed, peer -> roster.regions().apart(roster.self(), peer), loop.nowMs());
    distances.review();
    Set<String> slow = slowServers.tick(timed);
    for (String server : Sets.symmetricDifference(slow, roster.slow())) {
      LOG.warn(slow.contains(server) ? "Server {} is slow." : "Server {} is taken back.", server);
    }
    roster.setSlow(slow);
    judgeStutters();
    pulse();
    // At a fixed moment it could miss, every time, a server that runs for a part of each period.
    loop.schedule(loop.random().nextLong(PULSE_MS), () -> probe(timed));
    checkSpreads();
    informedAtMs.values().removeIf(atMs -> loop.nowMs() - atMs >= RESEND_MS);
  }

  /** For news that should not wait for the next tick. Any thread may call. */
  public void pulseSoon() {
    if (pulseDue.compareAndSet(false, true)) {
      loop.execute(this::pulse);
    }
  }

  /** Takes a committed directory, unless a newer one is known. */
  public void learn(Directory directory) {
    if (roster.learn(directory)) {
      informedAtMs.clear();
      changed();
    }
  }

  public void learnLosses(Map<String, Integer> losses) {
    if (!losses.isEmpty() && roster.learnLosses(losses)) {
      changed();
    }
  }

  /** Runs a task once the pulse of every server within reach shows some news. */
  public void whenSpread(Predicate<Pulse> arrived, Runnable done) {
    spreads.add(new Spread(arrived, loop.nowMs() + SPREAD_LIMIT_MS, done));
    checkSpreads();
  }

  /**
   * Even a server that is not admitted is told the directory, or it could never learn that. But it
   * is not believed about losses, and one that is lost is believed about nothing.
   */
  public void receive(String address, Frame frame) {
    Pulse pulse = frame.getPulse();
    String from = frame.getFrom();
    if (!roster.fits(frame)) {
      meetMisfit(address, frame);
      return;
    } else if (roster.fromNamesake(address, frame)) {
      meetNamesake(address, frame);
      return;
    } else if (frame.hasListedAs() && replacedBy(frame.getListedAs(), pulse)) {
      owner.misconfigured(
          ("Server %s was removed from the cluster, and its name now belongs to the server at %s."
                  + " Do not start this one again on its data folder.")
              .formatted(roster.self(), frame.getListedAs().getPeerAddress()));
      return;
    }
    if (frame.hasDirectory() && !roster.lostDespite(from, frame.getDirectory())) {
      learn(frame.getDirectory());
    }
    // Losses without the directory of their time could make a long-absent server think that it is
    // the only survivor, knowing nothing of those added since.
    if (roster.admitted(from) && pulse.getDirectoryVersion() <= roster.directory().getVersion()) {
      learnLosses(pulse.getLossesMap());
    }
    if (roster.admitted(from) && !from.equals(roster.self())) {
      boolean returned = !roster.reachable(from);
      roster.heard(from, pulse);
      clock.heard(from, pulse);
      owner.heardPulse(from);
      checkSpreads();
      if (returned && roster.reachable(from)) {
        pulseSoon();
      }
    }
    roster.heardOutsider(from, address, pulse);
    compareDirectories(from, address, pulse.getDirectoryVersion());
  }

  /** Returns a probe to its sender. Any thread may call. */
  public void echo(String to, Probe probe) {
    send(to, probe.toBuilder().setEcho(true));
  }

  public void receiveEcho(String from, Probe probe) {
    probes.echoed(from, probe.getSentAtMs(), loop.nowMs());
  }

  public void disconnected(String name) {
    roster.disconnected(name);
  }

  /**
   * Of two that differ on the number of partitions, the one that has heard no directory is wrong.
   */
  private void meetMisfit(String address, Frame frame) {
    long itsVersion = frame.getPulse().getDirectoryVersion();
    if (roster.directory().getVersion() == 0 && itsVersion > 0) {
      owner.misconfigured(
          NodeConfig.wrongPartitions(frame.getPartitions(), roster.directory().getPartitions()));
    } else if (itsVersion == 0) {
      compareDirectories(frame.getFrom(), address, itsVersion);
    }
  }

  /** It is not sent the directory, by which it would pass for the listed server. */
  private void meetNamesake(String address, Frame frame) {
    Listing listing = requireNonNull(roster.listing(frame.getFrom()));
    network.send(address, Traffic.CONTROL, describe().setListedAs(listing).build().toByteString());
    compareDirectories(frame.getFrom(), address, frame.getPulse().getDirectoryVersion());
  }

  /**
   * One that only spells its address otherwise has the same listing, or none. An unlisted one knows
   * that it is out. A teller with no newer directory may list an earlier holder of the name.
   */
  private boolean replacedBy(Listing later, Pulse teller) {
    Listing own = roster.listing(roster.self());
    return roster.directory().getVersion() > 0
        && teller.getDirectoryVersion() > roster.directory().getVersion()
        && later.getName().equals(roster.self())
        && own != null
        && !own.getPeerAddress().equals(later.getPeerAddress());
  }

  /** Sends the directory to a server that is behind, or shows a stranger that this one is. */
  private void compareDirectories(String server, String address, long itsVersion) {
    Listing listing = roster.listing(server);
    long version = roster.directory().getVersion();
    if ((itsVersion < version || (itsVersion > version && listing == null))
        && informedAtMs.putIfAbsent(server, loop.nowMs()) == null) {
      Frame.Builder frame = describe();
      if (itsVersion < version) {
        frame.setDirectory(roster.directory());
      }
      String to = listing == null ? address : listing.getPeerAddress();
      network.send(to, Traffic.CONTROL, frame.build().toByteString());
    }
  }

  private void judgeStutters() {
    stutters.tick(lateness.micros());
    if (stutters.forMs() == PULSE_MS) {
      LOG.warn("This server pauses or lacks cores, so it leaves leading and callers to others.");
    } else if (stutters.forMs() == 0 && roster.stutters(roster.self())) {
      LOG.info("This server takes its share of leading again.");
    }
  }

  private void changed() {
    owner.rosterChanged();
    pulseSoon();
  }

  private void pulse() {
    pulseDue.set(false);
    Frame frame = describe().build();
    roster.heard(roster.self(), frame.getPulse());
    ByteString bytes = frame.toByteString();
    // A retired server that returns may know none of those that are listed now.
    Directory directory = roster.directory();
    for (Listing server :
        Iterables.concat(directory.getServersList(), directory.getRetiredList())) {
      if (!server.getName().equals(roster.self())) {
        network.send(server.getPeerAddress(), Traffic.CONTROL, bytes);
      }
    }
    checkSpreads();
  }

  private Map<String, PeerRefusal> refusals() {
    Map<String, PeerRefusal> byName = new HashMap<>();
    for (Listing server : roster.directory().getServersList()) {
      network.refusal(server.getPeerAddress()).ifPresent(it -> byName.put(server.getName(), it));
    }
    return byName;
  }

  private SortedSet<String> timed() {
    SortedSet<String> timed = new TreeSet<>(roster.reached());
    timed.removeIf(name -> starting || roster.pulse(name).getStarting());
    return timed;
  }

  private void probe(SortedSet<String> servers) {
    for (String peer :
        probes.due(servers.stream().filter(it -> !it.equals(roster.self())).toList())) {
      long nowMs = loop.nowMs();
      probes.sent(peer, nowMs);
      send(peer, Probe.newBuilder().setSentAtMs(nowMs));
    }
  }

  private void send(String server, Probe.Builder probe) {
    Listing listing = roster.listing(server);
    if (listing != null) {
      Frame frame = roster.sign(Frame.newBuilder()).setProbe(probe).build();
      network.send(listing.getPeerAddress(), Traffic.DATA, frame);
    }
  }

  private Frame.Builder describe() {
    Pulse.Builder pulse =
        owner
            .describe()
            .setDirectoryVersion(roster.directory().getVersion())
            .putAllLosses(roster.losses())
            .putAllUsualMs(probes.usualMs())
            .putAllDelaysMs(probes.delaysMs())
            .addAllSlowServers(slowServers.vote())
            .setLateMicros(lateness.micros())
            .setWriteMicros(lateness.writeMicros())
            .setStutterMs(stutters.forMs())
            .addAllUnheard(roster.unheard())
            .addAllReached(roster.reached());
    clock.describe(pulse);
    starting &= !pulse.getCaughtUp();
    pulse.setStarting(starting).setColdPercent(warmUp.coldPercent());
    return roster.sign(Frame.newBuilder()).setPulse(pulse);
  }

  private void checkSpreads() {
    List<Spread> ended = spreads.stream().filter(this::ended).toList();
    spreads.removeAll(ended);
    ended.forEach(spread -> spread.done().run());
  }

  private boolean ended(Spread spread) {
    return loop.nowMs() >= spread.deadlineMs()
        || roster.reached().stream().allMatch(name -> spread.arrived().test(roster.pulse(name)));
  }
}
