package squall.rig.fill;

import com.google.errorprone.annotations.FormatMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import squall.api.FileTrees;
import squall.rig.fill.Findings.Size;
import squall.rig.fill.Findings.Speed;
import squall.rig.scenario.Scenario;
import squall.rig.servers.LocalCluster;

/**
 * Fills a cluster with a campaign's records, and finds what that costs: memory, disk, speed beside
 * a new cluster, and the time to come back. Only one cluster runs at a time, and each is started
 * anew for each round, so that both are equally warm.
 */
public final class Fill {
  /** Leaves room below 2^32, where counts and serial numbers end, for the rounds' own jobs. */
  public static final long MAX_RECORDS = 2_000_000_000;

  private static final int STEPS = 10;
  private static final int JOBS_CHECKED = 20_000;
  private static final int KEYS_CHECKED = 2_000;
  private static final Duration UNTIL_DONE = Duration.ofDays(365);

  /**
   * What to do.
   *
   * @param ended how many of the records are run to their end
   * @param measure for each kind of call, in each round
   */
  public record Plan(long records, long ended, int rounds, Duration measure, boolean rebuild) {}

  private final Plan plan;
  private final LocalCluster.Options options;
  private final Path folder;
  private final Consumer<String> progress;
  private final List<Size> growth = new ArrayList<>();
  private final List<Speed> empty = new ArrayList<>();
  private final List<Speed> full = new ArrayList<>();
  private final List<Long> restartMs = new ArrayList<>();

  /** Carries on with the cluster in the folder, if an earlier fill left one there. */
  public Fill(Plan plan, LocalCluster.Options options, Path folder, Consumer<String> progress) {
    this.plan = plan;
    this.options = new LocalCluster(options, Scenario.uneventful(), folder).options();
    this.folder = folder;
    this.progress = progress;
  }

  public Findings run() throws IOException, InterruptedException {
    try (Subject subject = Subject.start(options, folder)) {
      fill(subject);
      subject.putAway();
    }
    for (int round = 0; round < plan.rounds(); round++) {
      measureEmpty();
      measureFull();
    }
    try (Subject subject = Subject.start(options, folder)) {
      subject.putAway();
      long rebuildMs = plan.rebuild() ? rebuild(subject) : 0;
      long countMs = check(subject);
      return new Findings(growth, empty, full, restartMs, rebuildMs, countMs, subject.size());
    }
  }

  private void fill(Subject subject) throws IOException, InterruptedException {
    for (int step = 1; step <= STEPS; step++) {
      long more = plan.records() * step / STEPS - subject.stock.records();
      if (more > 0) {
        double submitted = subject.users.submit(more, UNTIL_DONE);
        long ending = Math.max(0, plan.ended() * step / STEPS - subject.stock.ended());
        double granted = subject.users.finish(ending, UNTIL_DONE);
        growth.add(subject.size());
        note(
            "%s; %,.0f in and %,.0f out a second", growth.getLast().describe(), submitted, granted);
      }
    }
    if (!growth.isEmpty()) {
      crash(subject);
    }
  }

  private void measureEmpty() throws IOException, InterruptedException {
    Path scratch = folder.resolve("empty");
    FileTrees.delete(scratch);
    try (Subject subject = Subject.start(options, scratch)) {
      empty.add(subject.speed(plan.measure()));
      note("New: %s, ending with %,d records", empty.getLast().describe(), subject.stock.records());
    } finally {
      FileTrees.delete(scratch.resolve("cluster"));
    }
  }

  private void measureFull() throws IOException, InterruptedException {
    try (Subject subject = Subject.start(options, folder)) {
      full.add(subject.speed(plan.measure()));
      note("Full: %s", full.getLast().describe());
      subject.putAway();
      crash(subject);
    }
  }

  private void crash(Subject subject) throws IOException, InterruptedException {
    int server = restartMs.size() % subject.servers.size();
    restartMs.add(subject.servers.get(server).crash().toMillis());
    note("A killed server was back in %.1f s", restartMs.getLast() / 1e3);
  }

  private long rebuild(Subject subject) throws IOException, InterruptedException {
    long ms = subject.servers.getLast().wipe().toMillis();
    note("An emptied server was rebuilt in %.1f s", ms / 1e3);
    return ms;
  }

  /** Returns how long the count took. */
  private long check(Subject subject) throws InterruptedException {
    note("Checking a sample of jobs and keys, and counting all %,d", subject.stock.records());
    var _ = subject.users.read(Math.min(JOBS_CHECKED, subject.stock.records()), UNTIL_DONE);
    subject.users.resubmit(Math.min(KEYS_CHECKED, subject.stock.submissions()), UNTIL_DONE);
    long startNanos = System.nanoTime();
    subject.users.checkCounts();
    return Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  @FormatMethod
  private void note(String format, Object... values) {
    progress.accept(String.format(Locale.ROOT, format, values));
  }
}
