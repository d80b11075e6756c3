package squall.simulation;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Pattern;
import squall.simulation.Trial.Verdict;

/** Runs a range of seeds on several threads, and says which failed and what the runs reached. */
final class Search {
  private static final int PROGRESS_EVERY = 1_000;
  private static final int LINE_CHARS = 400;

  private final long first;
  private final long count;
  private final Pattern only;
  private final int maxFailures;
  private final Duration limit;
  private final PrintStream out;
  private final Stopwatch clock = Stopwatch.createStarted();

  // Guarded by this.
  private final List<Verdict> failures = new ArrayList<>();
  private final Map<String, Long> tallies = new TreeMap<>();
  private long passedOver;
  private long begun;
  private long ended;
  private long fingerprint;

  /** It passes over the seeds in whose plan {@code only} is not found. */
  Search(long first, long count, Pattern only, int maxFailures, Duration limit, PrintStream out) {
    this.first = first;
    this.count = count;
    this.only = only;
    this.maxFailures = maxFailures;
    this.limit = limit;
    this.out = out;
  }

  /** Returns the runs that failed. */
  List<Verdict> run(int threadCount) throws InterruptedException {
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < threadCount; i++) {
      threads.add(Thread.ofPlatform().start(this::work));
    }
    for (Thread thread : threads) {
      thread.join();
    }
    return conclude();
  }

  /** How often the runs did each thing that is counted. */
  synchronized Map<String, Long> tallies() {
    return Map.copyOf(tallies);
  }

  private void work() {
    for (OptionalLong seed = next(); seed.isPresent(); seed = next()) {
      add(Trial.run(seed.getAsLong(), null));
    }
  }

  private synchronized OptionalLong next() {
    while (begun + passedOver < count
        && failures.size() < maxFailures
        && clock.elapsed().compareTo(limit) < 0) {
      long seed = first + begun + passedOver;
      if (only.matcher(Plan.of(seed).toString()).find()) {
        begun++;
        return OptionalLong.of(seed);
      }
      passedOver++;
    }
    return OptionalLong.empty();
  }

  private synchronized void add(Verdict verdict) {
    fingerprint += verdict.fingerprint();
    verdict.tallies().forEachEntry((what, times) -> tallies.merge(what, (long) times, Long::sum));
    Throwable failure = verdict.failure();
    if (failure != null) {
      failures.add(verdict);
      String line = String.valueOf(failure.getMessage()).replace('\n', ' ');
      out.printf("Seed %d: %s%n", verdict.seed(), Ascii.truncate(line, LINE_CHARS, "..."));
    }
    if (++ended % PROGRESS_EVERY == 0) {
      out.printf("%,d seeds so far, in %d s.%n", ended, clock.elapsed().toSeconds());
    }
  }

  private synchronized List<Verdict> conclude() {
    if (ended < begun) {
      throw new IllegalStateException("A thread died in a run, so the results are not complete.");
    }
    tallies.put("runs", ended);
    tallies.forEach((what, times) -> out.printf("%,16d %s%n", times, what));
    out.printf(
        "Seeds %d to %d took %d s, and %d failed. Fingerprint %016x.%n",
        first,
        first + ended + passedOver - 1,
        clock.elapsed().toSeconds(),
        failures.size(),
        fingerprint);
    if (!failures.isEmpty()) {
      out.printf("To see why: simulation/run --replay %d%n", failures.getFirst().seed());
    }
    return List.copyOf(failures);
  }
}
