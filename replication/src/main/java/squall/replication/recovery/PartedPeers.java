package squall.replication.recovery;

import static com.google.common.base.Preconditions.checkState;
import static squall.replication.Tuning.PULSE_MS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.replication.log.GroupLog;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Report;

/**
 * The servers whose committed history of a group has parted from this replica's. Raft knows no such
 * case, and would let the higher term win, so the two sides ignore each other. The side with the
 * higher term can always tell, and its pulses tell the other.
 *
 * <p>Work that only the other side has is proof of a loss. Where most replicas go on without this
 * one's history, it is rebuilt from theirs if that has all its work. Otherwise it stops its server
 * and keeps its data.
 */
final class PartedPeers {
  private static final Logger LOG = LoggerFactory.getLogger(PartedPeers.class);

  /** Time for the others to find that they lack this replica's work, and to say so. */
  private static final long STOP_AFTER_MS = 3000;

  private static final int PULSES_TO_COMPARE = 10;

  private final RecoveryContext context;
  private final GroupLog log;
  private final Set<String> parted = new TreeSet<>();

  /** The start IDs of those whose positions this replica has itself found to differ. */
  private final Map<String, Long> found = new TreeMap<>();

  /** The last work of those that have none which this replica lacks. */
  private final Map<String, CommitPosition> held = new TreeMap<>();

  /** How many of each server's last pulses have said that it hears this one. */
  private final Multiset<String> pulsesInTouch = HashMultiset.create();

  /** The latest entry of this log that another replica has committed. */
  private CommitPosition committedElsewhere = CommitPosition.getDefaultInstance();

  private long leftBehindMs;

  PartedPeers(RecoveryContext context) {
    this.context = context;
    this.log = context.log;
  }

  boolean contains(String server) {
    return parted.contains(server);
  }

  /** One with a later term must first hear this replica, and then say what it found. */
  boolean hasCompared(String server) {
    CommitPosition theirs = context.reportOf(server).getCommitted();
    return log.committed()
            .filter(own -> own.getEra() == theirs.getEra() && own.getTerm() < theirs.getTerm())
            .isEmpty()
        || pulsesInTouch.count(server) >= PULSES_TO_COMPARE;
  }

  void heardPulse(String from, Report theirs) {
    boolean inTouch =
        context.roster.prompt(from)
            && context.roster.admitted(context.self)
            && theirs.getStart() != 0;
    pulsesInTouch.setCount(
        from, inTouch ? Math.min(PULSES_TO_COMPARE, pulsesInTouch.count(from) + 1) : 0);
    parted.remove(from);
    found.remove(from);
    held.remove(from);
    CommitPosition position = theirs.getCommitted();
    if (!theirs.hasCommitted() || log.blank() || position.getEra() != log.era()) {
      return;
    }
    if (position.getIndex() > committedThrough() && log.surelyIncludes(position, log.lastIndex())) {
      committedElsewhere = position;
    }
    if (log.terms().contradicts(position, committedThrough())) {
      found.put(from, theirs.getStart());
    } else if (theirs.getPartedOrDefault(context.self, 0) != context.start) {
      return;
    }
    parted.add(from);
    if (theirs.hasWork() && log.surelyIncludes(theirs.getWork(), log.commit())) {
      held.put(from, theirs.getWork());
    } else if (theirs.hasWork() && context.missing.isShownBy(theirs.getWork(), log.commit())) {
      context.missing.note(theirs.getWork());
    }
  }

  /**
   * A disk may hold entries without the news of their commit. Such a replica would take neither
   * side, and with no majority on either, the group would wait for ever.
   */
  private long committedThrough() {
    return committedElsewhere.getIndex() > log.commit()
            && log.surelyIncludes(committedElsewhere, log.lastIndex())
        ? committedElsewhere.getIndex()
        : log.commit();
  }

  void tick() {
    List<String> placed = context.placement().getServersList();
    List<String> others = parted.stream().filter(placed::contains).filter(this::goesOn).toList();
    boolean leftBehind = 2 * others.size() > placed.size() && context.owner.appliedAll();
    leftBehindMs = leftBehind ? leftBehindMs + PULSE_MS : 0;
    if (leftBehindMs < STOP_AFTER_MS) {
      return;
    }
    checkState(
        others.stream().allMatch(this::holdsAllWork),
        "the history of %s on servers %s lacks committed entry %s. They or this server have run on"
            + " an old copy of a disk. Keep this server's data folder, which has what they lack,"
            + " and start it on an empty one",
        context,
        others,
        log.commit());
    LOG.warn(
        "This server's copy of {} has run apart from the others, but did no work. It is rebuilt"
            + " from theirs.",
        context);
    context.owner.startOver();
  }

  void describe(Report.Builder report) {
    report.putAllParted(found).putAllHoldsWorkOf(held);
    work().ifPresent(report::setWork);
  }

  /**
   * All that it has, once it has applied what is committed. An entry after that may have been
   * acknowledged too, and the last committed one then stands for it.
   */
  private Optional<CommitPosition> work() {
    return context
        .owner
        .workThrough(context.owner.appliedAll() ? log.lastIndex() : 0)
        .flatMap(last -> last.getIndex() > log.commit() ? log.committed() : Optional.of(last));
  }

  private boolean holdsAllWork(String server) {
    CommitPosition confirmed = context.reportOf(server).getHoldsWorkOfMap().get(context.self);
    return confirmed != null && work().equals(Optional.of(confirmed));
  }

  private boolean goesOn(String server) {
    return context.roster.prompt(server) && !context.reportOf(server).hasMissing();
  }
}
