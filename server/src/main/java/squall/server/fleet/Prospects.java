package squall.server.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.JobSpec;
import squall.api.WorkerStatus;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.Line;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.dispatch.OtherMachines;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.Prospect;

/**
 * Says whether jobs would do better on the machines that are not slow. One rule decides both what a
 * slow machine takes and what it gives up: a job belongs elsewhere if its backlog is short and
 * others would start it soon. The front's loop owns it. See journal/slow-machines.md.
 */
public final class Prospects implements OtherMachines {
  /** A backlog is long if it lasts so many times as long as a job takes on the slow machine. */
  private static final int LONG_TO_TAKE = 2;

  private static final int LONG_TO_KEEP = 1;

  /** With less turnover, jobs would be moved off a machine only to be taken back. */
  private static final int TURNOVER_TO_MOVE = 4;

  /** The others may have reasons that no survey shows to leave a line where it is. */
  private static final long LONGEST_STANDSTILL_MS = 10 * 60_000;

  private static final long KEEP_MS = 1_000;
  private static final int MOST_KEPT = 4_096;

  /** A survey walks every session, so in each second it is asked only for so many. */
  private static final int SESSIONS_IN_SECOND = 50_000;

  private static final int MOST_IN_SECOND = 50;

  /** A large fleet's totals change slowly, so an answer is kept for 1 ms for so many sessions. */
  private static final int SESSIONS_IN_MS = 5;

  private record Known(Prospect prospect, long atMs) {}

  private final FrontParts parts;
  private final Sessions sessions;
  private final LongSupplier idleSlots;
  private final Survey<Shape, Prospect> survey;
  private final SequencedMap<Shape, Known> known = new LinkedHashMap<>();
  private final Map<Shape, CompletableFuture<Prospect>> asking = new HashMap<>();
  private long askedInSecond;
  private long second;

  /** How many jobs wait at each priority and above, as of a moment ago. */
  private final NavigableMap<Integer, Long> waitingFrom = new TreeMap<>();

  private long countedMs = Long.MIN_VALUE;

  /** {@code idleSlots} counts those of the whole fleet. */
  public Prospects(FrontParts parts, Sessions sessions, LongSupplier idleSlots) {
    this.parts = parts;
    this.sessions = sessions;
    this.idleSlots = idleSlots;
    Recent<Shape, Prospect> own = Recent.sliced(parts.loop(), sessions, this::count);
    survey = new Survey<>(parts, "prospect", Shape.parser(), Prospect.parser(), own);
  }

  @Override
  public boolean couldRun(Line line) {
    Prospect prospect = lastKnown(line.key().getShape());
    // Within a lease, the machines of a silent server have found another.
    return prospect == null
        || prospect.getMachines() > 0
        || (prospect.getIncomplete()
            && parts.loop().nowMs() - line.offeredMs() < parts.config().leaseMs());
  }

  @Override
  public boolean wouldBeSooner(Line line, int factor) {
    long stillMs = parts.loop().nowMs() - Math.max(line.seenMs(), line.leftMs());
    Shape shape = line.key().getShape();
    if (stillMs > LONGEST_STANDSTILL_MS
        || isLong(line.available(), line.queue(), shape, LONG_TO_TAKE * factor)) {
      return false;
    }
    Prospect prospect = lastKnown(shape);
    return prospect == null
        || prospect.getRoom() > 0
        || turnover(prospect, line.key().getPriority()) > 0;
  }

  /**
   * How many running jobs of a slow machine would soon start elsewhere, and should.
   *
   * @param batch that of one of them
   */
  CompletableFuture<Long> placesFor(JobSpec job, Shape shape, long batch, int factor) {
    QueueView queue = parts.board().queue(job.getQueue());
    if (queue == null || queue.policy().getHeld() || parts.board().braked()) {
      return completedFuture(0L);
    }
    long sweep = parts.board().linesOf(batch).isEmpty() ? 0 : batch;
    long waiting =
        queue.lines().stream()
            .filter(
                line ->
                    line.key().getSweep() == sweep && line.key().getPriority() == job.getPriority())
            .mapToLong(Line::available)
            .sum();
    if (isLong(waiting, queue, shape, LONG_TO_KEEP * factor)) {
      return completedFuture(0L);
    }
    return ask(rounded(shape))
        .thenApply(
            prospect -> {
              long turnover = turnover(prospect, job.getPriority());
              return prospect.getRoom() + (turnover >= TURNOVER_TO_MOVE ? turnover : 0);
            });
  }

  private boolean isLong(long waiting, QueueView queue, Shape shape, int waves) {
    return waiting
        >= waves * Math.max(1, queue.running() + idleSlots.getAsLong() / shape.getSlots());
  }

  /** More urgent jobs would take those places first. */
  private long turnover(Prospect prospect, int priority) {
    if (parts.loop().nowMs() >= countedMs + KEEP_MS) {
      countedMs = parts.loop().nowMs();
      waitingFrom.clear();
      for (QueueView queue : parts.board().queues()) {
        queue
            .lines()
            .forEach(it -> waitingFrom.merge(it.key().getPriority(), it.available(), Long::sum));
      }
      long sum = 0;
      for (var level : waitingFrom.descendingMap().entrySet()) {
        sum += level.getValue();
        level.setValue(sum);
      }
    }
    var above = waitingFrom.higherEntry(priority);
    return prospect.getTurnover() - (above == null ? 0 : above.getValue());
  }

  /** Asks again if that is old. A pull looks again at its next renewal. */
  private @Nullable Prospect lastKnown(Shape exact) {
    Shape shape = rounded(exact);
    Known last = known.get(shape);
    long ageMs = last == null ? Long.MAX_VALUE : parts.loop().nowMs() - last.atMs;
    if (ageMs > Math.max(KEEP_MS, sessions.count() / SESSIONS_IN_MS)) {
      var _ = ask(shape);
    }
    // The others may have been full then, and be idle now.
    return last == null || ageMs > KEEP_MS + 2L * sessions.speedEveryMs() ? null : last.prospect;
  }

  /** Jobs that differ a little in their memory share a survey. */
  private static Shape rounded(Shape shape) {
    int mib = shape.getMemoryMib();
    int step = Math.max(1, Integer.highestOneBit(mib) >>> 2);
    return mib % step == 0 ? shape : shape.toBuilder().setMemoryMib(mib - mib % step).build();
  }

  /** With too many questions, the answer is that there is no room. */
  private CompletableFuture<Prospect> ask(Shape shape) {
    CompletableFuture<Prospect> answer = asking.get(shape);
    if (answer != null) {
      return answer;
    }
    if (!mayAsk()) {
      return completedFuture(Prospect.getDefaultInstance());
    }
    answer = survey.ask(shape).thenApply(Prospects::sum);
    asking.put(shape, answer);
    Calls.whenDone(answer, prospect -> remember(shape, prospect), _ -> asking.remove(shape));
    return answer;
  }

  private boolean mayAsk() {
    long now = parts.loop().nowMs() / 1_000;
    askedInSecond = now == second ? askedInSecond : 0;
    second = now;
    long most = Math.clamp(SESSIONS_IN_SECOND / (1L + sessions.count()), 1, MOST_IN_SECOND);
    return askedInSecond++ < most;
  }

  private void remember(Shape shape, Prospect prospect) {
    asking.remove(shape);
    known.putLast(shape, new Known(prospect, parts.loop().nowMs()));
    if (known.size() > MOST_KEPT) {
      known.pollFirstEntry();
    }
  }

  private static Prospect sum(Survey.Results<Prospect> results) {
    Collection<Prospect> parts = results.answers().values();
    return Prospect.newBuilder()
        .setIncomplete(
            !results.silent().isEmpty() || parts.stream().anyMatch(Prospect::getIncomplete))
        .setMachines(parts.stream().mapToInt(Prospect::getMachines).sum())
        .setRoom(parts.stream().mapToLong(Prospect::getRoom).sum())
        .setTurnover(parts.stream().mapToLong(Prospect::getTurnover).sum())
        .build();
  }

  private CompletableFuture<Prospect> count(Shape shape) {
    Prospect.Builder sum = Prospect.newBuilder();
    DoubleSummaryStatistics freedSlots = new DoubleSummaryStatistics();
    return sessions
        .visitAlive(
            session -> {
              if (couldTake(session, shape)) {
                sum.setMachines(sum.getMachines() + 1);
                if (!session.speed().finding().isSlow()
                    && !session.pull().isKeptAbove(Integer.MIN_VALUE)) {
                  sum.setRoom(sum.getRoom() + session.pull().roomAfter(shape, List.of()));
                  freedSlots.accept(session.speed().turnover(parts.loop().nowMs()));
                }
              }
            })
        .thenApply(
            late ->
                sum.setIncomplete(late > 0)
                    .setTurnover((long) Math.ceil(freedSlots.getSum() / shape.getSlots()))
                    .build());
  }

  private static boolean couldTake(Session session, Shape shape) {
    WorkerStatus status = session.status();
    return session.takesJobs()
        && !status.getOnlySecondRuns()
        && status.getBarredSweepsCount() + status.getBarredQueuesCount() == 0
        && !(shape.getAvoids().getFirm()
            && shape.getAvoids().getWorker().equals(session.hello().getWorker()))
        && SurveyedMachines.lack(session, shape) == null;
  }
}
