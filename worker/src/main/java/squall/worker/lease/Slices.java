package squall.worker.lease;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.Cause;
import squall.api.DueSlices;
import squall.api.Ids;
import squall.api.Lease;
import squall.api.Renewal;
import squall.api.RenewalAnswer;
import squall.worker.Scheduler;

/**
 * Times the jobs that run in slices. Each renewal names those whose slices are over, and its answer
 * says how many are to give way, since only a server knows what waits.
 */
public final class Slices {
  /** A longer slice can wait for the next renewal, so a large fleet sends no more of them. */
  private static final int SHORT_SLICE_MS = 30_000;

  private record Kind(String sweep, int priority) {}

  private final Scheduler scheduler;
  private final HandBacks handBacks;
  private final Runnable renewNow;
  private final Map<HeldLease, Slice> running = new LinkedHashMap<>();

  /** What the last renewal named. */
  private List<List<Slice>> offered = List.of();

  private long offeredIn;

  Slices(Scheduler scheduler, HandBacks handBacks, Runnable renewNow) {
    this.renewNow = renewNow;
    this.scheduler = scheduler;
    this.handBacks = handBacks;
  }

  /** A slice that waits for a setup script begins only at {@link #onSetUp}. */
  void onStart(HeldLease held, Lease lease) {
    if (lease.getSpec().getSliceMs() > 0) {
      running.put(held, new Slice(held, lease));
      if (lease.getSetupKey().isEmpty()) {
        onSetUp(held);
      }
    }
  }

  void onSetUp(HeldLease held) {
    Slice slice = running.get(held);
    if (slice != null) {
      slice.beganMs = scheduler.nowMs();
      slice.dueAtMs = slice.beganMs + slice.lengthMs;
      if (slice.lengthMs < SHORT_SLICE_MS) {
        scheduler.schedule(slice.lengthMs, () -> renewIfDue(slice));
      }
    }
  }

  private void renewIfDue(Slice slice) {
    if (slice.isDue()) {
      renewNow.run();
    }
  }

  void onEnd(HeldLease held) {
    running.remove(held);
  }

  void addTo(Renewal.Builder renewal) {
    offered = List.of();
    if (running.isEmpty()) {
      return;
    }
    Map<Kind, List<Slice>> byKind = new LinkedHashMap<>();
    for (Slice slice : running.values()) {
      if (slice.saving || slice.isDue()) {
        Kind kind = new Kind(Ids.sweepOf(slice.held.jobId()), slice.held.priority);
        byKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(slice);
      }
    }
    offered = List.copyOf(byKind.values());
    offeredIn = renewal.getId();
    for (List<Slice> alike : offered) {
      Slice any = alike.getFirst();
      int all = alike.size();
      alike.removeIf(slice -> slice.saving);
      alike.sort(comparingLong(Slice::heldMs).reversed());
      DueSlices.Builder due =
          renewal
              .addDueBuilder()
              .setJobId(any.held.jobId())
              .setPriority(any.held.priority)
              .setSliceMs(any.lengthMs)
              .setSaving(all - alike.size());
      alike.forEach(slice -> due.addHeldMs(slice.heldMs()));
    }
  }

  void onRenewed(RenewalAnswer answer) {
    if (answer.getId() == offeredIn && answer.getGiveWayCount() == offered.size()) {
      for (int i = 0; i < offered.size(); i++) {
        offered.get(i).stream().limit(answer.getGiveWay(i)).forEach(Slice::giveWay);
      }
    }
  }

  /** One attempt of such a job. */
  private final class Slice {
    private final HeldLease held;
    private final long lengthMs;

    /** When its first lease would have been granted, had it never waited since. */
    private final long originMs;

    /** Asked again, it would again lose all that it has done. */
    private final boolean exitsUnsaved;

    private long beganMs = scheduler.nowMs();
    private long dueAtMs = Long.MAX_VALUE;
    private boolean saving;

    Slice(HeldLease held, Lease lease) {
      this.held = held;
      lengthMs = lease.getSpec().getSliceMs();
      originMs = scheduler.nowMs() - lease.getHeldMs();
      exitsUnsaved =
          lease.getAttemptsList().stream()
              .anyMatch(it -> it.getCause() == Cause.CAUSE_SIGNAL_UNANSWERED);
    }

    long heldMs() {
      return scheduler.nowMs() - originMs;
    }

    boolean isDue() {
      return scheduler.nowMs() >= dueAtMs && !exitsUnsaved && held.isStaying();
    }

    void giveWay() {
      saving =
          handBacks.request(held, new HandBackReason.SliceOver(held.saves.made()), this::runOn);
      if (!saving) {
        runOn();
      }
    }

    /** It may not have been ready for the signal, so it is tried again, ever less often. */
    private void runOn() {
      saving = false;
      dueAtMs = 2 * scheduler.nowMs() - beganMs;
    }
  }
}
