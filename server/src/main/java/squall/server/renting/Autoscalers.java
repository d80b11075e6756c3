package squall.server.renting;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Autoscaler;
import squall.api.Limits;
import squall.api.OtherAutoscalers;
import squall.server.FrontParts;
import squall.server.fleet.Survey;
import squall.server.jobs.input.Checks;

/**
 * Tells autoscalers of each other. Every server hears each announcement and keeps it in memory, so
 * one that restarts is made up for by the rest, and all by the next announcements.
 */
public final class Autoscalers {
  private static final int MOST_KEPT = 100;
  private static final int MOST_BYTES = Limits.REPLY_BYTES / 4 / MOST_KEPT;
  private static final long LONGEST_TTL_MS = Duration.ofHours(5).toMillis();

  private record Heard(Autoscaler autoscaler, long untilMs) {}

  private final FrontParts parts;
  private final Survey<Autoscaler, OtherAutoscalers> survey;
  private final Map<String, Heard> heard = new TreeMap<>();

  public Autoscalers(FrontParts parts) {
    this.parts = parts;
    survey =
        new Survey<>(
            parts, "autoscalers", Autoscaler.parser(), OtherAutoscalers.parser(), this::hear);
  }

  /** Checks the request, on any thread, and returns what the loop is to do. */
  public Supplier<CompletableFuture<OtherAutoscalers>> announce(Autoscaler own) {
    if (own.getId().isEmpty() || own.getGroupsCount() == 0) {
      throw INVALID.because("An autoscaler needs an `id` and its `groups`.");
    }
    if (own.getTtlMs() <= 0 || own.getTtlMs() > LONGEST_TTL_MS) {
      throw INVALID.because("`ttlMs` must be from 1 to " + LONGEST_TTL_MS + ".");
    }
    Checks.atMost("Bytes in an announcement", own.getSerializedSize(), MOST_BYTES);
    return () -> survey.ask(own).thenApply(Autoscalers::latest);
  }

  private CompletableFuture<OtherAutoscalers> hear(Autoscaler own) {
    long nowMs = parts.loop().nowMs();
    heard.values().removeIf(it -> it.untilMs < nowMs);
    Heard before = heard.get(own.getId());
    if (before == null
        ? heard.size() < MOST_KEPT
        : before.autoscaler.getSequence() <= own.getSequence()) {
      heard.put(own.getId(), new Heard(own, nowMs + own.getTtlMs()));
    }
    OtherAutoscalers.Builder others = OtherAutoscalers.newBuilder();
    heard.values().stream()
        .map(Heard::autoscaler)
        .filter(it -> !it.getId().equals(own.getId()))
        .forEach(others::addOthers);
    return completedFuture(others.build());
  }

  private static OtherAutoscalers latest(Survey.Results<OtherAutoscalers> results) {
    Map<String, Autoscaler> byId = new TreeMap<>();
    for (OtherAutoscalers part : results.answers().values()) {
      for (Autoscaler other : part.getOthersList()) {
        byId.merge(other.getId(), other, (a, b) -> a.getSequence() < b.getSequence() ? b : a);
      }
    }
    return OtherAutoscalers.newBuilder().addAllOthers(byId.values()).build();
  }
}
