package squall.replication.directory;

import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.replication.Server;
import squall.replication.peers.Roster;
import squall.replication.wire.FormerServer;
import squall.replication.wire.Listing;

/**
 * Whose place a spare may take. A silent server leaves a vacancy, and it stays one while the spare
 * that took it cannot fill it: for lack of room, or because it is in the wrong region or zone.
 */
final class Vacancies {
  /** Spares ask once a second. */
  private static final long TURN_MS = 5_000;

  // Each gives the area that a zone lies in.
  private static final UnaryOperator<String> REGION = Server::regionOf;
  private static final UnaryOperator<String> ZONE = UnaryOperator.identity();

  private static final int MOST_EXTRA_WAITS = 19;

  private final Roster roster;
  private final Server spare;
  private final long roomBytes;

  Vacancies(Roster roster, Server spare, long roomBytes) {
    this.roster = roster;
    this.spare = spare;
    this.roomBytes = roomBytes;
  }

  /**
   * The longest silent first, and stand-ins next. A server that runs gives way only while all that
   * stay do.
   */
  List<String> after(long silentMs) {
    List<String> silent =
        roster.names().stream()
            .filter(name -> roster.absentMs(name) >= silentMs * patience(name) + yieldsMs(name))
            .filter(name -> !roster.lost(name))
            .sorted(Comparator.comparingLong(roster::absentMs).reversed())
            .toList();
    if (!roster.staying().stream().allMatch(roster::reachable)) {
      return silent;
    }
    Stream<String> makeshifts =
        staying()
            .filter(server -> !server.getJoinProof().isEmpty())
            .filter(server -> !server.getPeerAddress().equals(spare.peerAddress()))
            .filter(this::givesWay)
            .sorted(
                Comparator.comparing((Listing server) -> gain(REGION, server) <= 0)
                    .thenComparing(server -> server.getStandsInFor().isEmpty()))
            .map(Listing::getName);
    return Stream.concat(silent.stream(), makeshifts).toList();
  }

  /** Spares that are all slow to start would otherwise replace each other for ever. */
  private int patience(String silent) {
    return 1 + Math.min(roster.unheardForerunners(silent), MOST_EXTRA_WAITS);
  }

  /** A spare that would crowd its region or its zone lets those go first that would not. */
  private long yieldsMs(String silent) {
    return crowds(REGION, silent) ? 2 * TURN_MS : crowds(ZONE, silent) ? TURN_MS : 0;
  }

  private boolean crowds(UnaryOperator<String> area, String silent) {
    List<String> neighbours = in(area, spare.zone());
    return !neighbours.isEmpty() && !neighbours.contains(silent);
  }

  /** Regions come before zones, as in {@link Layout}. */
  private boolean isWorsePlaced(Listing server) {
    int byRegion = gain(REGION, server);
    return byRegion >= 0
        && ((byRegion > 0 && isOwedAServer(REGION))
            || (gain(ZONE, server) > 0 && isOwedAServer(ZONE)));
  }

  /** Above 0 if such areas would be more even with the spare in that server's place. */
  private int gain(UnaryOperator<String> area, Listing server) {
    List<String> neighbours = in(area, spare.zone());
    return neighbours.contains(server.getName())
        ? 0
        : in(area, server.getZone()).size() - 1 - neighbours.size();
  }

  private boolean givesWay(Listing server) {
    DiskRoom room = new DiskRoom(roster);
    List<Integer> stranded =
        groups().filter(group -> isStranded(group, server.getName(), room)).toList();
    Stream<Integer> all =
        groups().filter(group -> stranded.contains(group) || isPlaced(group, server.getName()));
    return (isWorsePlaced(server) || !stranded.isEmpty())
        && all.mapToLong(room::size).sum() < roomBytes;
  }

  /** A spare that merely names a region or a zone must not get in by that. */
  private boolean isOwedAServer(UnaryOperator<String> area) {
    String own = area.apply(spare.zone());
    Stream<String> lostIn =
        in(area, spare.zone()).isEmpty()
            ? roster.directory().getFormerList().stream().map(FormerServer::getLostIn)
            : Stream.empty();
    return !own.isEmpty()
        && Stream.concat(staying().map(Listing::getStandsInFor), lostIn)
            .map(area)
            .anyMatch(own::equals);
  }

  /** Whether a group lacks a replica for which neither this server nor another has room. */
  private boolean isStranded(int group, String server, DiskRoom room) {
    List<String> able =
        roster.staying().stream()
            .filter(
                name ->
                    isPlaced(group, name)
                        ? !DiskRoom.ranOut(roster, group, name)
                        : room.fits(group, name))
            .toList();
    return !able.contains(server) && able.size() < roster.wantedVoters(group);
  }

  private boolean isPlaced(int group, String server) {
    return roster.placement(group).getServersList().contains(server);
  }

  /** The servers that share a zone's area. */
  private List<String> in(UnaryOperator<String> area, String zone) {
    return staying()
        .filter(server -> area.apply(server.getZone()).equals(area.apply(zone)))
        .map(Listing::getName)
        .toList();
  }

  private Stream<Listing> staying() {
    return roster.directory().getServersList().stream().filter(server -> !server.getLeaving());
  }

  private Stream<Integer> groups() {
    return IntStream.rangeClosed(0, roster.directory().getPartitions()).boxed();
  }
}
