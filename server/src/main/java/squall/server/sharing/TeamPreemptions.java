package squall.server.sharing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import squall.api.MakeWay;
import squall.api.Preemptible;
import squall.server.FrontParts;
import squall.server.board.Line;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.fleet.Survey;
import squall.server.fleet.SurveyedMachines;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.TeamNeed;
import squall.server.proto.TeamOpenings;
import squall.server.proto.TeamVictims;

/**
 * Makes room under a team's limit for its jobs that preempt. These can have no lease until victims
 * have given up their permits, so the victims go first. Meanwhile their machines keep the room, and
 * the team keeps the permits. All servers rank all victims alike, and each stops those that it has.
 * The front's loop owns it.
 */
final class TeamPreemptions {
  /** The time for a worker's status to show its victims, and for their permits to be used. */
  private static final int LINGER_MS = 2_000;

  /** As a priority in a worker's status. */
  private static final int GOING = Integer.MIN_VALUE;

  private static final Comparator<TeamVictims> CHEAPEST_FIRST =
      comparingInt(TeamVictims::getPriority).thenComparing(TeamVictims::getElsewhere);

  private record Candidate(Session session, TeamVictims victims) {}

  /** What one worker has been told to free for one line. */
  private static final class Order {
    long slots;
    long endsMs;
  }

  private final FrontParts parts;
  private final Sessions sessions;
  private final ToLongFunction<Line> openings;
  private final Survey<TeamNeed, TeamOpenings> survey;
  private final Set<Line> surveyed = new HashSet<>();
  private final Map<Line, Map<Session, Order>> orders = new LinkedHashMap<>();

  /** Until when their teams keep permits for these, as some server's victims are making way. */
  private final Map<Line, Long> savedUntilMs = new LinkedHashMap<>();

  /** {@code openings} counts a line's jobs that this server's machines could take. */
  TeamPreemptions(FrontParts parts, Sessions sessions, ToLongFunction<Line> openings) {
    this.parts = parts;
    this.sessions = sessions;
    this.openings = openings;
    survey =
        new Survey<>(
            parts,
            "preempt-in-team",
            TeamNeed.parser(),
            TeamOpenings.parser(),
            it -> completedFuture(answer(it)));
  }

  /** Whether its team's limit keeps some of its jobs waiting, or victims are still going. */
  boolean concerns(Line line) {
    QueueView team = line.sharer();
    return team.isTeam()
        && team.policy().getMaxRunning() >= slots(line)
        && (line.startableButForTeam() > team.room() / slots(line) || orders.containsKey(line));
  }

  void consider(Line line) {
    if ((orders.containsKey(line) || !candidates(line).isEmpty()) && surveyed.add(line)) {
      Calls.whenDone(
          survey.ask(need(line), Preemptions.SURVEY_PATIENCE_MS),
          results -> {
            surveyed.remove(line);
            serve(line, results.answers());
          },
          _ -> surveyed.remove(line));
    }
  }

  /** Ends what has served its purpose. Call it often, and after the last such line has gone. */
  void expire() {
    long nowMs = parts.loop().nowMs();
    orders.forEach(
        (line, own) ->
            own.entrySet().removeIf(it -> ends(line, it.getKey(), it.getValue(), nowMs)));
    orders.values().removeIf(Map::isEmpty);
    Map<QueueView, Integer> priorities = new LinkedHashMap<>();
    savedUntilMs.keySet().forEach(line -> priorities.put(line.sharer(), Integer.MIN_VALUE));
    savedUntilMs
        .entrySet()
        .removeIf(it -> it.getValue() < nowMs || it.getKey().startableButForTeam() == 0);
    savedUntilMs.keySet().forEach(it -> priorities.merge(it.sharer(), priority(it), Math::max));
    priorities.forEach(parts.board()::saveForUrgent);
  }

  private static boolean ends(Line line, Session session, Order order, long nowMs) {
    order.endsMs = going(session, line) > 0 ? nowMs + LINGER_MS : order.endsMs;
    boolean ends = order.endsMs < nowMs || session.isClosed() || line.lanes().isEmpty();
    if (ends && line.equals(session.pull().keptFor())) {
      session.pull().keepFor(null, 0);
    }
    return ends;
  }

  private TeamNeed need(Line line) {
    return TeamNeed.newBuilder().setLine(line.key()).setMakingWay(orders.containsKey(line)).build();
  }

  private TeamOpenings answer(TeamNeed need) {
    Line line = parts.board().line(need.getLine());
    if (line == null || !line.sharer().isTeam()) {
      return TeamOpenings.getDefaultInstance();
    }
    if (need.getMakingWay()) {
      savedUntilMs.put(line, parts.loop().nowMs() + LINGER_MS / 2);
      expire();
    }
    Map<TeamVictims, Long> slots = new TreeMap<>(CHEAPEST_FIRST);
    candidates(line).forEach(it -> slots.merge(it.victims, it.victims.getSlots(), Long::sum));
    TeamOpenings.Builder answer =
        TeamOpenings.newBuilder()
            .setJobs(openings.applyAsLong(line))
            .setSlotsGoing(
                orders.getOrDefault(line, Map.of()).values().stream()
                    .mapToLong(it -> it.slots)
                    .sum());
    slots.forEach((alike, sum) -> answer.addVictims(alike.toBuilder().setSlots(sum)));
    return answer.build();
  }

  /** Of equal victims, those at the server whose name comes first go. */
  private void serve(Line line, Map<String, TeamOpenings> answers) {
    if (!concerns(line)) {
      return;
    }
    long lacking = lacking(line, List.copyOf(answers.values()));
    long own = 0;
    Map<Session, Long> ordered = ordered(line);
    for (Candidate next : candidates(line)) {
      long ahead = own;
      for (var server : answers.entrySet()) {
        int byName = server.getKey().compareTo(parts.cluster().self());
        for (TeamVictims others : server.getValue().getVictimsList()) {
          int order = CHEAPEST_FIRST.compare(others, next.victims);
          ahead += byName != 0 && (order == 0 ? byName : order) < 0 ? others.getSlots() : 0;
        }
      }
      if (ahead >= lacking) {
        break;
      }
      long slots = Math.min(lacking - ahead, next.victims.getSlots());
      order(line, next, slots, ordered.merge(next.session, slots, Long::sum));
      own += next.victims.getSlots();
    }
    if (own > 0) {
      var _ = survey.ask(need(line), Preemptions.SURVEY_PATIENCE_MS);
    }
  }

  /** The slots still to be freed. None go for a job that would lack a machine, or more of them. */
  private static long lacking(Line line, List<TeamOpenings> answers) {
    QueueView team = line.sharer();
    long free = team.policy().getMaxRunning() - team.runningSlots();
    long victims = 0;
    long places = 0;
    for (TeamOpenings answer : answers) {
      free += answer.getSlotsGoing();
      victims += answer.getVictimsList().stream().mapToLong(TeamVictims::getSlots).sum();
      places += answer.getJobs();
    }
    long jobs =
        Math.min(Math.min(line.startableButForTeam(), places), (free + victims) / slots(line));
    return jobs <= 0 ? 0 : jobs * slots(line) - free;
  }

  private void order(Line line, Candidate candidate, long slots, long inAll) {
    Session session = candidate.session;
    Order order =
        orders
            .computeIfAbsent(line, _ -> new LinkedHashMap<>())
            .computeIfAbsent(session, _ -> new Order());
    order.slots += slots;
    order.endsMs = parts.loop().nowMs() + LINGER_MS;
    Line kept = session.pull().keptFor();
    if (!candidate.victims.getElsewhere() && (kept == null || kept.equals(line))) {
      session.pull().keepFor(line, Math.ceilDiv(order.slots, slots(line)));
    }
    session.order(
        MakeWay.newBuilder()
            .setQueuePrefix(line.sharer().policy().getQueuePrefix())
            .setPriority(priority(line))
            .setSlots(Ints.saturatedCast(inAll))
            .build());
  }

  /** By worker: the slots that it has been told to free for any line of that team. */
  private Map<Session, Long> ordered(Line line) {
    Map<Session, Long> slots = new HashMap<>();
    orders.forEach(
        (other, own) -> {
          if (other.sharer().equals(line.sharer())) {
            own.forEach((session, order) -> slots.merge(session, order.slots, Long::sum));
          }
        });
    return slots;
  }

  /** Cheapest first. It leaves out those that have been told to go, and still show in a status. */
  private List<Candidate> candidates(Line line) {
    Map<Session, Long> ordered = ordered(line);
    List<Candidate> candidates = new ArrayList<>();
    for (Session session : sessions.alive().toList()) {
      long unshown = Math.max(0, ordered.getOrDefault(session, 0L) - going(session, line));
      for (Preemptible level : session.status().getPreemptibleList()) {
        boolean mayGo = level.getPriority() != GOING && level.getPriority() < priority(line);
        long slots = mayGo ? slotsInTeam(level, line) : 0;
        if (slots > unshown) {
          TeamVictims.Builder victims =
              TeamVictims.newBuilder()
                  .setPriority(level.getPriority())
                  .setElsewhere(SurveyedMachines.lack(session, line.key().getShape()) != null)
                  .setSlots(slots - unshown);
          candidates.add(new Candidate(session, victims.build()));
        }
        unshown = Math.max(0, unshown - slots);
      }
    }
    candidates.sort(comparing(Candidate::victims, CHEAPEST_FIRST));
    return candidates;
  }

  private static long going(Session session, Line line) {
    List<Preemptible> levels = session.status().getPreemptibleList();
    return !levels.isEmpty() && levels.getFirst().getPriority() == GOING
        ? slotsInTeam(levels.getFirst(), line)
        : 0;
  }

  private static long slotsInTeam(Preemptible level, Line line) {
    String prefix = line.sharer().policy().getQueuePrefix();
    return level.getSlotsByQueueMap().entrySet().stream()
        .filter(queue -> !prefix.isEmpty() && queue.getKey().startsWith(prefix))
        .mapToLong(queue -> Integer.toUnsignedLong(queue.getValue()))
        .sum();
  }

  private static int slots(Line line) {
    return line.key().getShape().getSlots();
  }

  private static int priority(Line line) {
    return line.key().getPriority();
  }
}
