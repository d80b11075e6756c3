package squall.cli.watch;

import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import squall.api.Counts;
import squall.api.GetSweepRequest;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.Terminal;
import squall.cli.output.JobText;
import squall.cli.output.ProgressLine;
import squall.cli.output.Text;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.client.SquallClient;

/** Shows the progress of some jobs until they have all ended. */
final class Watch {
  /** A forecast costs the servers more than counts do. */
  private static final Duration DETAIL_EVERY = Duration.ofSeconds(5);

  private final Terminal terminal;
  private final SquallClient client;
  private final Selector selector;
  private final Rate rate = new Rate();
  private final Set<String> notesShown = new HashSet<>();
  private Counts latest = Counts.getDefaultInstance();
  private Sweep detail = Sweep.getDefaultInstance();
  private long detailDueNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);

  Watch(Terminal terminal, SquallClient client, Selector selector) {
    this.terminal = terminal;
    this.client = client;
    this.selector = selector;
  }

  Counts awaitEnd() throws InterruptedException {
    try (ProgressLine line = new ProgressLine(terminal)) {
      return new Outages(terminal).readUntil(() -> show(line, read()), JobStates::allEnded);
    } finally {
      // A wait that is cut short leaves no progress line behind, and a log has had none.
      if (latest.getQueued() + latest.getRunning() > 0) {
        terminal.note(Selectors.arguments(selector) + ": " + JobText.counts(latest));
      }
    }
  }

  private Counts read() {
    if (Selectors.isWholeSweep(selector) && System.nanoTime() - detailDueNanos > 0) {
      readDetail();
    }
    return Selectors.countSome(client, selector);
  }

  private void readDetail() {
    var request = GetSweepRequest.newBuilder().setId(selector.getId()).setDetail(true);
    detail = client.call(JobsGrpc.getGetSweepMethod(), request.build());
    detailDueNanos = System.nanoTime() + DETAIL_EVERY.toNanos();
    for (String note : detail.getNotesList()) {
      if (notesShown.add(note.replaceAll("[0-9,]+", ""))) { // Not again for each new count.
        terminal.note(note);
      }
    }
  }

  private Counts show(ProgressLine line, Counts counts) {
    latest = counts;
    rate.record(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), JobStates.ended(counts));
    line.show(() -> describe(counts));
    return counts;
  }

  private String describe(Counts counts) {
    long ended = JobStates.ended(counts);
    String failed =
        counts.getFailed() == 0 ? "" : ", " + Text.count(counts.getFailed()) + " failed";
    String held = counts.getHeld() == 0 ? "" : ", " + Text.count(counts.getHeld()) + " held";
    return "%s %s/%s, %s running%s%s%s"
        .formatted(
            ProgressLine.bar(ended, counts.getTotal()),
            Text.count(ended),
            Text.count(counts.getTotal()),
            Text.count(counts.getRunning()),
            failed,
            held,
            outlook(counts.getTotal() - ended));
  }

  private String outlook(long unfinished) {
    double perSecond = rate.perSecond();
    String speed = String.format(Locale.ROOT, perSecond < 10 ? ", %.1f/s" : ", %,.0f/s", perSecond);
    if (!detail.getOutlook().getBlockedBy().isEmpty()) {
      return perSecond <= 0 ? "" : speed;
    }
    if (!detail.hasForecast()) {
      return perSecond <= 0 ? "" : speed + left(Math.round(1000.0 * unfinished / perSecond));
    }
    long deadlineMs = detail.getOptions().getDeadlineMs();
    return speed
        + left(detail.getForecast().getFinishMs() - System.currentTimeMillis())
        + (deadlineMs > 0 ? ", " + SweepView.standing(detail, deadlineMs) : "");
  }

  private static String left(long millis) {
    return ", ends in %s at %s"
        .formatted(
            Text.duration(Math.max(1000, millis)), Text.clock(System.currentTimeMillis() + millis));
  }
}
