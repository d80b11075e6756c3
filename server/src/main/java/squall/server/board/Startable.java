package squall.server.board;

import static java.util.stream.Collectors.groupingBy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ToDoubleFunction;

/**
 * The jobs that would start if there were machines for them. Where a sweep's cap, a pool, a queue's
 * cap or a team's limit has too little room for its lines, each counts for its part of that room.
 */
public final class Startable {
  /** Only the lines that one of those has cut down. */
  private final Map<Line, Double> limited = new HashMap<>();

  private Startable() {}

  /** Visits each line that has any, with their number. */
  public static void forEach(Board board, ObjDoubleConsumer<Line> visitor) {
    Startable startable = new Startable();
    board.queues().forEach(startable::limitSweeps);
    for (QueueView pool : board.pools()) {
      startable.limit(
          pool.lines,
          line -> Math.min(startable.jobs(line), (double) line.queue().room()),
          pool.room());
    }
    for (QueueView queue : board.queues()) {
      if (queue.room() != Long.MAX_VALUE) {
        startable.limit(queue.lines, startable::jobs, queue.room());
      }
    }
    board.teams().stream()
        .filter(team -> team.room() != Long.MAX_VALUE)
        .forEach(startable::limitTeam);
    for (QueueView queue : board.queues()) {
      for (Line line : queue.lines) {
        double jobs = startable.jobs(line);
        if (jobs > 0) {
          visitor.accept(line, jobs);
        }
      }
    }
  }

  private void limitTeam(QueueView team) {
    team.lines.stream()
        .filter(line -> team.bars(line.key.getShape().getSlots()))
        .forEach(line -> limited.put(line, 0.0));
    double part =
        part(team.lines, line -> jobs(line) * line.key.getShape().getSlots(), team.room());
    team.lines.forEach(line -> limited.put(line, part * jobs(line)));
  }

  private void limitSweeps(QueueView queue) {
    if (queue.sweepTurns.isEmpty()) {
      return;
    }
    Map<Long, List<Line>> capped =
        queue.lines.stream()
            .filter(line -> sweepRoom(line) != Long.MAX_VALUE)
            .collect(groupingBy(line -> line.key.getSweep()));
    capped.values().forEach(lines -> limit(lines, this::jobs, sweepRoom(lines.getFirst())));
  }

  /** A capped sweep is in one partition. */
  private static long sweepRoom(Line line) {
    return line.lanes.getFirst().sweepRoom;
  }

  private void limit(Collection<Line> lines, ToDoubleFunction<Line> jobs, long room) {
    double part = part(lines, jobs, room);
    lines.forEach(line -> limited.put(line, part * jobs.applyAsDouble(line)));
  }

  private static double part(Collection<Line> lines, ToDoubleFunction<Line> jobs, long room) {
    double all = lines.stream().mapToDouble(jobs).sum();
    return all <= (double) room ? 1 : (double) room / all;
  }

  private double jobs(Line line) {
    Double jobs = limited.get(line);
    return jobs == null ? (double) line.startable : jobs;
  }
}
