package squall.server.sharing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import squall.api.Preemptible;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.Line;
import squall.server.call.Calls;
import squall.server.dispatch.Pull;
import squall.server.fleet.Survey;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.Need;
import squall.server.proto.Opening;
import squall.server.proto.Openings;

/**
 * Leases jobs that preempt to full machines, whose workers then choose the victims. A server leaves
 * a job to another that has free room for it, or less urgent victims. Servers may ask for the same
 * job, and only one is granted it, so none of this needs to be exact. The front's loop owns it.
 */
public final class Preemptions {
  private static final int STEP_MS = 100;

  /** A server that has just frozen must not hold urgent work up. */
  static final int SURVEY_PATIENCE_MS = 300;

  /** How many workers a step looks at, counting each once for every need, before it stops. */
  private static final int LOOKS_IN_STEP = 10_000;

  /** As the priority of an opening's victims, when there need be none. */
  private static final long FREE = Long.MIN_VALUE;

  static final Comparator<Opening> CHEAPEST_FIRST =
      comparingLong(Opening::getVictimPriority).thenComparingLong(Opening::getVictimSlots);

  record Option(Session session, Opening opening) {
    Pull pull() {
      return session.pull();
    }
  }

  private final FrontParts parts;
  private final Sessions sessions;
  private final Survey<Need, Openings> survey;
  private final ArrayDeque<Runnable> round = new ArrayDeque<>();
  private final TeamPreemptions inTeams;
  private final Set<Need> surveyed = new HashSet<>();
  private boolean stepping;

  public Preemptions(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
    inTeams = new TeamPreemptions(parts, sessions, this::optionsInTeam);
    survey =
        new Survey<>(
            parts,
            "preempt",
            Need.parser(),
            Openings.parser(),
            it -> completedFuture(openings(options(it))));
  }

  public void start() {
    parts.board().onPreempting(() -> stepSoon(1));
  }

  private void stepSoon(int steps) {
    if (!stepping) {
      stepping = true;
      parts.loop().schedule((long) STEP_MS * steps, this::step);
    }
  }

  private void step() {
    stepping = false;
    inTeams.expire();
    if (round.isEmpty()) {
      List<Line> lines =
          parts.board().preempting().stream()
              .filter(line -> !parts.store().health().holdsBack(line.key().getShape()))
              .toList();
      lines.stream()
          .filter(Line::hasAvailable)
          .map(Preemptions::need)
          .distinct()
          .sorted(comparingInt(Need::getPriority).reversed())
          .forEach(need -> round.add(() -> consider(need)));
      lines.stream()
          .filter(inTeams::concerns)
          .sorted(comparing(Line::rank))
          .forEach(line -> round.add(() -> inTeams.consider(line)));
    }
    int looks = 0;
    while (looks < LOOKS_IN_STEP && !round.isEmpty()) {
      looks += sessions.count() + parts.board().preempting().size();
      round.remove().run();
    }
    if (!parts.board().preempting().isEmpty()) {
      stepSoon(Math.clamp(looks / LOOKS_IN_STEP, 1, 3));
    }
  }

  private void consider(Need need) {
    if (!options(need).isEmpty() && surveyed.add(need)) {
      Calls.whenDone(
          survey.ask(need, SURVEY_PATIENCE_MS),
          results -> {
            surveyed.remove(need);
            results.answers().remove(parts.cluster().self());
            serve(need, results.answers().values());
          },
          _ -> surveyed.remove(need));
    }
  }

  private void serve(Need need, Collection<Openings> elsewhere) {
    List<Line> lines = lines(need);
    var others =
        new ArrayDeque<>(
            elsewhere.stream()
                .flatMap(openings -> openings.getOpeningsList().stream())
                .sorted(CHEAPEST_FIRST)
                .toList());
    long left = available(lines);
    for (Option option : options(need)) {
      while (!others.isEmpty() && CHEAPEST_FIRST.compare(others.getFirst(), option.opening) < 0) {
        left -= others.remove().getJobs();
      }
      for (long jobs = Math.min(left, option.opening.getJobs()); jobs > 0; ) {
        Line next =
            lines.stream()
                .filter(it -> it.hasAvailable() && option.pull().admits(it))
                .min(comparing(Line::rank))
                .orElse(null);
        if (next == null) {
          break;
        }
        int asked = sessions.dispatcher().askBeyondRoom(option.pull(), next, jobs);
        if (asked == 0) {
          return;
        }
        jobs -= asked;
        left -= asked;
      }
      if (left <= 0) {
        return;
      }
    }
  }

  /** What this server would do with such jobs, with alike openings counted together. */
  static Openings openings(List<Option> options) {
    Openings.Builder openings = Openings.newBuilder();
    Opening.Builder last = null;
    for (Option option : options) {
      if (last != null && CHEAPEST_FIRST.compare(last.build(), option.opening) == 0) {
        last.setJobs(last.getJobs() + option.opening.getJobs());
      } else {
        last = openings.addOpeningsBuilder().mergeFrom(option.opening);
      }
    }
    return openings.build();
  }

  /** As {@link #options}, though the line has no permits. */
  private List<Option> optionsInTeam(Line line) {
    Need need = need(line);
    List<Option> options = new ArrayList<>();
    sessions.alive().filter(Session::takesJobs).forEach(it -> addOptions(it, need, options));
    options.sort(comparing(Option::opening, CHEAPEST_FIRST));
    return options;
  }

  /** Cheapest first. None unless this server could ask for such a job now. */
  private List<Option> options(Need need) {
    List<Option> options = new ArrayList<>();
    List<Line> lines = lines(need).stream().filter(Line::hasAvailable).toList();
    if (!lines.isEmpty()) {
      sessions
          .alive()
          .filter(it -> it.takesJobs() && lines.stream().anyMatch(it.pull()::admits))
          .forEach(it -> addOptions(it, need, options));
    }
    options.sort(comparing(Option::opening, CHEAPEST_FIRST));
    return options;
  }

  /** A machine has one for its free room, and one for each priority that would add to that. */
  private static void addOptions(Session session, Need need, List<Option> options) {
    Pull pull = session.pull();
    Shape shape = need.getShape();
    List<Preemptible> levels = session.status().getPreemptibleList();
    int lower = 0;
    while (lower < levels.size() && levels.get(lower).getPriority() < need.getPriority()) {
      lower++;
    }
    if ((lower == 0 && pull.freeSlots() <= 0)
        || pull.lack(shape) != null
        || pull.isKeptAbove(need.getPriority())) {
      return;
    }
    long counted = 0;
    for (int going = 0; going <= lower; going++) {
      long jobs = pull.roomAfter(shape, levels.subList(0, going));
      if (jobs > counted) {
        long idleSlots = counted == 0 ? Math.clamp(pull.freeSlots(), 0, shape.getSlots()) : 0;
        Opening.Builder opening =
            Opening.newBuilder()
                .setVictimPriority(going == 0 ? FREE : levels.get(going - 1).getPriority())
                .setVictimSlots(going == 0 ? 0 : shape.getSlots() - idleSlots)
                .setJobs(jobs - counted);
        options.add(new Option(session, opening.build()));
        counted = jobs;
      }
    }
  }

  private List<Line> lines(Need need) {
    return parts.board().preempting().stream()
        .filter(line -> line.key().getPriority() == need.getPriority())
        .filter(line -> line.key().getShape().equals(need.getShape()))
        .filter(line -> !inTeams.keepsRoomFor(line))
        .toList();
  }

  private static long available(List<Line> lines) {
    return lines.stream().mapToLong(Line::available).sum();
  }

  private static Need need(Line line) {
    return Need.newBuilder()
        .setPriority(line.key().getPriority())
        .setShape(line.key().getShape())
        .build();
  }
}
