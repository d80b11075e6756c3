package squall.server.permits;

import static java.util.Comparator.comparing;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import squall.core.proto.LendPermits;
import squall.core.proto.Order;
import squall.core.proto.QueueHint;
import squall.server.FrontParts;
import squall.server.board.LaneView;
import squall.server.board.QueuePart;
import squall.server.board.QueueView;
import squall.server.board.WideTurn;
import squall.server.call.Calls;
import squall.server.chores.OutboxRelay;
import squall.server.dispatch.Dispatcher;
import squall.server.sharing.WideFits;

/**
 * Moves the permits of pools, teams and capped queues to the partitions whose jobs should start
 * next. Permits are neither made nor lost on the way, so a poor choice here can cost time but never
 * break a cap. Each server looks after the partitions that it leads, and reviews a queue when that
 * has changed.
 */
public final class PermitBroker {
  /**
   * A partition keeps its permits unless another's jobs are more urgent, of a queue with a smaller
   * share, or older by this.
   */
  private static final int MUCH_OLDER_MS = 1_000;

  private static final int REVIEW_DELAY_MS = 5;
  private static final int QUEUES_IN_REVIEW = 500;

  /** Queues whose permits are not all where they are wanted are looked at again, in turn. */
  private static final int TURN_MS = 100;

  private static final int UNCALLED_IN_TURN = 50;
  private static final int SHAPES_IN_TURN = 500;

  private record Loan(String queue, int from) {}

  private final FrontParts parts;
  private final OutboxRelay relay;
  private final PermitCalls calls;
  private final WideFits fits;
  private final Set<Loan> inFlight = new HashSet<>();
  private final SequencedSet<QueueView> changed = new LinkedHashSet<>();

  /** Those with a call take their turns apart, so that no crowd delays them. */
  private final SequencedSet<QueueView> called = new LinkedHashSet<>();

  private final SequencedSet<QueueView> uncalled = new LinkedHashSet<>();
  private final Set<QueueView> deferred = new HashSet<>();
  private boolean reviewPlanned;

  public PermitBroker(FrontParts parts, OutboxRelay relay, Dispatcher dispatcher, WideFits fits) {
    this.fits = fits;
    this.parts = parts;
    this.relay = relay;
    calls = new PermitCalls(parts, dispatcher);
  }

  public void start() {
    parts.board().onCappedChange(this::reviewSoon);
    fits.onChange(this::reviewSoon);
    parts.loop().schedule(TURN_MS, this::turn);
  }

  /** A team's review takes time for each of its queues, so one with many has fewer. */
  private void reviewSoon(QueueView queue) {
    int delayMs = queue.isTeam() ? Math.min(TURN_MS, queue.lines().size()) : 0;
    if (delayMs <= REVIEW_DELAY_MS) {
      changed.add(queue);
      planReview();
    } else if (deferred.add(queue)) {
      parts
          .loop()
          .schedule(
              delayMs,
              () -> {
                deferred.remove(queue);
                review(queue);
              });
    }
  }

  private void planReview() {
    if (!reviewPlanned && !changed.isEmpty()) {
      reviewPlanned = true;
      parts.loop().schedule(REVIEW_DELAY_MS, this::reviewChanged);
    }
  }

  private void reviewChanged() {
    reviewPlanned = false;
    for (int i = 0; i < QUEUES_IN_REVIEW && !changed.isEmpty(); i++) {
      review(changed.removeFirst());
    }
    planReview();
  }

  private void turn() {
    takeTurns(called, QUEUES_IN_REVIEW);
    takeTurns(uncalled, UNCALLED_IN_TURN);
    parts.loop().schedule(TURN_MS, this::turn);
  }

  private void takeTurns(SequencedSet<QueueView> queues, int most) {
    int turns = Math.min(queues.size(), most);
    int shapes = 0;
    for (int i = 0; i < turns && shapes < SHAPES_IN_TURN; i++) {
      QueueView queue = queues.removeFirst();
      parts.board().reviewWaitingPriorities(queue);
      if (review(queue) && calls.isCalled(queue)) {
        queue
            .parts()
            .forEach(
                part ->
                    part.judgeClaims(
                        parts.loop().nowMs(),
                        (first, second) -> isMoreDeserving(queue, first, second)));
        parts.board().reviewWaitingPriorities(queue);
        review(queue);
      }
      shapes += calls.consider(queue);
    }
  }

  /** Returns whether some lane lacks permits that another partition has. */
  private boolean review(QueueView queue) {
    boolean isCalled = calls.isCalled(queue);
    if (!isCalled) {
      queue.parts().forEach(QueuePart::forgetClaims);
      parts.board().reviewWaitingPriorities(queue);
    }
    List<LaneView> lacking = new ArrayList<>();
    for (QueuePart part : queue.parts()) {
      LaneView lane =
          parts.board().isStalled(part.partition())
              ? null
              : firstBeyond(queue, part, part.hint().getSparePermits());
      if (lane != null) {
        lacking.add(lane);
      }
    }
    LaneView wide =
        queue.isTeam()
            ? WideTurn.of(queue, parts.board().standingBy(), parts.loop().nowMs())
            : null;
    parts.board().saveFor(queue, wide);
    if (wide != null) {
      fits.check(wide);
    }
    // Whose turn it is can change with time alone.
    boolean unsettled = queue.isTeam() && (wide != null || !lacking.isEmpty());
    for (QueuePart from : List.copyOf(queue.parts())) {
      QueueHint own = from.hint();
      if (from.permits() > 0) {
        List<LaneView> others =
            lacking.stream().filter(lane -> lane.partition() != from.partition()).toList();
        unsettled |= !others.isEmpty();
        if (!others.isEmpty()
            && own.getPromisedPermits() == 0
            && parts.cluster().leadsHere(from.partition())
            && !(wide == null ? unstall(queue, from, others) : gather(queue, from, wide))) {
          review(queue, from, others);
        }
      }
    }
    keepIf(isCalled, called, queue);
    keepIf(unsettled && !isCalled, uncalled, queue);
    return unsettled;
  }

  /** Brings together the permits for one wide job. Returns whether that concerns this partition. */
  private boolean gather(QueueView team, QueuePart from, LaneView wide) {
    QueuePart to = team.part(wide);
    int missing = wide.slots() - to.hint().getSparePermits();
    if (missing > 0 && !from.equals(to)) {
      lend(team, from, to, Math.min(missing, from.permits()));
    }
    return missing > 0 || (from.equals(to) && -missing < wide.slots());
  }

  /**
   * In a narrow job's turn nothing is gathered, so a team that runs nothing would stay so if each
   * partition kept permits that are too few for its own next job. Returns whether it lent them.
   */
  private boolean unstall(QueueView queue, QueuePart from, List<LaneView> lacking) {
    if (!queue.isTeam() || queue.parts().stream().anyMatch(it -> it.hint().getRunningSlots() > 0)) {
      return false;
    }
    LaneView next = firstBeyond(queue, from, 0);
    Optional<LaneView> narrow =
        lacking.stream()
            .filter(lane -> lane.slots() == 1 && !isResting(queue, lane))
            .min(queue.claimOrder())
            .filter(_ -> next != null && next.slots() > from.permits());
    narrow.ifPresent(lane -> lend(queue, from, queue.part(lane), from.permits()));
    return narrow.isPresent();
  }

  private void review(QueueView queue, QueuePart from, List<LaneView> lacking) {
    QueueHint own = from.hint();
    LaneView next = firstBeyond(queue, from, 0);
    LaneView best =
        Collections.min(
            lacking,
            comparing((LaneView lane) -> isResting(queue, lane)).thenComparing(queue.claimOrder()));
    QueuePart to = queue.part(best);
    if (isAhead(queue, best, next)) {
      lend(queue, from, to, lack(queue, to, from.permits(), next));
      return;
    }
    long surplus = own.getSparePermits();
    for (LaneView lane : claimants(queue, from)) {
      if (surplus <= 0 || isAhead(queue, best, lane)) {
        break;
      }
      surplus -= from.claim(lane);
    }
    if (surplus > 0) {
      lend(queue, from, to, lack(queue, to, (int) surplus, null));
    }
  }

  /** In the order in which they should get its permits. */
  private Iterable<LaneView> claimants(QueueView queue, QueuePart part) {
    Iterable<LaneView> lanes = part.claimants();
    return Iterables.concat(
        Iterables.filter(lanes, lane -> !isResting(queue, lane)),
        Iterables.filter(lanes, lane -> isResting(queue, lane)));
  }

  private boolean isResting(QueueView queue, LaneView lane) {
    return queue.part(lane).isResting(lane, parts.loop().nowMs());
  }

  /** The first lane whose claim so many permits do not meet. */
  private @Nullable LaneView firstBeyond(QueueView queue, QueuePart part, long permits) {
    long spare = permits;
    for (LaneView lane : claimants(queue, part)) {
      spare -= part.claim(lane);
      if (spare < 0) {
        return lane;
      }
    }
    return null;
  }

  /** How many permits it lacks, up to a limit, for its jobs that are ahead of a rival. */
  private int lack(QueueView queue, QueuePart part, int limit, @Nullable LaneView rival) {
    long lack = -part.hint().getSparePermits();
    for (LaneView lane : claimants(queue, part)) {
      if (lack >= limit || !isAhead(queue, lane, rival)) {
        break;
      }
      lack += part.claim(lane);
    }
    return Math.clamp(lack, 1, limit);
  }

  private boolean isAhead(QueueView queue, LaneView first, @Nullable LaneView second) {
    if (second == null) {
      return true;
    }
    boolean secondRests = isResting(queue, second);
    return isResting(queue, first) == secondRests
        ? isMoreDeserving(queue, first, second)
        : secondRests;
  }

  private static boolean isMoreDeserving(QueueView queue, LaneView first, LaneView second) {
    int urgency = Integer.compare(first.priority(), second.priority());
    if (urgency != 0) {
      return urgency > 0;
    }
    return queue.isBelowShare(first, second)
        || (!queue.isBelowShare(second, first)
            && second.oldestMs() - first.oldestMs() > MUCH_OLDER_MS);
  }

  private void lend(QueueView queue, QueuePart from, QueuePart to, int permits) {
    Loan loan = new Loan(queue.name(), from.partition());
    if (inFlight.add(loan)) {
      LendPermits.Builder lend =
          LendPermits.newBuilder().setQueue(loan.queue).setTo(to.partition()).setCount(permits);
      Calls.whenDone(
          parts
              .partitions()
              .orderOnce(loan.from, Order.newBuilder().setLend(lend).build())
              .thenCompose(_ -> relay.flushTo(loan.from, to.partition())),
          _ -> {
            inFlight.remove(loan);
            reviewSoon(queue);
          },
          _ -> inFlight.remove(loan));
    }
  }

  private static void keepIf(boolean wanted, Set<QueueView> queues, QueueView queue) {
    if (wanted) {
      queues.add(queue);
    } else {
      queues.remove(queue);
    }
  }
}
