package squall.replication.recovery;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.replication.peers.Memberships;
import squall.replication.peers.Roster;

/**
 * The latest incarnation of each replica of a group that this one has heard of, its own included.
 * They are kept in its {@link SyncWatermark}. {@link RestartPoll} says what they prove.
 *
 * <p>A replica begins a new incarnation whenever it polls without a mark, as it must after a reboot
 * or a move to another machine. Each is one number: a term, a count and a random tag. The term and
 * the count order them, so a late message changes nothing. The tag tells apart two that were drawn
 * without knowledge of each other.
 *
 * <p>They spread with pulses. Votes and changes of members carry them too, so that what a majority
 * knew is known to some member of every later majority.
 */
final class Incarnations {
  static final long NONE = 0;

  private static final int TAG_BITS = 20;

  private final RecoveryContext context;
  private final SyncWatermark mark;
  private final String self;

  /** Its poll has ended, so it may promise things, and its mark must follow its log. */
  private boolean joined;

  /** A majority has recorded its own. */
  private boolean recorded;

  Incarnations(RecoveryContext context) {
    this.context = context;
    this.mark = context.mark;
    this.self = context.self;
  }

  static boolean isLater(long one, long other) {
    return one >> TAG_BITS > other >> TAG_BITS;
  }

  /** Later than all of earlier terms, and earlier than all that are drawn in this one. */
  static long firstOfTerm(int term) {
    return (long) term << Integer.SIZE;
  }

  long of(String server) {
    return mark.incarnations().getOrDefault(server, NONE);
  }

  long own() {
    return of(self);
  }

  /** The term that its own was drawn for. */
  int term() {
    return (int) (own() >> Integer.SIZE);
  }

  boolean joined() {
    return joined;
  }

  /** It has started with a valid mark, which may yet prove to be stale. */
  boolean marked() {
    return !joined && mark.valid();
  }

  /** What others may learn from it. */
  Map<String, Long> told() {
    return marked() ? Map.of() : mark.incarnations();
  }

  /** The same, of the members alone. */
  Map<String, Long> toldInPulses() {
    Map<String, Long> some = new TreeMap<>(told());
    some.keySet().retainAll(members());
    return some;
  }

  /** The poll that it has just ended, if any, has had a majority record its incarnation. */
  void join() {
    recorded |= !joined;
    joined = true;
  }

  /** It gives up its mark, and can take part again only as a new incarnation. */
  void end() {
    joined = false;
    mark.drop();
  }

  /** A later incarnation of its own voids its mark. */
  void learn(Map<String, Long> told) {
    long claimed = told.getOrDefault(self, NONE);
    if (marked() && isLater(claimed, own())) {
      end();
    }
    if (!marked() && claimed != own() && !isLater(own(), claimed)) {
      drawAfter(claimed);
    }
    told.forEach(this::raise);
  }

  /** Takes note of another server's incarnation, unless as late a one is known. */
  void raise(String server, long incarnation) {
    if (isLater(incarnation, of(server))) {
      put(server, incarnation);
    }
  }

  void drawAfter(long earlier) {
    long count = (Math.max(earlier, own()) >> TAG_BITS) + 1;
    recorded = false;
    mark.setValid(false);
    put(self, count << TAG_BITS | context.loop.random().nextLong(1 << TAG_BITS));
  }

  /** Makes the mark valid once no later incarnation can be drawn without knowledge of this one. */
  void validateMark() {
    if (joined && !mark.valid() && context.log.termSynced() && context.log.term() >= term()) {
      if (recorded || recordedByMajority()) {
        mark.setValid(true);
      }
    }
  }

  private boolean recordedByMajority() {
    List<String> knowing =
        members().stream().filter(member -> member.equals(self) || hasRecorded(member)).toList();
    return Memberships.isMajority(knowing, context.log.membershipsFrom(context.log.commit()));
  }

  private boolean hasRecorded(String member) {
    var report = context.reportOf(member);
    return !report.getPolling() && report.getIncarnationsOrDefault(self, NONE) == own();
  }

  private List<String> members() {
    return Memberships.members(context.log.membershipsFrom(context.log.commit()));
  }

  private void put(String server, long incarnation) {
    Map<String, Long> next = new TreeMap<>(mark.incarnations());
    next.put(server, incarnation);
    mark.setIncarnations(next);
    if (mark.overflows()) {
      Roster roster = context.roster;
      List<String> members = members();
      next.keySet().removeIf(name -> roster.listing(name) == null && !members.contains(name));
      mark.setIncarnations(next);
    }
  }
}
