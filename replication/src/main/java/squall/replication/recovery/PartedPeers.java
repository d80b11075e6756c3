package squall.replication.recovery;

import static com.google.common.base.Preconditions.checkState;
import static squall.replication.Tuning.PULSE_MS;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import squall.replication.log.GroupLog;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Report;

/**
 * The servers whose committed history of a group has parted from this replica's. Raft knows no such
 * case, and would let the higher term win, so the two sides ignore each other. The side with the
 * higher term can always tell, and its pulses tell the other.
 *
 * <p>Where most replicas go on without this one's history, it stops its server and keeps its data.
 */
final class PartedPeers {
  /** Time for the others to find that they lack this replica's work, and to say so. */
  private static final long STOP_AFTER_MS = 3000;

  private final RecoveryContext seat;
  private final GroupLog log;
  private final Set<String> parted = new TreeSet<>();

  /** The start IDs of those whose positions this replica has itself found to differ. */
  private final Map<String, Long> found = new TreeMap<>();

  private long leftBehindMs;

  PartedPeers(RecoveryContext seat) {
    this.seat = seat;
    this.log = seat.log;
  }

  boolean contains(String server) {
    return parted.contains(server);
  }

  void heardPulse(String from, Report theirs) {
    parted.remove(from);
    found.remove(from);
    CommitPosition position = theirs.getCommitted();
    if (!theirs.hasCommitted() || log.blank() || position.getEra() != log.era()) {
      return;
    }
    if (log.terms().contradicts(position, log.commit())) {
      found.put(from, theirs.getStart());
    } else if (theirs.getPartedOrDefault(seat.self, 0) != seat.start) {
      return;
    }
    parted.add(from);
    if (seat.missing.isShownBy(position, log.commit())) {
      seat.missing.note(position);
    }
  }

  void tick() {
    List<String> placed = seat.placement().getServersList();
    List<String> others = parted.stream().filter(placed::contains).filter(this::goesOn).toList();
    leftBehindMs = 2 * others.size() > placed.size() ? leftBehindMs + PULSE_MS : 0;
    checkState(
        leftBehindMs < STOP_AFTER_MS,
        "the history of %s on servers %s lacks committed entry %s. They or this server have run on"
            + " an old copy of a disk. Keep this server's data folder, which has what they lack,"
            + " and start it on an empty one",
        seat,
        others,
        log.commit());
  }

  void describe(Report.Builder report) {
    report.putAllParted(found);
  }

  private boolean goesOn(String server) {
    return seat.roster.prompt(server) && !seat.reportOf(server).hasMissing();
  }
}
