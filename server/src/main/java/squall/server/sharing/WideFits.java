package squall.server.sharing;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import squall.core.proto.LaneKey;
import squall.server.FrontParts;
import squall.server.board.LaneView;
import squall.server.board.Line;
import squall.server.board.QueueView;
import squall.server.board.WideTurn;
import squall.server.call.Calls;
import squall.server.fleet.Recent;
import squall.server.fleet.Survey;
import squall.server.fleet.SurveyedMachines;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.WideQuestion;
import squall.server.proto.WideRoom;

/**
 * Keeps a team from leaving slots idle for a wide job that no machine can take. A line that fits no
 * machine has no turn. One that has had its permits together and found no room <i>stands by</i>:
 * its team's other jobs go on while a machine keeps room for it, and its turn returns once that has
 * enough. If the permits are then slow to come, the machine goes on with other work until they
 * have. The front's loop owns it.
 */
public final class WideFits {
  private static final int ANSWER_LASTS_MS = 10_000;

  /** Each question has every server look at all its machines. */
  private static final int PAUSE_MS = 200;

  private static final int ASK_AGAIN_MS = 1_000;

  /** Permits that have been together for this long are not just on their way to a grant. */
  private static final int UNTAKEN_MS = 300;

  /** For how long a machine that has the room waits idle for the permits. */
  private static final int IDLE_MS = 15_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** A line whose turn has lately come. */
  private static final class Watch {
    long checkedMs;
    long askedMs = Long.MIN_VALUE / 2;
    long togetherSinceMs = NEVER;
    long standingSinceMs = NEVER;
    long readySinceMs = NEVER;
  }

  private final FrontParts parts;
  private final Sessions sessions;
  private final Recent<LaneKey, WideRoom> rooms;
  private final Survey<WideQuestion, WideRoom> survey;

  /** The one that was asked about last comes last. */
  private final LinkedHashMap<Line, Watch> watches = new LinkedHashMap<>();

  private Consumer<QueueView> listener = _ -> {};
  private boolean stepping;

  public WideFits(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
    rooms = new Recent<>(parts.loop(), sessions, this::count);
    survey = new Survey<>(parts, "wide", WideQuestion.parser(), WideRoom.parser(), this::answer);
  }

  /** Is told of a team whose turns may have changed. */
  public void onChange(Consumer<QueueView> listener) {
    this.listener = listener;
  }

  /** Call it often while it is this lane's turn. */
  public void check(LaneView wide) {
    Watch watch = watch(wide.line());
    boolean together = wide.available() > 0;
    watch.togetherSinceMs = together ? Math.min(watch.togetherSinceMs, watch.checkedMs) : NEVER;
  }

  private Watch watch(Line line) {
    Watch watch = watches.computeIfAbsent(line, _ -> new Watch());
    watch.checkedMs = parts.loop().nowMs();
    if (!stepping) {
      stepping = true;
      parts.loop().execute(this::step);
    }
    return watch;
  }

  private void step() {
    long nowMs = parts.loop().nowMs();
    watches.forEach(this::endIfServed);
    watches.entrySet().removeIf(it -> isOver(it.getKey(), it.getValue(), nowMs));
    watches.entrySet().stream()
        .filter(it -> isDue(it.getKey(), it.getValue(), nowMs))
        .map(Map.Entry::copyOf)
        .findFirst()
        .ifPresent(it -> ask(it.getKey(), it.getValue(), nowMs));
    stepping = !watches.isEmpty();
    if (stepping) {
      parts.loop().schedule(PAUSE_MS, this::step);
    }
  }

  private void endIfServed(Line line, Watch watch) {
    if (line.leftMs() >= watch.standingSinceMs) {
      watch.standingSinceMs = NEVER;
      watch.readySinceMs = NEVER;
      line.notePermitsFarOff(false);
      line.noteKeepsPermits(false);
      line.noteUnfit(Long.MIN_VALUE);
      parts.board().setStandingBy(line, false);
    }
  }

  private boolean isOver(Line line, Watch watch, long nowMs) {
    return line.lanes().isEmpty()
        || (watch.standingSinceMs == NEVER && nowMs - watch.checkedMs > ANSWER_LASTS_MS);
  }

  private static boolean isDue(Line line, Watch watch, long nowMs) {
    boolean pressing = watch.standingSinceMs != NEVER || isUntaken(line, watch);
    return nowMs - watch.askedMs >= (pressing ? ASK_AGAIN_MS : ANSWER_LASTS_MS);
  }

  private static boolean isUntaken(Line line, Watch watch) {
    return Math.max(watch.togetherSinceMs, line.leftMs()) <= watch.checkedMs - UNTAKEN_MS;
  }

  private void ask(Line line, Watch watch, long nowMs) {
    watches.putLast(line, watch);
    watch.askedMs = nowMs;
    WideQuestion.Builder question = WideQuestion.newBuilder().setLine(line.key());
    if (watch.standingSinceMs != NEVER) {
      question.setStandingMs(nowMs - watch.standingSinceMs);
    }
    Calls.whenDone(
        survey.ask(question.build()),
        results -> hear(line, watch, results.answers().values()),
        _ -> {});
  }

  private void hear(Line line, Watch watch, Collection<WideRoom> answers) {
    long nowMs = parts.loop().nowMs();
    boolean fits = answers.stream().anyMatch(it -> it.getFitting() > 0);
    boolean ready = answers.stream().anyMatch(it -> it.getReady() > 0);
    if (fits && !ready && isUntaken(line, watch)) {
      standBy(watch, nowMs);
    }
    endIfServed(line, watch);
    boolean standing = watch.standingSinceMs != NEVER;
    if (standing && ready) {
      watch.readySinceMs = Math.min(watch.readySinceMs, nowMs);
    }
    // To give its turn up again would let the team and the machine miss each other for ever.
    boolean permitsFirst = watch.readySinceMs <= nowMs - IDLE_MS;
    line.notePermitsFarOff(permitsFirst && line.sharer().room() < line.key().getShape().getSlots());
    line.noteKeepsPermits(permitsFirst && fits);
    boolean rests =
        fits
            ? standing && !ready && !permitsFirst
            : answers.stream().anyMatch(it -> it.getMachines() > 0);
    line.noteUnfit(rests ? nowMs + ANSWER_LASTS_MS : Long.MIN_VALUE);
    parts.board().setStandingBy(line, standing && WideTurn.isInLine(line, nowMs));
    if (line.sharer().isTeam()) {
      listener.accept(line.sharer());
    }
  }

  /** The others hear of it by the next question, since they may never see the permits together. */
  private static void standBy(Watch watch, long sinceMs) {
    if (watch.standingSinceMs == NEVER) {
      watch.standingSinceMs = sinceMs;
      watch.togetherSinceMs = NEVER;
      watch.askedMs = Long.MIN_VALUE / 2;
    }
  }

  private CompletableFuture<WideRoom> answer(WideQuestion question) {
    Line line = parts.board().line(question.getLine());
    long sinceMs = parts.loop().nowMs() - question.getStandingMs();
    if (line != null && question.hasStandingMs() && sinceMs > line.leftMs()) {
      standBy(watch(line), sinceMs);
    }
    return rooms.apply(question.getLine());
  }

  private WideRoom count(LaneKey key) {
    List<Session> alive = sessions.alive().toList();
    List<Session> fitting =
        alive.stream().filter(it -> SurveyedMachines.lack(it, key.getShape()) == null).toList();
    Line line = parts.board().line(key);
    long ready =
        line == null
            ? 0
            : fitting.stream().filter(it -> it.takesJobs() && it.pull().wouldTake(line)).count();
    return WideRoom.newBuilder()
        .setMachines(alive.size())
        .setFitting(fitting.size())
        .setReady((int) ready)
        .build();
  }
}
