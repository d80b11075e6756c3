import static java.util.Comparator.comparingDouble;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Compares rules for ordering and slicing a sweep, on the fleet of corvane.toml at a hundredth of
 * its size: its ramp, its more urgent stream and its lost zone. Run it with {@code java
 * OrderModel.java}. Each cell is the minute of the last result, and restarts for each job.
 */
final class OrderModel {
  private static final int STEP_S = 5;
  private static final int SEEDS = 3;
  private static final int SLOTS = 10_000;
  private static final int URGENT_SLOTS = 150;
  private static final double JOINING_SLOTS_PER_S = 175.0 / 60;
  private static final double WORK_S = 30_000 * 1_230.0;
  private static final int ZONE_LOST_S = 5_400;
  private static final double ZONE_SHARE = 0.15;
  private static final int LEASE_S = 30;
  private static final String WEIGHTED = "weighted by their work";
  private static final double ANY = Double.POSITIVE_INFINITY;

  /** Which waiting job starts next. The first two put new jobs before sliced ones. */
  enum Order {
    IN_TURN,
    LEAST_RUN,
    MOST_LEFT
  }

  /** To whom a job whose slice is over gives way. */
  enum To {
    ANYONE,
    /** But no more jobs give way in half a slice than are waiting. */
    ANYONE_PACED,
    NEW_JOBS,
    /** One that comes before it in the order, by at least half a slice. */
    BETTER
  }

  /**
   * @param sigma of the estimates' error, or negative for none
   * @param nearEnd slices end only while at most this many jobs wait for each that runs
   */
  record Rule(
      String name, int queues, double sigma, int sliceS, double nearEnd, To to, Order order) {
    static Rule unsliced(String name, int queues, double sigma) {
      return new Rule(name, queues, sigma, Integer.MAX_VALUE, 0, To.ANYONE, Order.IN_TURN);
    }

    static Rule sliced(String name, int minutes, double nearEnd, To to, Order order) {
      return new Rule(name, 1, -1, 60 * minutes, nearEnd, to, order);
    }

    Rule estimated(double error) {
      return new Rule(name, queues, error, sliceS, nearEnd, to, order);
    }
  }

  private static final List<Rule> RULES =
      List.of(
          Rule.unsliced("By index", 1, -1),
          Rule.unsliced("Estimates, exact", 1, 0),
          Rule.unsliced("Estimates, off by 10%", 1, 0.1),
          Rule.unsliced("Estimates, off by 50%", 1, 0.5),
          Rule.unsliced("20 queues, exact", 20, 0),
          Rule.unsliced("20 queues, off by 10%", 20, 0.1),
          Rule.unsliced("20 queues, off by 10%, " + WEIGHTED, 20, 0.1),
          Rule.sliced("Plain slices", 10, ANY, To.ANYONE, Order.IN_TURN),
          Rule.sliced("Plain slices of 5 minutes", 5, ANY, To.ANYONE, Order.IN_TURN),
          Rule.sliced("Plain, from 2 waiting", 10, 2, To.ANYONE, Order.IN_TURN),
          Rule.sliced("Paced", 10, ANY, To.ANYONE_PACED, Order.IN_TURN),
          Rule.sliced("Paced, from 2 waiting", 10, 2, To.ANYONE_PACED, Order.IN_TURN),
          Rule.sliced("Only for new jobs", 10, ANY, To.NEW_JOBS, Order.IN_TURN),
          Rule.sliced("Least run first", 10, ANY, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("Least run first, from 4", 10, 4, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("Least run first, from 2", 10, 2, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("Least run first, from 1", 10, 1, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("Least run first, from 0.5", 10, 0.5, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("Least run first, from 2, 5 minutes", 5, 2, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("Least run first, from 2, 20 minutes", 20, 2, To.BETTER, Order.LEAST_RUN),
          Rule.sliced("10%, least run first", 10, 2, To.BETTER, Order.LEAST_RUN).estimated(0.1),
          Rule.sliced("50%, least run first", 10, 2, To.BETTER, Order.LEAST_RUN).estimated(0.5),
          Rule.sliced("10%, most left first", 10, 2, To.BETTER, Order.MOST_LEFT).estimated(0.1),
          Rule.sliced("50%, most left first", 10, 2, To.BETTER, Order.MOST_LEFT).estimated(0.5),
          new Rule("20 queues, 10%, least run first", 20, 0.1, 600, 2, To.BETTER, Order.LEAST_RUN));

  private static final List<ToDoubleFunction<SplittableRandom>> RUN_TIMES =
      List.of(
          random -> random.nextDouble(60, 2_400),
          random -> Math.clamp(600 * Math.exp(random.nextGaussian()), 10, 3_600),
          random -> Math.min(2_400, 60 / Math.pow(1 - random.nextDouble(), 1 / 1.5)));

  static final class Job {
    double runS;
    double estimateS;
    double doneS;
    double loadingS;
    int startedS;
    long turn;
    boolean started;
  }

  /** One queue's sweep. */
  final class Sweep {
    final Queue<Job> lost = new ArrayDeque<>();
    final Queue<Job> waiting = new PriorityQueue<>(order);
    final List<Job> running = new ArrayList<>();
    double weight = 1;
    final Queue<Integer> slicedAtS = new ArrayDeque<>();

    void work() {
      for (Job job : running) {
        double loading = Math.min(STEP_S, job.loadingS);
        job.loadingS -= loading;
        job.doneS += STEP_S - loading;
      }
      // Half a step early, so that rounding adds no work on average.
      running.removeIf(job -> job.doneS + STEP_S / 2.0 >= job.runS);
    }

    void slice() {
      while (!slicedAtS.isEmpty() && slicedAtS.peek() <= nowS - rule.sliceS / 2) {
        slicedAtS.remove();
      }
      for (int i = 0; i < running.size() && !waiting.isEmpty(); i++) {
        Job job = running.get(i);
        if (nowS - job.startedS >= rule.sliceS && givesWay(job, waiting.peek())) {
          running.set(i, start(waiting.remove()));
          job.turn = ++turns;
          waiting.add(job);
          slicedAtS.add(nowS);
        }
      }
    }

    boolean givesWay(Job job, Job next) {
      return waiting.size() <= rule.nearEnd * running.size()
          && switch (rule.to) {
            case ANYONE -> true;
            case ANYONE_PACED -> slicedAtS.size() < waiting.size();
            case NEW_JOBS -> !next.started;
            case BETTER -> rank(next) + rule.sliceS / 2.0 <= rank(job);
          };
    }

    double share() {
      return running.size() / weight;
    }

    boolean waits() {
      return !lost.isEmpty() || !waiting.isEmpty();
    }
  }

  private final Rule rule;
  private final int restartS;
  private final Comparator<Job> order;
  private final SplittableRandom random;
  private final List<Sweep> sweeps = new ArrayList<>();
  private int nowS;
  private long turns;
  private long jobs;
  private long restarts;

  private OrderModel(Rule rule, ToDoubleFunction<SplittableRandom> times, int restartS, int seed) {
    this.rule = rule;
    this.restartS = restartS;
    order = comparingDouble(this::rank).thenComparingLong(job -> job.turn);
    random = new SplittableRandom(seed);
    double weights = IntStream.rangeClosed(1, rule.queues).mapToDouble(OrderModel::zipf).sum();
    for (int queue = 1; queue <= rule.queues; queue++) {
      Sweep sweep = new Sweep();
      sweep.weight = rule.name.endsWith(WEIGHTED) ? zipf(queue) : 1;
      for (double left = WORK_S * zipf(queue) / weights; left > 0; jobs++) {
        Job job = new Job();
        job.runS = times.applyAsDouble(random);
        double error = Math.exp(rule.sigma * random.nextGaussian());
        job.estimateS = rule.sigma < 0 ? 0 : job.runS * error;
        job.turn = ++turns;
        sweep.waiting.add(job);
        left -= job.runS;
      }
      sweeps.add(sweep);
    }
  }

  private static double zipf(int queue) {
    return Math.pow(queue, -0.8);
  }

  /** Lower starts first. */
  private double rank(Job job) {
    if (!job.started) {
      return -job.estimateS;
    }
    return switch (rule.order) {
      case IN_TURN -> 1;
      case LEAST_RUN -> job.doneS;
      case MOST_LEFT -> job.doneS - job.estimateS;
    };
  }

  private Job start(Job job) {
    restarts += job.started ? 1 : 0;
    job.loadingS = job.started ? restartS : 0;
    job.started = true;
    job.startedS = nowS;
    return job;
  }

  private void loseZone(Sweep sweep) {
    for (var each = sweep.running.iterator(); each.hasNext(); ) {
      Job job = each.next();
      if (random.nextDouble() < ZONE_SHARE) {
        job.doneS = Math.max(0, job.doneS - random.nextDouble(30));
        sweep.lost.add(job);
        each.remove();
      }
    }
  }

  private void fill(int slots) {
    for (int free = slots - sweeps.stream().mapToInt(s -> s.running.size()).sum();
        free > 0;
        free--) {
      Sweep next = null;
      for (Sweep sweep : sweeps) {
        boolean ready = !sweep.waiting.isEmpty() || (sweep.waits() && leasesHaveRunOut());
        next = ready && (next == null || sweep.share() < next.share()) ? sweep : next;
      }
      if (next == null) {
        return;
      }
      boolean lostFirst = !next.lost.isEmpty() && leasesHaveRunOut();
      next.running.add(start((lostFirst ? next.lost : next.waiting).remove()));
    }
  }

  private boolean leasesHaveRunOut() {
    return nowS >= ZONE_LOST_S + LEASE_S;
  }

  private OrderModel run() {
    double slots = 0;
    while (sweeps.stream().anyMatch(sweep -> sweep.waits() || !sweep.running.isEmpty())) {
      nowS += STEP_S;
      slots = Math.min(SLOTS, slots + JOINING_SLOTS_PER_S * STEP_S);
      sweeps.forEach(Sweep::work);
      if (nowS == ZONE_LOST_S) {
        slots *= 1 - ZONE_SHARE;
        sweeps.forEach(this::loseZone);
      }
      fill((int) slots - URGENT_SLOTS);
      sweeps.forEach(Sweep::slice);
    }
    return this;
  }

  private static String cell(Rule rule, ToDoubleFunction<SplittableRandom> times, int restartS) {
    double minutes = 0;
    double restarts = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      OrderModel model = new OrderModel(rule, times, restartS, seed).run();
      minutes += model.nowS / 60.0 / SEEDS;
      restarts += (double) model.restarts / model.jobs / SEEDS;
    }
    return " %.0f (%.2f) |".formatted(minutes, restarts);
  }

  static void main() {
    IO.println("| Rule | Uniform, 10 s | 60 s | Log-normal, 10 s | 60 s | Pareto, 10 s | 60 s |");
    for (Rule rule : RULES) {
      StringBuilder row = new StringBuilder("| " + rule.name + " |");
      RUN_TIMES.forEach(times -> row.append(cell(rule, times, 10)).append(cell(rule, times, 60)));
      IO.println(row);
    }
  }
}
