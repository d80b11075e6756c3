package squall.worker.lease;

import java.util.stream.Stream;
import squall.api.Limits;
import squall.worker.Alarm;
import squall.worker.Runner;
import squall.worker.Scheduler;
import squall.worker.lease.LeaseState.Copy;

/**
 * The timetable of leaving. Each job runs on until only its own save time, the time for the
 * machine's uploads and a margin are left. Near the end all leases are released, and then the
 * worker goes whatever is left undone.
 */
public final class Departure {
  private static final long NEVER = Long.MAX_VALUE;

  /** Between the end of a job's save time and the machine's, for its checkpoint to be accepted. */
  private static final long MARGIN_MS = 4_000;

  /** More of that, for a job with a finally script. */
  private static final long FINALLY_MS = 5_000;

  private static final long RELEASE_BEFORE_END_MS = 2_000;
  private static final long EXIT_BEFORE_END_MS = 500;

  /** A worker that is told no time takes this long, after the longest save time. */
  private static final long WINDING_UP_MS = 12_000;

  /** A warning this short is of no use, and more likely comes of a wrong clock. */
  private static final long SHORTEST_WARNING_MS = 5_000;

  /** Spreads the checkpoints of a whole zone that was warned in one instant. */
  private static final long LONGEST_SPREAD_MS = 8_000;

  private static final int WARNING_TO_SPREAD = 6;

  /** A cloud repeats its notice, and the time left in each is rounded. */
  private static final long SAME_WARNING_MS = 3_000;

  /** Uploads are given so many times what they should take: a whole zone may make them at once. */
  private static final int UPLOAD_SLACK = 2;

  private static final long LOOK_AGAIN_MS = 1_000;

  private final Scheduler scheduler;
  private final HeldLeases claims;
  private final Alarm nextHandBack;
  private final Alarm release;
  private final Alarm exit;

  /** When the machine goes, if a warning has said so. */
  private long deadlineMs = NEVER;

  /** How much earlier than it must this worker hands its jobs back. */
  private long headStartMs;

  private boolean atOnce;

  public Departure(Scheduler scheduler, HeldLeases claims, Runnable onTimeUp) {
    this.scheduler = scheduler;
    this.claims = claims;
    nextHandBack = new Alarm(scheduler, this::handBackDueJobs);
    release = new Alarm(scheduler, this::releaseUnlessUploading);
    exit = new Alarm(scheduler, onTimeUp);
  }

  public boolean isAnnounced() {
    return atOnce || deadlineMs != NEVER;
  }

  /** A later warning counts only if it names an earlier end. */
  public void warn(long warningMs) {
    long nowMs = scheduler.nowMs();
    if (warningMs < SHORTEST_WARNING_MS && !atOnce) {
      atOnce = true;
      endBy(nowMs + longestSaveMs() + WINDING_UP_MS);
    } else if (warningMs >= SHORTEST_WARNING_MS
        && nowMs + warningMs <= deadlineMs - SAME_WARNING_MS) {
      deadlineMs = nowMs + warningMs;
      long spreadMs = Math.min(LONGEST_SPREAD_MS, warningMs / WARNING_TO_SPREAD);
      headStartMs = scheduler.random().nextLong(spreadMs);
      endBy(deadlineMs);
    }
  }

  private long longestSaveMs() {
    long longestMs = Limits.DEFAULT_SAVE_TIME_MS;
    for (HeldLease lease : claims.all()) {
      longestMs = Math.max(longestMs, lease.isInterruptible() ? lease.saveTimeMs : 0);
    }
    return longestMs;
  }

  private void endBy(long endMs) {
    release.setBy(endMs - RELEASE_BEFORE_END_MS);
    exit.setBy(endMs - EXIT_BEFORE_END_MS);
    claims.shutdown.onLeaving();
    handBackDueJobs();
  }

  /** A worker that was told no time stays for as long as its uploads move, or its warning lasts. */
  private void releaseUnlessUploading() {
    long endMs = scheduler.nowMs() + LOOK_AGAIN_MS + RELEASE_BEFORE_END_MS;
    if (endMs <= deadlineMs && runs().anyMatch(Runner.Run::isUploading)) {
      exit.clear();
      endBy(endMs);
    } else {
      claims.shutdown.releaseAll();
    }
  }

  private Stream<Runner.Run> runs() {
    return claims.all().stream().flatMap(lease -> Stream.ofNullable(lease.run()));
  }

  private void handBackDueJobs() {
    long uploadsMs = UPLOAD_SLACK * runs().mapToLong(Runner.Run::uploadMs).sum();
    for (HeldLease lease : claims.all()) {
      long needsMs = lease.saveTimeMs + MARGIN_MS + (lease.hasFinally ? FINALLY_MS : 0);
      boolean uploads = lease.copy() instanceof Copy.Running(Runner.Run run) && run.uploadMs() > 0;
      long dueMs = deadlineMs - headStartMs - needsMs - (uploads ? uploadsMs : 0);
      if (atOnce || dueMs <= scheduler.nowMs()) {
        claims.handBacks.require(lease, new HandBackReason.Leaving());
      } else {
        // The time for uploads changes as saves grow and links are measured.
        nextHandBack.setBy(Math.min(dueMs, scheduler.nowMs() + LOOK_AGAIN_MS));
      }
    }
  }
}
