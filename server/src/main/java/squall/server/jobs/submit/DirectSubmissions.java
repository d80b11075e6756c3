package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import squall.api.SubmitReply;
import squall.core.proto.Order;
import squall.platform.Loop;
import squall.server.jobs.input.IdempotencyKeys;
import squall.server.route.Partitions;

/**
 * Sends single jobs to their partitions from the callers' loop that read them, which owns it. It
 * refuses nothing: whatever is short or slow sends a submission to the {@link Intake} instead.
 */
public final class DirectSubmissions {
  /** So all callers' loops together hold less than the front may, and for a tenth as long. */
  private static final double MOST_PRESSURE = 0.1;

  private final Loop loop;
  private final Partitions partitions;
  private final SettingsSender sender;
  private final Admission admission;
  private final Intake intake;
  private final Executor front;

  DirectSubmissions(
      Loop loop, Partitions partitions, Admission admission, Intake intake, Executor front) {
    this.loop = loop;
    this.partitions = partitions;
    this.admission = admission;
    this.intake = intake;
    this.front = front;
    sender = new SettingsSender(partitions);
  }

  /** Null if it has done nothing, and the submission is for the front's loop. */
  public @Nullable CompletableFuture<SubmitReply> trySave(CheckedJobs jobs) {
    if (!jobs.isOneSingleJob()) {
      return null;
    }
    Order order = jobs.order();
    Order keyed =
        order.getKey().isEmpty()
            ? order.toBuilder().setKey(IdempotencyKeys.orDraw(order.getKey(), loop)).build()
            : order;
    int home = IdempotencyKeys.home(keyed.getKey(), partitions.count());
    String queue = order.getSubmit().getBatches(0).getHeader().getSpec().getQueue();
    if (partitions.submitPressure(home) > MOST_PRESSURE || !admission.admitsAtOnce(home, queue)) {
      return null;
    }
    return sender
        .send(home, keyed)
        .exceptionallyComposeAsync(
            failure -> intake.settle(home, order, failedFuture(failure)), front)
        .thenApply(reply -> jobs.ids(Intake.accepted(reply)));
  }
}
