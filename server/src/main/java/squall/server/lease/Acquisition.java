package squall.server.lease;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.Hello;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.Limits;
import squall.core.model.EncodedLeases;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.dispatch.Dispatcher;
import squall.server.dispatch.Pull;

/** One Acquire call. It is answered as soon as it has any leases and no more are on their way. */
final class Acquisition implements Pull.Taker {
  /** With this much it asks for no more, however many slots are still free. */
  private static final int ENOUGH_BYTES = Pull.ONE_OFF_BYTES;

  /** Leases that were on their way by then may bring it up to this. The rest are handed back. */
  private static final int MAX_BYTES = Limits.PAGE_BYTES - (64 << 10);

  /** After its wait, a partition has as long to answer as it has for any other call. */
  private static final int OVERTIME_MS = 4_000;

  private static final int LOOK_AGAIN_MS = 200;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Hello room;
  private final Dispatcher dispatcher;
  private final Reports reports;
  private final Pull pull;
  private final LeaseReply.Builder leases = LeaseReply.newBuilder();
  private final CompletableFuture<LeaseReply> reply = new CompletableFuture<>();
  private Loop.@Nullable Timer timer;
  private boolean waitIsOver;
  private long refuseAtMs;
  private long bytes;

  Acquisition(FrontParts parts, Sessions sessions, Hello room) {
    this.parts = parts;
    this.sessions = sessions;
    this.room = room;
    dispatcher = sessions.dispatcher;
    reports = sessions.reports;
    pull = Pull.oneOff(room, this);
  }

  /** Refreshes the board first, as this call must see every submission answered before it. */
  CompletableFuture<LeaseReply> start(long waitMs) {
    waitIsOver = waitMs == 0;
    refuseAtMs = parts.loop().nowMs() + waitMs + OVERTIME_MS;
    if (!waitIsOver) {
      timer = parts.loop().schedule(waitMs, this::stopWaiting);
    }
    var _ = parts.hints().refresh().thenRun(this::look);
    return reply;
  }

  boolean mayGetJobsFor(Predicate<Hello> wanted) {
    return (pull.awaitsGrants() || leases.getLeasesCount() > 0) && wanted.test(room);
  }

  /** The caller has gone. */
  void abandon() {
    if (!reply.isDone()) {
      leases.getLeasesList().forEach(reports::handBack);
      leases.clear();
      finish();
    }
  }

  @Override
  public void take(List<ByteString> encoded) {
    for (Lease lease : EncodedLeases.decode(encoded)) {
      int size = CodedOutputStream.computeMessageSize(LeaseReply.LEASES_FIELD_NUMBER, lease);
      if (reply.isDone() || (bytes > 0 && bytes + size > MAX_BYTES)) {
        reports.handBack(lease);
      } else {
        leases.addLeases(lease);
        bytes += size;
      }
    }
    if (bytes >= ENOUGH_BYTES) {
      dispatcher.close(pull);
    }
  }

  @Override
  public void settled() {
    String shortage = parts.memory().startedShortage();
    if (shortage == null) {
      shortage = parts.board().diskShortage();
    }
    if (leases.getLeasesCount() == 0 && waitIsOver && shortage != null) {
      reply.completeExceptionally(parts.memory().refusal(shortage));
    }
    if (leases.getLeasesCount() == 0
        && waitIsOver
        && (parts.board().anyStalled() || dispatcher.isHeld())) {
      if (!reply.isDone() && parts.loop().nowMs() < refuseAtMs) {
        if (timer == null) {
          timer = parts.loop().schedule(LOOK_AGAIN_MS, this::stopWaiting);
        }
        return;
      }
      reply.completeExceptionally(
          Refusal.Kind.UNAVAILABLE.because(
              "No job was leased, but a partition that may have some did not answer. Ask again."));
    }
    if (leases.getLeasesCount() > 0 || waitIsOver) {
      finish();
    }
  }

  private void stopWaiting() {
    waitIsOver = true;
    timer = null;
    var _ = parts.hints().refresh().thenRun(this::look);
  }

  /** Asks for jobs, or stops asking, as drains now allow. */
  void look() {
    if (reply.isDone() || bytes >= ENOUGH_BYTES) {
      return;
    }
    sessions.acquisitions.add(this);
    if (!sessions.isDrained(room)) {
      dispatcher.open(pull, Long.MAX_VALUE);
    } else {
      dispatcher.close(pull);
      settled();
    }
  }

  private void finish() {
    sessions.acquisitions.remove(this);
    dispatcher.close(pull);
    if (timer != null) {
      timer.cancel();
    }
    for (Lease lease : leases.getLeasesList()) {
      sessions.singleLeases.granted(lease.getJobId(), lease.getEpoch(), room);
    }
    reply.complete(leases.build());
  }
}
