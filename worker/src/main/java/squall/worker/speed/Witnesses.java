package squall.worker.speed;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.Ids;
import squall.api.SpeedReport;
import squall.worker.lease.HeldLease;

/**
 * The jobs whose run times show how fast this machine is: those that run, and the last that ran.
 */
final class Witnesses {
  private static final int MOST_RUNNING = 64;
  private static final int MOST_GONE = 32;
  private static final int MOST_IN_ALL = 128;

  /** A job that has gone is remembered for so many times its run time, within these bounds. */
  private static final int REMEMBERED_TIMES = 20;

  private static final long LEAST_REMEMBERED_MS = 120_000;
  private static final long MOST_REMEMBERED_MS = 3_600_000;

  /** The last to start is last. */
  private final List<Witness> all = new ArrayList<>();

  private int running;

  static final class Witness {
    private final int kind;
    private final int submission;
    private @Nullable HeldLease held;
    private long ranMs;
    private long toldMs;
    private boolean ended;
    private boolean pinned;
    private long forgetAtMs = Long.MAX_VALUE;

    private Witness(HeldLease held, int kind, int submission) {
      this.held = held;
      this.kind = kind;
      this.submission = submission;
    }
  }

  /**
   * Null if it is not to be one. Jobs that were submitted together outside a sweep may all be
   * longer than the others of their queue, so only one of them speaks.
   */
  @Nullable Witness onStart(HeldLease held, int kind) {
    int submission = held.kind.isSweep() ? 0 : Ids.batchOf(held.jobId()).hashCode() | 1;
    if (running == MOST_RUNNING || (submission != 0 && hasOneOf(submission))) {
      return null;
    }
    if (all.size() == MOST_IN_ALL && !dropOldest()) {
      return null;
    }
    running++;
    all.add(new Witness(held, kind, submission));
    return all.getLast();
  }

  private boolean hasOneOf(int submission) {
    for (Witness witness : all) {
      if (witness.submission == submission) {
        return true;
      }
    }
    return false;
  }

  /** Unless it {@code ended} by itself, it only shows that it would have taken longer. */
  void onGone(Witness witness, long ranMs, boolean ended, long nowMs) {
    running--;
    witness.held = null;
    witness.ranMs = Math.max(ranMs, witness.toldMs + 1);
    witness.ended = ended;
    witness.forgetAtMs =
        nowMs + Math.clamp(REMEMBERED_TIMES * ranMs, LEAST_REMEMBERED_MS, MOST_REMEMBERED_MS);
  }

  private int pinnedGone() {
    int count = 0;
    for (Witness witness : all) {
      count += witness.pinned && witness.held == null ? 1 : 0;
    }
    return count;
  }

  private boolean dropOldest() {
    for (int i = 0; i < all.size(); i++) {
      Witness old = all.get(i);
      if (old.held == null && !old.pinned) {
        all.remove(i);
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps the present ones for their whole time, or lets them go. A slow machine gets the work that
   * no other runs, which has no fellows and must not push out the evidence.
   */
  void pin(boolean pinned) {
    List<Witness> kept =
        all.subList(Math.max(0, all.size() - MOST_RUNNING - MOST_GONE), all.size());
    all.forEach(witness -> witness.pinned = false);
    kept.forEach(witness -> witness.pinned = pinned);
  }

  void addTo(SpeedReport.Builder report, long nowMs) {
    all.removeIf(witness -> witness.forgetAtMs < nowMs);
    for (Witness witness : all.reversed()) {
      if (witness.held != null) {
        witness.ranMs = Math.max(witness.toldMs, witness.held.ranMs(nowMs));
      }
      report
          .addKinds(witness.kind)
          .addRanMs(Ints.saturatedCast(witness.ranMs))
          .addToldMs(Ints.saturatedCast(witness.toldMs))
          .addEnded(witness.ended);
      witness.toldMs = witness.ranMs;
    }
    for (int extra = all.size() - running - pinnedGone() - MOST_GONE; extra > 0; extra--) {
      var _ = dropOldest();
    }
  }
}
