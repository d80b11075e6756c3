package squall.simulation.check;

import java.util.HashSet;
import java.util.Set;
import squall.api.Counts;
import squall.api.JobCounts;

/** Holds what a webhook is told against the logs. */
public final class WebhookRules {
  private static final String ENDED = "_ended";

  private final Trace trace;
  private final Truth truth;
  private final Set<String> taken = new HashSet<>();
  private final Set<String> ended = new HashSet<>();

  WebhookRules(Trace trace, Truth truth) {
    this.trace = trace;
    this.truth = truth;
  }

  public void taken(String eventId, String body) {
    if (!taken.add(eventId) || !eventId.endsWith(ENDED)) {
      return;
    }
    trace.count("ends told to a webhook", 1);
    String id = eventId.substring(0, eventId.indexOf('_'));
    trace.require(ended.add(id), Check.WEBHOOKS, "The end of %s came under two IDs.", id);
    Counts counts = truth.counts(id);
    boolean right = !body.contains("\"passed\":true") || truth.everPassed(id) == counts.getTotal();
    trace.require(JobCounts.allEnded(counts) && right, Check.WEBHOOKS, "It was told %s", body);
  }

  public boolean knowsEndOf(String id) {
    return ended.contains(id);
  }
}
