package squall.server.sharing;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import squall.api.MakeWay;
import squall.api.Preemptible;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.Line;
import squall.server.board.QueueView;
import squall.server.call.Calls;
import squall.server.dispatch.Pull;
import squall.server.fleet.Survey;
import squall.server.fleet.SurveyedMachines;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.Opening;
import squall.server.proto.TeamNeed;
import squall.server.proto.TeamOpenings;
import squall.server.proto.TeamVictims;
import squall.server.sharing.Preemptions.Option;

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
  private final Function<Line, List<Option>> openings;
  private final FailedStarts failedStarts = new FailedStarts();
  private final Survey<TeamNeed, TeamOpenings> survey;
  private final Set<Line> surveyed = new HashSet<>();
  private final Map<Line, Map<Session, Order>> orders = new LinkedHashMap<>();

  /** Until when their teams keep permits for these, as some server's victims are making way. */
  private final Map<Line, Long> savedUntilMs = new LinkedHashMap<>();

  /** Those of them for which their victims' machines keep the room. */
  private final Set<Line> withRoom = new HashSet<>();

  /** The machines on which other teams' jobs are making way for these at the same time. */
  private final Map<Line, List<Session>> cleared = new LinkedHashMap<>();

  /**
   * {@code openings} says where this server's machines could take a line's jobs, cheapest first.
   */
  TeamPreemptions(FrontParts parts, Sessions sessions, Function<Line, List<Option>> openings) {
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

  /** If so, its permits may come a moment before that room is offered, and nobody else need go. */
  boolean keepsRoomFor(Line line) {
    return withRoom.contains(line);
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
    withRoom.retainAll(savedUntilMs.keySet());
    for (Line line : List.copyOf(cleared.keySet())) {
      if (!savedUntilMs.containsKey(line)) {
        requireNonNull(cleared.remove(line)).forEach(session -> stopKeeping(session, line));
      }
    }
  }

  private static boolean ends(Line line, Session session, Order order, long nowMs) {
    order.endsMs = going(session, line) > 0 ? nowMs + LINGER_MS : order.endsMs;
    boolean ends = order.endsMs < nowMs || session.isClosed() || line.lanes().isEmpty();
    if (ends) {
      stopKeeping(session, line);
    }
    return ends;
  }

  private static void stopKeeping(Session session, Line line) {
    if (line.equals(session.pull().keptFor())) {
      session.pull().keepFor(null, 0);
    }
  }

  private TeamNeed need(Line line) {
    return TeamNeed.newBuilder()
        .setLine(line.key())
        .setMakingWay(orders.containsKey(line))
        .setKeepsRoom(
            orders.getOrDefault(line, Map.of()).keySet().stream()
                .anyMatch(session -> line.equals(session.pull().keptFor())))
        .build();
  }

  private TeamOpenings answer(TeamNeed need) {
    Line line = parts.board().line(need.getLine());
    if (line == null || !line.sharer().isTeam()) {
      return TeamOpenings.getDefaultInstance();
    }
    if (need.getMakingWay()) {
      if (savedUntilMs.put(line, parts.loop().nowMs() + LINGER_MS / 2) == null) {
        failedStarts.noteEviction(setupKey(line), parts.loop().nowMs());
      }
      if (need.getKeepsRoom()) {
        withRoom.add(line);
      }
      clear(line, need.getClearOrDefault(parts.cluster().self(), 0));
      expire();
    }
    Map<TeamVictims, Long> slots = new TreeMap<>(CHEAPEST_FIRST);
    candidates(line).forEach(it -> slots.merge(it.victims, it.victims.getSlots(), Long::sum));
    TeamOpenings.Builder answer =
        TeamOpenings.newBuilder()
            .setOpenings(Preemptions.openings(openings.apply(line)))
            .setSetupFailed(
                anyMachine(line, it -> it.pull().lack(line.key().getShape()) == Pull.Lack.SETUP))
            .setSetupPassed(
                anyMachine(line, it -> it.status().getPassedSetupsList().contains(setupKey(line))))
            .setSlotsGoing(
                orders.getOrDefault(line, Map.of()).values().stream()
                    .mapToLong(it -> it.slots)
                    .sum());
    slots.forEach((alike, sum) -> answer.addVictims(alike.toBuilder().setSlots(sum)));
    return answer.build();
  }

  private boolean anyMachine(Line line, Predicate<Session> test) {
    return !setupKey(line).isEmpty() && sessions.alive().anyMatch(test);
  }

  /**
   * Has machines free slots for so many jobs now, or they would begin only when the permits come.
   */
  private void clear(Line line, long jobs) {
    if (jobs == 0 || cleared.containsKey(line)) {
      return;
    }
    Map<Session, Long> chosen = new LinkedHashMap<>();
    long left = jobs;
    for (Option option : openings.apply(line)) {
      long here = Math.min(left, option.opening().getJobs());
      if (here > 0) {
        chosen.merge(option.session(), here, Long::sum);
      }
      left -= here;
    }
    chosen.entrySet().removeIf(it -> !lacksOnlySlots(it.getKey().pull(), line, it.getValue()));
    chosen.forEach(
        (session, here) -> {
          session.pull().keepFor(line, here);
          long slots = here * slots(line) - session.pull().freeSlots();
          session.order(
              MakeWay.newBuilder()
                  .setPriority(priority(line))
                  .setSlots(Ints.saturatedCast(slots))
                  .build());
        });
    cleared.put(line, List.copyOf(chosen.keySet()));
  }

  /** An order names only slots, so for anything else the worker must see the lease. */
  private static boolean lacksOnlySlots(Pull pull, Line line, long jobs) {
    Shape shape = line.key().getShape();
    return pull.keptFor() == null
        && pull.freeSlots() < jobs * slots(line)
        && pull.resourcesFor(shape) >= jobs
        && pull.freeMemoryMib() >= jobs * Integer.toUnsignedLong(shape.getMemoryMib());
  }

  /**
   * By server: the jobs that will lack a machine, if all victims are on machines that none fits.
   */
  private static Map<String, Long> toClear(long jobs, Map<String, TeamOpenings> answers) {
    Map<String, Long> byServer = new TreeMap<>();
    List<Map.Entry<String, Opening>> openings = new ArrayList<>();
    for (var server : new TreeMap<>(answers).entrySet()) {
      TeamOpenings answer = server.getValue();
      if (answer.getSlotsGoing() > 0
          || !answer.getVictimsList().stream().allMatch(TeamVictims::getElsewhere)) {
        return byServer;
      }
      answer
          .getOpenings()
          .getOpeningsList()
          .forEach(it -> openings.add(Map.entry(server.getKey(), it)));
    }
    openings.sort(Map.Entry.comparingByValue(Preemptions.CHEAPEST_FIRST));
    long left = jobs;
    for (var opening : openings) {
      long here = Math.min(left, opening.getValue().getJobs());
      byServer.merge(opening.getKey(), here, Long::sum);
      left -= here;
    }
    return byServer;
  }

  /** Of equal victims, those at the server whose name comes first go. */
  private void serve(Line line, Map<String, TeamOpenings> answers) {
    if (!concerns(line)) {
      return;
    }
    if (answers.values().stream().anyMatch(TeamOpenings::getSetupPassed)) {
      failedStarts.notePass(setupKey(line));
    } else if (answers.values().stream().anyMatch(TeamOpenings::getSetupFailed)) {
      failedStarts.noteFailure(setupKey(line));
    }
    if (failedStarts.pauses(setupKey(line), parts.loop().nowMs())) {
      return;
    }
    long free = freeSlots(line, answers.values());
    long jobs = startable(line, free, answers.values());
    long lacking = jobs <= 0 ? 0 : jobs * slots(line) - free;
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
      TeamNeed need = need(line).toBuilder().putAllClear(toClear(jobs, answers)).build();
      var _ = survey.ask(need, Preemptions.SURVEY_PATIENCE_MS);
    }
  }

  /** Those that the team has under its limit, or soon will. */
  private static long freeSlots(Line line, Collection<TeamOpenings> answers) {
    QueueView team = line.sharer();
    return team.policy().getMaxRunning()
        - team.runningSlots()
        + answers.stream().mapToLong(TeamOpenings::getSlotsGoing).sum();
  }

  /**
   * How many of its jobs could start. No victim goes for one that would lack a machine, or more.
   */
  private static long startable(Line line, long freeSlots, Collection<TeamOpenings> answers) {
    long victims = 0;
    long places = 0;
    for (TeamOpenings answer : answers) {
      victims += answer.getVictimsList().stream().mapToLong(TeamVictims::getSlots).sum();
      places += answer.getOpenings().getOpeningsList().stream().mapToLong(Opening::getJobs).sum();
    }
    return Math.min(
        Math.min(line.startableButForTeam(), places), (freeSlots + victims) / slots(line));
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

  private static String setupKey(Line line) {
    return line.key().getShape().getSetupKey();
  }

  private static int priority(Line line) {
    return line.key().getPriority();
  }
}
