package squall.replication.directory;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.replication.Server;
import squall.replication.peers.Roster;
import squall.replication.wire.Listing;

/**
 * Whose place a spare may take. A silent server leaves a vacancy, and it stays one while the spare
 * that took it cannot fill it: for lack of room, or because it is in the wrong zone.
 */
final class Vacancies {
  /** Spares ask once a second. */
  private static final long OWN_ZONES_TURN_MS = 5_000;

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
            .sorted(Comparator.comparing(server -> server.getStandsInFor().isEmpty()))
            .map(Listing::getName);
    return Stream.concat(silent.stream(), makeshifts).toList();
  }

  /** Spares that are all slow to start would otherwise replace each other for ever. */
  private int patience(String silent) {
    return 1 + Math.min(roster.unheardForerunners(silent), MOST_EXTRA_WAITS);
  }

  /** A spare that would crowd its zone lets those of the silent server's zone go first. */
  private long yieldsMs(String silent) {
    List<String> ofItsZone = inZone(spare.zone());
    return ofItsZone.isEmpty() || ofItsZone.contains(silent) ? 0 : OWN_ZONES_TURN_MS;
  }

  private boolean givesWay(Listing server) {
    boolean inWrongZone =
        !spare.zone().isEmpty()
            && isOwedAServer(spare.zone())
            && inZone(spare.zone()).size() + 1 < inZone(server.getZone()).size();
    DiskRoom room = new DiskRoom(roster);
    List<Integer> stranded =
        groups().filter(group -> isStranded(group, server.getName(), room)).toList();
    Stream<Integer> all =
        groups().filter(group -> stranded.contains(group) || isPlaced(group, server.getName()));
    return (inWrongZone || !stranded.isEmpty()) && all.mapToLong(room::size).sum() < roomBytes;
  }

  /** A spare that merely names a zone must not get in by that. */
  private boolean isOwedAServer(String zone) {
    return staying().anyMatch(server -> server.getStandsInFor().equals(zone))
        || (inZone(zone).isEmpty()
            && roster.directory().getFormerList().stream()
                .anyMatch(it -> it.getLostIn().equals(zone)));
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

  private List<String> inZone(String zone) {
    return staying().filter(server -> server.getZone().equals(zone)).map(Listing::getName).toList();
  }

  private Stream<Listing> staying() {
    return roster.directory().getServersList().stream().filter(server -> !server.getLeaving());
  }

  private Stream<Integer> groups() {
    return IntStream.rangeClosed(0, roster.directory().getPartitions()).boxed();
  }
}
