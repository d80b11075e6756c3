package squall.cli.submit;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Plays a sweep on paper, longest job first. A job takes its share of a machine, and the machines
 * are one pool of such shares. Jobs that are alike start together, so millions cost little more
 * than their kinds do.
 */
final class Timetable {
  /** Shares such as thirds do not add up exactly. */
  private static final double ROUNDING = 1e-6;

  /**
   * @param machineMs with each machine given back once the rest can hold the running jobs
   */
  record Course(long machines, long finishMs, double machineMs) {}

  /** {@code room} of them fill a machine. */
  private record Kind(long runMs, int room) {}

  /** Shares of machines, and the jobs that hold them. */
  private record Held(double machines, long jobs) {
    Held plus(Held other) {
      return new Held(machines + other.machines, jobs + other.jobs);
    }
  }

  private final NavigableMap<Kind, Long> kinds =
      new TreeMap<>(Comparator.comparingLong(Kind::runMs).reversed().thenComparingInt(Kind::room));
  private final long mostAtOnce;

  Timetable(long mostAtOnce) {
    this.mostAtOnce = mostAtOnce;
  }

  void add(long runMs, int room, long jobs) {
    kinds.merge(new Kind(runMs, room), jobs, Long::sum);
  }

  /** With the fewest machines that end it within that time, if any number does. */
  Optional<Course> within(long ms) {
    long enough = (long) Math.ceil(sum(_ -> 1) - ROUNDING);
    long tooFew = Math.clamp((long) Math.ceil(sum(Kind::runMs) / ms - ROUNDING), 1, enough) - 1;
    Course best = null;
    // The answer is mostly just above the work divided by the time.
    for (long step = 1; best == null; step *= 2) {
      Course course = on(Math.min(enough, tooFew + step));
      if (course.finishMs <= ms) {
        best = course;
      } else if (course.machines == enough) {
        return Optional.empty();
      } else {
        tooFew = course.machines;
      }
    }
    while (best.machines - tooFew > 1) {
      Course course = on((best.machines + tooFew) / 2);
      if (course.finishMs <= ms) {
        best = course;
      } else {
        tooFew = course.machines;
      }
    }
    return Optional.of(best);
  }

  private double sum(ToLongFunction<Kind> each) {
    return kinds.entrySet().stream()
        .mapToDouble(
            it -> (double) each.applyAsLong(it.getKey()) * it.getValue() / it.getKey().room)
        .sum();
  }

  private Course on(long machines) {
    NavigableMap<Long, Held> ends = new TreeMap<>();
    long nowMs = 0;
    double busy = 0;
    long running = 0;
    for (Map.Entry<Kind, Long> kind : kinds.entrySet()) {
      int room = kind.getKey().room;
      for (long waiting = kind.getValue(); waiting > 0; ) {
        long fitting = (long) ((machines - busy) * room + ROUNDING);
        long jobs = Math.min(waiting, Math.min(fitting, mostAtOnce - running));
        if (jobs > 0) {
          Held held = new Held((double) jobs / room, jobs);
          ends.merge(nowMs + kind.getKey().runMs, held, Held::plus);
          busy += held.machines;
          running += jobs;
          waiting -= jobs;
        } else {
          Map.Entry<Long, Held> next = ends.pollFirstEntry();
          nowMs = next.getKey();
          running -= next.getValue().jobs;
          busy = running == 0 ? 0 : busy - next.getValue().machines;
        }
      }
    }
    double machineMs = (double) machines * nowMs;
    for (Map.Entry<Long, Held> next : ends.entrySet()) {
      machineMs += Math.ceil(busy - ROUNDING) * (next.getKey() - nowMs);
      nowMs = next.getKey();
      busy -= next.getValue().machines;
    }
    return new Course(machines, nowMs, machineMs);
  }
}
