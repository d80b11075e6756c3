package squall.server.board;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.core.model.ScarceThings;
import squall.core.model.ScarceThings.Need;
import squall.server.board.Line.Rank;

/**
 * Shares each of the {@link ScarceThings} by the use of that thing. Lines are ranked by slots,
 * which decides what kind of job a machine takes. This then finds who is to have what that job
 * needs. See journal/scarce-things.md.
 */
public final class ThingShares {
  /** One choice looks at so many queues, and lines of each. The next goes on from there. */
  private static final int LOOKS = 8;

  private static final double FAR_BELOW = 1.05;

  /** What one machine could take. */
  public interface Machine {
    /** Whether it would start one of this line's jobs now. */
    boolean takes(Line line);

    /** Whether it could run the group's jobs if it were empty. */
    boolean suits(ShapeGroup group);

    /** Likewise, for the lines within a group. */
    Fit fit();
  }

  /** The lines that need one thing. */
  private static final class Thing {
    final LinkedHashMap<QueueView, SequencedSet<Line>> byQueue = new LinkedHashMap<>(2);

    /** When this server last gave it to each team or queue, counted in grants. */
    final Map<QueueView, Long> served = new HashMap<>(0);
  }

  private final Map<String, Thing> things = new HashMap<>();

  void add(Line line) {
    for (Need need : line.things) {
      things
          .computeIfAbsent(need.name(), _ -> new Thing())
          .byQueue
          .computeIfAbsent(line.queue(), _ -> new LinkedHashSet<>(2))
          .add(line);
    }
  }

  static void add(Map<String, Long> sums, String thing, long amount) {
    sums.merge(thing, amount, (sum, more) -> sum == -more ? null : sum + more);
  }

  void remove(Line line) {
    for (Need need : line.things) {
      Thing thing = thing(need);
      Predicate<SequencedSet<Line>> emptied = own -> own.remove(line) && own.isEmpty();
      if (thing.byQueue.computeIfPresent(line.queue(), (_, own) -> emptied.test(own) ? null : own)
          == null) {
        thing.served.remove(line.queue());
      }
      if (thing.byQueue.isEmpty()) {
        things.remove(need.name());
      }
    }
  }

  void served(Line line, long grant) {
    for (Need need : line.things) {
      thing(need).served.put(line.queue(), grant);
      thing(need).served.put(line.sharer(), grant);
    }
  }

  static void addPending(Line line, int jobs) {
    for (Need need : line.things) {
      long amount = (long) jobs * need.amount(line.slots());
      add(line.queue().beingGranted, need.name(), amount);
      if (line.contender.team != null) {
        add(line.contender.team.beingGranted, need.name(), amount);
      }
    }
  }

  /** The line that is to be served in the place of this one, which may be itself. */
  public Line neediest(Line chosen, Machine machine) {
    int looksForLabel = Math.ceilDiv(LOOKS, Math.max(1, chosen.things.size()));
    for (Need need : chosen.things) {
      var waiting = thing(need).byQueue;
      int looks = Math.min(waiting.size(), need.count() > 0 ? LOOKS : looksForLabel);
      for (int look = 0; look < looks && waiting.size() > 1; look++) {
        var next = Objects.requireNonNull(waiting.pollFirstEntry());
        waiting.putLast(next.getKey(), next.getValue());
        Line rival =
            order(next.getValue().getFirst(), chosen, need) < 0
                ? firstTaken(next.getValue(), chosen.key.getPriority(), machine)
                : null;
        // A wide job keeps a hole that it is not far ahead for, as it does by slots.
        if (rival != null
            && (rival.slots() >= chosen.slots() || isFarBelow(rival, chosen, need))
            && !slotsDecide(rival, chosen, need, machine)) {
          return rival;
        }
      }
    }
    return chosen;
  }

  /** Of lines in different queues: whether the first is far below its share, and the second not. */
  public boolean isFarBelow(Line first, Line second, Machine machine) {
    boolean inSlots = isFarBelowInSlots(first, second);
    Need need = Iterables.find(first.things, it -> needs(second, it), null);
    if (need == null || isFarBelow(first, second, need) == inSlots) {
      return inSlots;
    }
    boolean plenty =
        slotsDecide(first, second, need, machine) || slotsDecide(second, first, need, machine);
    return plenty ? inSlots : !inSlots;
  }

  private static boolean isFarBelow(Line first, Line second, Need need) {
    QueueView owner = owner(first, second);
    int amount = first.things.get(indexOf(first, need)).amount(first.slots());
    return isFarBelow(owner, share(owner, need), amount, share(owner(second, first), need));
  }

  private static boolean isFarBelow(QueueView owner, double share, int more, double other) {
    return (share + (double) more / owner.weight()) * FAR_BELOW <= other;
  }

  private static boolean isFarBelowInSlots(Line first, Line second) {
    QueueView owner = owner(first, second);
    return isFarBelow(owner, owner.share(), first.slots(), owner(second, first).share());
  }

  /**
   * A thing is not scarce if the other line gets about as many slots with it, while the rival's
   * owner has jobs for this machine that do without. To even it out would only starve those.
   */
  private static boolean slotsDecide(Line rival, Line other, Need need, Machine machine) {
    if (isFarBelowInSlots(other, rival)) {
      return false;
    }
    QueueView owner = owner(rival, other);
    for (Contender contender : Iterables.limit(owner.contenders, LOOKS)) {
      Rank best = machine.suits(contender.group) ? contender.best(machine.fit()) : null;
      if (best != null && !needs(best.line(), need)) {
        return true;
      }
    }
    return false;
  }

  /** Below 0 if the first has the better claim. */
  private int order(Line first, Line second, Need need) {
    QueueView one = owner(first, second);
    QueueView other = owner(second, first);
    Map<QueueView, Long> served = thing(need).served;
    int order = Double.compare(share(one, need), share(other, need));
    return order != 0
        ? order
        : Long.compare(served.getOrDefault(one, 0L), served.getOrDefault(other, 0L));
  }

  /** The best of a queue's first few lines that the machine takes. The others go to the back. */
  private static @Nullable Line firstTaken(
      SequencedSet<Line> lines, int priority, Machine machine) {
    Rank best = null;
    for (Line line : lines.stream().limit(LOOKS).toList()) {
      if (line.key.getPriority() == priority && line.hasAvailable() && machine.takes(line)) {
        best = Rank.better(best, line.rank());
      } else {
        lines.addLast(line);
      }
    }
    return best == null ? null : best.line();
  }

  /** What a line competes with another as: its team, or within one team its queue. */
  private static QueueView owner(Line line, Line against) {
    return line.sharer().equals(against.sharer()) ? line.queue() : line.sharer();
  }

  private static double share(QueueView owner, Need need) {
    long held = owner.held.getOrDefault(need.name(), 0L);
    return (double) (held + owner.beingGranted.getOrDefault(need.name(), 0L)) / owner.weight();
  }

  private static boolean needs(Line line, Need need) {
    return indexOf(line, need) >= 0;
  }

  private static int indexOf(Line line, Need need) {
    return Iterables.indexOf(line.things, own -> own.name().equals(need.name()));
  }

  private Thing thing(Need need) {
    return Objects.requireNonNull(things.get(need.name()));
  }
}
