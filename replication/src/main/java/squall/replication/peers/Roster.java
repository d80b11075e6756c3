package squall.replication.peers;

import static squall.replication.Tuning.PULSE_MS;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.platform.PeerGuard;
import squall.platform.PeerRefusal;
import squall.replication.wire.Directory;
import squall.replication.wire.FormerServer;
import squall.replication.wire.Frame;
import squall.replication.wire.Listing;
import squall.replication.wire.Placement;
import squall.replication.wire.Pulse;
import squall.replication.wire.Report;

/**
 * What this server has heard: the directory, who is lost, and each server's last pulse, its own
 * included. The control loop writes it and any thread may read. Silence is counted in that loop's
 * ticks, so a pause here is never taken for silence elsewhere.
 */
public final class Roster {
  /** With a tick's delay in noticing it, a stall counts for under a second. */
  public static final long STALL_MS = 800;

  private static final long PROMPT_MS = 400;
  private static final long REACHABLE_MS = 2000;
  private static final long CUT_MS = 2000;

  /**
   * @param apartMs since its last pulse that said it hears this server
   */
  private record Peer(Pulse pulse, Map<Integer, Report> reports, long silentMs, long apartMs) {
    static final Peer UNHEARD =
        new Peer(Pulse.getDefaultInstance(), Map.of(), REACHABLE_MS, REACHABLE_MS);
  }

  private record Tick(long atMs, long awakeMs) {}

  private record Listed(
      Directory directory, ImmutableMap<String, Listing> byName, Regions regions) {}

  private final String self;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private volatile Listed listed;
  private final Map<String, Long> absentMs = new ConcurrentHashMap<>();
  private final Newcomers newcomers = new Newcomers();
  private final Silences silences = new Silences();
  private volatile long cutMs;
  private volatile PeerGuard.Standing standing = PeerGuard.Standing.WELCOME;

  /** Retired servers that have shown that they have the current directory. */
  private final Set<String> returned = ConcurrentHashMap.newKeySet();

  private volatile Map<String, PeerRefusal> refusals = Map.of();
  private volatile Set<String> slow = Set.of();
  private volatile Tick lastTick = new Tick(Long.MAX_VALUE / 2, 0);
  private volatile ImmutableSortedMap<String, Integer> losses;

  public Roster(String self, Directory directory, Map<String, Integer> losses) {
    this.self = self;
    this.listed = index(directory);
    this.losses = ImmutableSortedMap.copyOf(losses);
  }

  public String self() {
    return self;
  }

  public Directory directory() {
    return listed.directory();
  }

  public Regions regions() {
    return listed.regions();
  }

  /** In the directory's order. */
  public List<String> names() {
    return listed.byName().keySet().asList();
  }

  public @Nullable Listing listing(String name) {
    return listed.byName().get(name);
  }

  /** Empty until a directory has been heard. */
  public Placement placement(int group) {
    Directory directory = directory();
    return group < directory.getPlacementsCount()
        ? directory.getPlacements(group)
        : Placement.getDefaultInstance();
  }

  /**
   * Fewer than configured only if fewer servers are left: silence changes nothing. Servers that are
   * leaving count for as long as too few stay. One that has been replaced counts for a place that
   * it still has, but makes no group grow.
   */
  public int wantedVoters(int group) {
    Directory directory = directory();
    int left = (int) names().stream().filter(this::admitted).count();
    int fewest = Math.min(left, directory.getReplicas());
    List<String> staying = staying();
    int active = (int) staying.stream().filter(name -> !replaced(name)).count();
    int placed = (int) placement(group).getServersList().stream().filter(staying::contains).count();
    return Math.min(
        Replicas.wanted(directory, group, Math.max(staying.size(), fewest), _ -> true),
        Math.max(
            placed,
            Replicas.wanted(
                directory, group, Math.max(active, fewest), server -> !server.getReplaced())));
  }

  /** Long silent, and others have all its partitions. */
  public boolean replaced(String name) {
    Listing listing = listing(name);
    return listing != null && listing.getReplaced();
  }

  /** The servers that are neither leaving nor lost. */
  public List<String> staying() {
    return directory().getServersList().stream()
        .filter(server -> !server.getLeaving() && !lost(server.getName()))
        .map(Listing::getName)
        .toList();
  }

  /** Whether too few servers stay to hold every replica, so that none can finish leaving. */
  public boolean tooFewStay() {
    return staying().size() < directory().getReplicas();
  }

  /** Whether a frame's sender numbers the groups as this server does. */
  public boolean fits(Frame frame) {
    return frame.getPartitions() == 0 || frame.getPartitions() == directory().getPartitions();
  }

  /**
   * Whether a pulse may be of a removed server whose name another has now. The directory is sent
   * only to the listed address, so one that merely spells its own otherwise soon has it.
   */
  public boolean fromNamesake(String address, Frame frame) {
    Listing listing = listing(frame.getFrom());
    return listing != null
        && !listing.getPeerAddress().equals(address)
        && frame.getPulse().getDirectoryVersion() < directory().getVersion();
  }

  /** How often each name has been declared lost. It spreads by gossip and needs no majority. */
  public Map<String, Integer> losses() {
    return losses;
  }

  /** Declared lost, and not added again since. */
  public boolean lost(String name) {
    Listing listing = listing(name) != null ? listing(name) : retired(name);
    return losses.getOrDefault(name, 0) > (listing == null ? 0 : listing.getEarlierLosses())
        || (dismissed() && name.equals(self));
  }

  /** Its listing, if it was taken off the list for its silence, and may return. */
  public @Nullable Listing retired(String name) {
    return directory().getRetiredList().stream()
        .filter(server -> server.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Whether a retired server hears this one and is heard, since the directory last changed. */
  public boolean hasReturned(String name) {
    return returned.contains(name);
  }

  /** A peer refuses this server's key. It then counts as lost: it keeps its data, and is out. */
  public void dismiss(PeerGuard.Standing own) {
    standing = own;
  }

  /** Whether a peer has refused this server's key, though its own directory may still list it. */
  public boolean dismissed() {
    return standing != PeerGuard.Standing.WELCOME;
  }

  /** Whether a spare has taken this server's place, and others hold all that it had. */
  public boolean superseded() {
    return standing == PeerGuard.Standing.SUPERSEDED || superseded(self);
  }

  /** The same of any server, by the directory alone. */
  public boolean superseded(String name) {
    return listing(name) == null
        && retired(name) == null
        && directory().getFormerList().reversed().stream()
            .filter(former -> former.getName().equals(name))
            .limit(1)
            .anyMatch(FormerServer::getSuperseded);
  }

  /** Listed and not lost. Only such servers' groups talk to each other. */
  public boolean admitted(String name) {
    return listing(name) != null && !lost(name);
  }

  /** Whether it hears most of the directory's voters, so that no setting can change unheard. */
  public boolean hearsMostOfTheDirectory() {
    List<String> voters = placement(directory().getPartitions()).getServersList();
    return 2 * voters.stream().filter(it -> it.equals(self) || reachable(it)).count()
        > voters.size();
  }

  /** A group, as operators know it. */
  public String nameOf(int group) {
    return group < directory().getPartitions() ? "partition " + group : "the directory";
  }

  /** What to tell an operator who asks this server while it is not admitted. */
  public String outsider() {
    return "Server %s is not in the cluster, so ask another. %s"
        .formatted(
            self,
            retired(self) != null && !lost(self)
                ? "It was retired for its silence, and returns once the directory's leader hears"
                    + " it."
                : "To make it a member, give it a new folder: `squall cluster add`, or `--join` on"
                    + " an empty one.");
  }

  /** Has missed no more than a few pulses. */
  public boolean prompt(String name) {
    return apartMs(name) < PROMPT_MS;
  }

  public boolean reachable(String name) {
    return apartMs(name) < REACHABLE_MS;
  }

  /** Heard lately by this server, if only one way, or reached by one that this server hears. */
  public boolean running(String name) {
    return heardLately(name) || reachedByAny(name) || isEstranged(name);
  }

  /** Why this server will not talk with what has lately answered at that one's address. */
  public @Nullable PeerRefusal refusal(String name) {
    return refusals.get(name);
  }

  /** Whether it answers, with its data, though the two cannot talk until an operator steps in. */
  public boolean isEstranged(String name) {
    return switch (refusal(name)) {
      case PeerRefusal.OtherProtocol _, PeerRefusal.CertificateDates _ -> true;
      case PeerRefusal.Stranger _ -> false;
      case null -> false;
    };
  }

  /** The first such server that is a member. No disk need be trusted while there is one. */
  public Optional<String> anyEstranged() {
    return names().stream().filter(name -> admitted(name) && isEstranged(name)).findFirst();
  }

  void setRefusals(Map<String, PeerRefusal> byName) {
    refusals = byName;
  }

  /** Reached by this server, or by one that this server hears. */
  public boolean reachedByAny(String name) {
    return reachable(name)
        || names().stream()
            .filter(peer -> !peer.equals(self) && heardLately(peer))
            .anyMatch(peer -> pulse(peer).getReachedList().contains(name));
  }

  /** Whether a pulse of it has come since this server started. */
  public boolean everHeard(String name) {
    return !pulse(name).equals(Pulse.getDefaultInstance());
  }

  /** Prompt, and able to lead. */
  public boolean fit(String name) {
    return prompt(name) && pulse(name).getFit() && !isSlow(name);
  }

  /** For how long the two servers have not both heard each other. */
  public long apartMs(String name) {
    return peer(name).apartMs();
  }

  /**
   * For how long no server has reached it, counting only time in which this one heard a majority.
   */
  public long absentMs(String name) {
    return absentMs.getOrDefault(name, 0L);
  }

  /** See {@link Newcomers}. It is 0 for any server that has been heard. */
  public int unheardForerunners(String name) {
    return newcomers.unheardForerunners(name);
  }

  public Silences silences() {
    return silences;
  }

  /** Since its last pulse. */
  long silentMs(String name) {
    return peer(name).silentMs();
  }

  /** A clock that counts only the start of each pause of this process. A busy loop is no pause. */
  public long awakeMs(long nowMs) {
    Tick last = lastTick;
    return last.awakeMs() + Math.clamp(nowMs - last.atMs(), 0, STALL_MS);
  }

  public Pulse pulse(String name) {
    return peer(name).pulse();
  }

  /** The default instance if its replica is dormant. */
  public Report report(String name, int group) {
    return peer(name).reports().getOrDefault(group, Report.getDefaultInstance());
  }

  /** The report of the reachable server that claims to lead in the highest term, if any. */
  public @Nullable Report leaderReport(int group) {
    Report best = null;
    for (String name : names()) {
      Report report = report(name, group);
      if (report.getLeader().equals(name)
          && reachable(name)
          && (best == null || report.getTerm() > best.getTerm())) {
        best = report;
      }
    }
    return best;
  }

  /**
   * Whether this server has for some time not reached one that its peers do. That one could send no
   * call to a leader here, which does not matter if it is slow.
   */
  public boolean linkCut() {
    return cutMs >= CUT_MS;
  }

  /** Those within reach that, if stopped now, would not take their latest disks back. */
  public List<String> yetToNoteGoingBack() {
    return names().stream()
        .filter(this::reachable)
        .filter(it -> !pulse(it).getReportsList().stream().allMatch(Report::getDetourKept))
        .toList();
  }

  /** Whether most servers find it far slower than the rest, or did a short while ago. */
  public boolean isSlow(String name) {
    return slow.contains(name);
  }

  /** See {@link Stutters}. */
  public boolean stutters(String name) {
    return pulse(name).getStutterMs() > 0;
  }

  /** Whether it stutters, or is so much later than this server that it may be about to say so. */
  public boolean unsteady(String name) {
    return stutters(name)
        || Stutters.isFarLater(pulse(name).getLateMicros(), pulse(self).getLateMicros());
  }

  /** The fewest that are most of the servers which are meant to run. */
  int majority() {
    return (int) names().stream().filter(it -> admitted(it) && !replaced(it)).count() / 2 + 1;
  }

  Set<String> slow() {
    return slow;
  }

  void setSlow(Set<String> names) {
    slow = names;
  }

  List<String> reached() {
    return names().stream().filter(name -> admitted(name) && reachable(name)).toList();
  }

  /** Of all that are sent pulses, and so of the retired too. */
  List<String> unheard() {
    return Stream.concat(
            names().stream().filter(name -> !heardLately(name)),
            directory().getRetiredList().stream()
                .map(Listing::getName)
                .filter(name -> !hasReturned(name)))
        .toList();
  }

  Frame.Builder sign(Frame.Builder frame) {
    return frame.setFrom(self).setPartitions(directory().getPartitions());
  }

  /** Whether a server is lost, even by a directory that it sends, which may have it added again. */
  boolean lostDespite(String name, Directory sent) {
    return lost(name)
        && sent.getServersList().stream()
            .filter(listing -> listing.getName().equals(name))
            .noneMatch(listing -> listing.getEarlierLosses() >= losses.getOrDefault(name, 0));
  }

  /** Takes a directory if it is newer, and says whether it was. */
  boolean learn(Directory directory) {
    boolean newer = directory.getVersion() > directory().getVersion();
    if (newer) {
      Set<String> before = listed.byName().keySet();
      listed = index(directory);
      newcomers.listed(before, listed.byName());
      peers.keySet().retainAll(names());
      returned.clear();
    }
    return newer;
  }

  boolean learnLosses(Map<String, Integer> heard) {
    Map<String, Integer> merged = new TreeMap<>(losses);
    heard.forEach((name, count) -> merged.merge(name, count, Math::max));
    boolean changed = !merged.equals(losses);
    losses = ImmutableSortedMap.copyOf(merged);
    return changed;
  }

  void heardOutsider(String name, String address, Pulse pulse) {
    Listing listing = retired(name);
    if (listing != null
        && listing.getPeerAddress().equals(address)
        && pulse.getDirectoryVersion() == directory().getVersion()) {
      returned.add(name);
    }
  }

  void heard(String name, Pulse pulse) {
    var reports = ImmutableMap.<Integer, Report>builder();
    pulse.getReportsList().forEach(report -> reports.put(report.getGroup(), report));
    newcomers.heard(name);
    boolean deaf = !name.equals(self) && pulse.getUnheardList().contains(self);
    peers.put(name, new Peer(pulse, reports.buildKeepingLast(), 0, deaf ? apartMs(name) : 0));
  }

  void tick(long nowMs) {
    lastTick = new Tick(nowMs, awakeMs(nowMs));
    names().forEach(name -> age(name, PULSE_MS));
    absentMs.keySet().removeIf(name -> listing(name) == null || reachedByAny(name));
    if (hearsMostOfTheDirectory()) {
      names().stream()
          .filter(name -> !reachedByAny(name))
          .forEach(name -> absentMs.merge(name, REACHABLE_MS, (sum, _) -> sum + PULSE_MS));
    }
    List<String> witnesses = reached().stream().filter(this::reachesMore).toList();
    // Each pulse counts once. A starved peer has few ticks, and so is late to miss a dead server.
    long newMs = witnesses.stream().anyMatch(peer -> silentMs(peer) <= PULSE_MS) ? PULSE_MS : 0;
    cutMs = witnesses.isEmpty() ? 0 : cutMs + newMs;
  }

  private boolean reachesMore(String peer) {
    return pulse(peer).getReachedList().stream()
        .anyMatch(name -> admitted(name) && !reachable(name) && !isSlow(name));
  }

  void disconnected(String name) {
    age(name, Math.max(0, REACHABLE_MS - apartMs(name)));
  }

  boolean heardLately(String name) {
    return silentMs(name) < REACHABLE_MS;
  }

  private void age(String name, long byMs) {
    Peer peer = peer(name);
    peers.put(
        name,
        new Peer(peer.pulse(), peer.reports(), peer.silentMs() + byMs, peer.apartMs() + byMs));
  }

  private Peer peer(String name) {
    return peers.getOrDefault(name, Peer.UNHEARD);
  }

  private static Listed index(Directory directory) {
    var byName = ImmutableMap.<String, Listing>builder();
    directory.getServersList().forEach(listing -> byName.put(listing.getName(), listing));
    return new Listed(directory, byName.buildOrThrow(), new Regions(directory));
  }
}
