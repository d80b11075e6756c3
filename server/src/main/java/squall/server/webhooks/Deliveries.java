package squall.server.webhooks;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.GetSweepRequest;
import squall.api.JobCounts;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Pace;
import squall.api.Selector;
import squall.api.Sweep;
import squall.api.Webhook;
import squall.api.json.JsonPrinter;
import squall.core.model.JobId;
import squall.core.proto.WebhookEvent;
import squall.core.proto.WebhookEvent.Kind;
import squall.core.proto.WebhookStep;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.find.Finder;
import squall.server.jobs.read.Counting;
import squall.server.jobs.read.SweepReads;

/** Tries one event, and says what is to become of it. It runs on the front's loop. */
public record Deliveries(
    FrontParts parts, Finder finder, SweepReads sweeps, Counting counting, Poster poster) {
  private static final Logger LOG = LoggerFactory.getLogger(Deliveries.class);
  private static final long FORECAST_EVERY_MS = 10_000;
  private static final long SHORTEST_PAUSE_MS = 1_000;
  private static final long LONGEST_PAUSE_MS = 120_000;
  private static final long GIVE_UP_MS = Duration.ofDays(1).toMillis();
  private static final Set<Pace> LATE =
      Set.of(Pace.PACE_BEHIND, Pace.PACE_OVERDUE, Pace.PACE_ENDED_LATE);

  /** A time too far ahead was set by a clock that has since gone back. */
  boolean isDue(WebhookEvent event) {
    long waitMs = event.getDueMs() - parts.loop().wallMs();
    return waitMs <= 0 || waitMs > LONGEST_PAUSE_MS;
  }

  CompletableFuture<WebhookStep> attempt(WebhookEvent event) {
    WebhookStep.Builder step = WebhookStep.newBuilder().setBefore(event);
    return (event.getKind() == Kind.KIND_MAY_BE_LATE ? forecast(event) : deliver(event))
        .exceptionally(
            failure -> afterFailure(event, String.valueOf(Calls.cause(failure).getMessage())))
        .thenApply(after -> after.map(step::setAfter).orElse(step).build());
  }

  private CompletableFuture<Optional<WebhookEvent>> forecast(WebhookEvent watch) {
    return unlessDeleted(sweep(watch.getId(), true), Sweep.getDefaultInstance())
        .thenCompose(
            sweep -> {
              long nowMs = parts.loop().wallMs();
              WebhookEvent.Builder next = watch.toBuilder().clearProblem().setAtMs(nowMs);
              if (LATE.contains(sweep.getOutlook().getPace())) {
                next.setKind(Kind.KIND_LATE).setDueMs(nowMs);
                return hasPassed(sweep)
                    .thenApply(passed -> Optional.of(next.setPassed(passed).build()));
              }
              return completedFuture(
                  sweep.getQueued() + sweep.getRunning() == 0
                      ? Optional.empty()
                      : Optional.of(next.setDueMs(nowMs + FORECAST_EVERY_MS).build()));
            });
  }

  /** After a loss, a count that would pass is refused. */
  private CompletableFuture<Boolean> hasPassed(Sweep sweep) {
    return counting
        .count(Selector.newBuilder().setId(sweep.getId()).setWithReruns(true).build())
        .get()
        .thenApply(JobCounts::allSucceeded)
        .exceptionallyCompose(
            failure ->
                Refusal.Kind.CONFLICT.explains(failure)
                    ? completedFuture(false)
                    : failedFuture(failure));
  }

  private CompletableFuture<Optional<WebhookEvent>> deliver(WebhookEvent event) {
    Optional<Webhook> webhook = new WebhookTable(parts).find(event.getWebhook());
    if (webhook.isEmpty()) {
      return completedFuture(afterFailure(event, WebhookTable.missing(event.getWebhook())));
    }
    return unlessDeleted(status(event), JobRequest.newBuilder().setId(event.getId()).build())
        .thenCompose(status -> poster.post(webhook.get(), eventId(event), body(event, status)))
        .thenApplyAsync(
            problem -> problem.isEmpty() ? Optional.empty() : afterFailure(event, problem),
            parts.loop());
  }

  private Optional<WebhookEvent> afterFailure(WebhookEvent event, String problem) {
    long nowMs = parts.loop().wallMs();
    long ageMs = nowMs - event.getAtMs();
    if (ageMs - parts.cluster().timeDoubtMs() > GIVE_UP_MS) {
      LOG.warn("Webhook {} never took {}: {}", event.getWebhook(), eventId(event), problem);
      return Optional.empty();
    }
    long pauseMs = Math.clamp(ageMs / 2, SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS);
    String brief = Ascii.truncate(problem, 200, "...");
    return Optional.of(event.toBuilder().setDueMs(nowMs + pauseMs).setProblem(brief).build());
  }

  private CompletableFuture<Message> status(WebhookEvent event) {
    JobId id = JobId.parse(event.getId(), finder.partitionCount());
    return id == null
        ? sweep(event.getId(), event.getKind() == Kind.KIND_LATE)
            .thenApply(sweep -> sweep.toBuilder().setJob(labels(sweep.getJob())).build())
        : finder
            .job(id, false)
            .thenApply(job -> job.toBuilder().setSpec(labels(job.getSpec())).build());
  }

  /** A receiver has no token, so it is not shown commands, scripts or variables. */
  private static JobSpec.Builder labels(JobSpec job) {
    return JobSpec.newBuilder()
        .setName(job.getName())
        .setQueue(job.getQueue())
        .putAllTags(job.getTagsMap());
  }

  private CompletableFuture<Sweep> sweep(String id, boolean detail) {
    return sweeps.get(GetSweepRequest.newBuilder().setId(id).setDetail(detail).build()).get();
  }

  private static <T> CompletableFuture<T> unlessDeleted(CompletableFuture<T> read, T otherwise) {
    return read.exceptionallyCompose(
        failure ->
            Refusal.Kind.NOT_FOUND.explains(failure)
                ? completedFuture(otherwise)
                : failedFuture(failure));
  }

  private static String word(WebhookEvent event) {
    return event.getKind() == Kind.KIND_ENDED ? "ended" : "late";
  }

  private static String eventId(WebhookEvent event) {
    String branch =
        event.getBranchTag() == 0 ? "" : "_" + Integer.toHexString(event.getBranchTag());
    return event.getId() + branch + "_" + word(event);
  }

  /** IDs need no escaping. */
  private static String body(WebhookEvent event, Message status) {
    return "{\"eventId\":\"%s\",\"event\":\"%s\",\"id\":\"%s\",\"passed\":%b,\"status\":%s}"
        .formatted(
            eventId(event),
            word(event),
            event.getId(),
            event.getPassed(),
            new JsonPrinter(JsonPrinter.Numbers.PLAIN, 4_096).print(status));
  }
}
