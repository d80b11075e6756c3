package squall.server.dispatch;

import java.util.Collections;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Shape;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.server.board.Board;
import squall.server.board.Fit;
import squall.server.board.Line;
import squall.server.board.Line.Rank;
import squall.server.board.ShapeGroup;
import squall.server.board.ThingShares;

/**
 * Decides which line a pull is served from: the best ranked that fits, with two exceptions for wide
 * jobs. A large hole goes to the widest job that is not far ahead of its turn, since a hole that is
 * split costs idle slots to rebuild. And when wide jobs fall behind, a few machines keep their
 * slots for them as they come free. So they do with resources, for jobs that use several. A second
 * run comes first within its priority, since a verdict and a machine wait for it. What a job needs
 * besides slots goes to whoever has the least of that: see {@link ThingShares}.
 */
final class Chooser {
  /** How long a new line of wide jobs waits for a hole to turn up by itself. */
  private static final int PATIENCE_MS = 1_000;

  /**
   * Or every server would at once keep a machine for one job, and narrower ones would have none.
   */
  private static final int LEFT_TO_OWN_SERVER_MS = 3_000;

  /** Within a queue, a line is far behind if it is older by this, and by a quarter of its age. */
  private static final int FAR_OLDER_MS = 30_000;

  /** Within a sweep, a line is far behind if its next job is longer by so many classes, or 40%. */
  private static final int FAR_LONGER = 4;

  /** One machine in this many may be kept for a shape, unless its jobs are more urgent. */
  private static final int MACHINES_PER_RESERVATION = 50;

  private final Board board;
  private final Loop loop;
  private final Predicate<Shape> heldBack;
  private final IntSupplier machines;
  private final Cluster cluster;
  private final Reservations<ShapeGroup> reservations;

  Chooser(
      Board board,
      Loop loop,
      Predicate<Shape> heldBack,
      IntSupplier machines,
      Cluster cluster,
      Consumer<Pull> serveAgain) {
    Consumer<Pull> unreserve = this::unreserve;
    reservations = new Reservations<>(loop, unreserve.andThen(serveAgain));
    this.heldBack = heldBack;
    this.board = board;
    this.loop = loop;
    this.machines = machines;
    this.cluster = cluster;
  }

  /** A line, and how many take turns for the pull's room, itself included. */
  record Choice(Line line, long rivals) {}

  /** Null if nothing fits, or if the pull is to keep its room for now. */
  @Nullable Choice choose(Pull pull) {
    Choice choice = board.search(() -> chooseAndSetApart(pull));
    pull.unsuited.clear();
    return choice;
  }

  private @Nullable Choice chooseAndSetApart(Pull pull) {
    Choice choice = chooseBesideKept(pull);
    for (Line line : pull.unsuited) {
      board.setApart(line, Objects.requireNonNull(line.lackedLabel(pull.labels)));
    }
    return choice;
  }

  private @Nullable Choice chooseBesideKept(Pull pull) {
    Line kept = pull.keptFor();
    Choice best = chooseInAllRoom(pull);
    if (kept == null || (best != null && pull.roomFor(best.line) > 0)) {
      return best;
    }
    return kept.hasAvailable() && pull.wouldTake(kept) && !heldBack.test(kept.key().getShape())
        ? new Choice(kept, 1)
        : pull.besideKept(kept, () -> chooseInAllRoom(pull));
  }

  private @Nullable Choice chooseInAllRoom(Pull pull) {
    Rank fitting = null;
    Rank widest = null;
    Rank tooWide = null;
    Rank secondRun = null;
    Rank shortOfResources = null;
    Rank keptFor = pull.awaitedForResources();
    long contenders = 0;
    Fit ifEmpty = pull.fitIfEmpty();
    for (ShapeGroup group : board.groupsFor(pull.traits, pull.machine.getSlots())) {
      Rank rank = pull.suits(group) && !heldBack.test(group.shape()) ? group.best(ifEmpty) : null;
      contenders += rank == null ? 0 : group.contenders();
      if (rank != null && pull.resourcesFor(group.shape()) == 0) {
        shortOfResources =
            pull.mayWaitFor(group.shape()) ? Rank.better(shortOfResources, rank) : shortOfResources;
        rank = null;
      } else if (rank != null
          && keptFor != null
          && shareAResource(rank, keptFor)
          && !isUrgent(rank, keptFor)) {
        rank = null;
      }
      boolean mayWait = !pull.oneOff && pull.mayWaitFor(group.shape());
      if (rank != null && !hasRoom(pull, rank)) {
        tooWide = mayWait ? Rank.better(tooWide, rank) : tooWide;
        rank = pull.roomFor(group.shape()) > 0 ? group.best(pull.fitNow()) : null;
      } else if (rank != null && mayWait && group.mostMemoryMib() > pull.freeMemoryMib()) {
        tooWide = Rank.better(tooWide, group.best(pull.fitOnlyIfEmpty()));
      }
      if (rank != null) {
        fitting = Rank.better(fitting, rank);
        secondRun = group.shape().hasPlacement() ? Rank.better(secondRun, rank) : secondRun;
        widest = widest == null || isWider(rank, widest) ? rank : widest;
      }
    }
    if (secondRun != null
        && fitting != null
        && !isUrgent(fitting, secondRun)
        && pull.awaited() == null) {
      return new Choice(secondRun.line(), 1);
    }
    Rank awaited = pull.awaited();
    if (awaited != null && (fitting == null || !isUrgent(fitting, awaited))) {
      if (!hasRoom(pull, awaited)) {
        return null;
      }
      unreserve(pull);
      return new Choice(awaited.line(), Math.max(1, contenders + awaited.line().siblings() - 1));
    }
    Rank chosen = keptFor != null ? fitting : decide(pull, fitting, widest, tooWide);
    if (chosen != null
        && shortOfResources != null
        && keptFor == null
        && !pull.oneOff
        && shareAResource(chosen, shortOfResources)
        && reserve(pull, shortOfResources, chosen)) {
      return chooseInAllRoom(pull);
    }
    if (chosen == null) {
      return null;
    }
    Line line = chosen.line();
    Line neediest = keptFor == null ? board.things().neediest(line, new Room(pull)) : line;
    return new Choice(neediest, contenders + line.siblings() - 1);
  }

  private final class Room implements ThingShares.Machine {
    private final Pull pull;

    Room(Pull pull) {
      this.pull = pull;
    }

    @Override
    public boolean takes(Line line) {
      Shape shape = line.key().getShape();
      return pull.roomFor(shape) > 0
          && pull.wouldTake(line)
          && !heldBack.test(shape)
          && pull.fitIfEmpty().allows(line);
    }

    @Override
    public boolean suits(ShapeGroup group) {
      return pull.suits(group);
    }

    @Override
    public Fit fit() {
      return pull.fitIfEmpty();
    }
  }

  private @Nullable Rank decide(
      Pull pull, @Nullable Rank fitting, @Nullable Rank widest, @Nullable Rank tooWide) {
    unreserve(pull);
    if (fitting == null || widest == null || (tooWide != null && reserve(pull, tooWide, fitting))) {
      return null;
    }
    return pull.oneOff || isFarBehind(pull, fitting, widest) ? fitting : widest;
  }

  void unreserve(Pull pull) {
    if (pull.reservedFor != null) {
      reservations.remove(pull);
      pull.reservedFor = null;
    }
  }

  private boolean reserve(Pull pull, Rank wide, Rank narrow) {
    Line line = wide.line();
    boolean overlooked = !line.wasServed() && loop.nowMs() - line.seenMs() > PATIENCE_MS;
    if (!isFarBehind(pull, wide, narrow) && !(overlooked && !isUrgent(narrow, wide))) {
      return false;
    }
    int servers = Math.max(1, cluster.members().size());
    if (!isUrgent(wide, narrow)
        && line.available() < servers
        && line.lanes().stream().noneMatch(lane -> cluster.leadsHere(lane.partition()))
        && line.noteWantsRoom(loop.nowMs()) < LEFT_TO_OWN_SERVER_MS) {
      return false;
    }
    long wanted = Math.ceilDiv(line.available(), servers);
    long allowed =
        isUrgent(wide, narrow)
            ? wanted
            : Math.min(wanted, Math.ceilDiv(machines.getAsInt(), MACHINES_PER_RESERVATION));
    if (!reservations.add(line.group(), pull, line, allowed)) {
      return false;
    }
    pull.reservedFor = line;
    return true;
  }

  /** Whether the first has so much the better claim that it should not wait for the second. */
  private boolean isFarBehind(Pull pull, Rank first, Rank second) {
    if (first.priority() != second.priority()) {
      return isUrgent(first, second);
    }
    Line line = first.line();
    if (!line.queue().equals(second.line().queue())) {
      return board.things().isFarBelow(line, second.line(), new Room(pull));
    }
    if (line.key().getSweep() != 0 && line.key().getSweep() == second.line().key().getSweep()) {
      return first.length() - second.length() >= FAR_LONGER;
    }
    long olderByMs = second.oldestMs() - first.oldestMs();
    boolean farOlder = olderByMs > Math.max(FAR_OLDER_MS, (loop.wallMs() - first.oldestMs()) / 4);
    boolean apart = line.key().getSweep() != second.line().key().getSweep();
    return apart ? board.grantsSinceServed(line) > passedOverLimit() : farOlder;
  }

  /** A sweep with lanes of its own may be passed over about once by each machine. */
  private long passedOverLimit() {
    return 8L * machines.getAsInt();
  }

  private static boolean shareAResource(Rank first, Rank second) {
    return !Collections.disjoint(
        first.line().key().getShape().getUseMap().keySet(),
        second.line().key().getShape().getUseMap().keySet());
  }

  private static boolean isUrgent(Rank first, Rank second) {
    return first.priority() > second.priority();
  }

  private static boolean isWider(Rank first, Rank second) {
    if (first.priority() != second.priority()) {
      return isUrgent(first, second);
    }
    return slots(first) != slots(second)
        ? slots(first) > slots(second)
        : first.compareTo(second) < 0;
  }

  private static int slots(Rank rank) {
    return rank.line().key().getShape().getSlots();
  }

  private static boolean hasRoom(Pull pull, Rank rank) {
    return pull.roomFor(rank.line().key().getShape()) > 0;
  }
}
