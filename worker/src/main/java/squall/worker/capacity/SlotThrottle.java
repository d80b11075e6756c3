package squall.worker.capacity;

import squall.worker.Alarm;
import squall.worker.Observer;
import squall.worker.Scheduler;
import squall.worker.Trouble;

/**
 * How many slots a machine that is short of something offers. Trouble cuts them to those that are
 * in use. They grow back after a wait, which doubles each time that the trouble returns.
 */
public final class SlotThrottle {
  private static final long FIRST_WAIT_MS = 500;
  private static final long LONGEST_WAIT_MS = 30_000;
  private static final long GROWTH_MS = 1_000;

  private final int allSlots;
  private final Scheduler scheduler;
  private final Observer observer;
  private final Runnable onChange;
  private final Alarm growth;
  private int slots;
  private long waitMs;
  private boolean waiting;
  private String trouble = "";

  public SlotThrottle(int allSlots, Scheduler scheduler, Observer observer, Runnable onChange) {
    this.allSlots = allSlots;
    this.scheduler = scheduler;
    this.observer = observer;
    this.onChange = onChange;
    growth = new Alarm(scheduler, this::grow);
    slots = allSlots;
  }

  public int slots() {
    return slots;
  }

  /** Why it offers no slot at all, or "". */
  public String whyClosed() {
    return slots == 0 ? "It cannot run jobs: " + trouble + "." : "";
  }

  public void onTrouble(Trouble met, int busySlots) {
    trouble = met.what();
    slots = Math.min(slots, busySlots);
    if (!waiting) {
      waiting = true;
      waitMs = Math.clamp(2 * waitMs, FIRST_WAIT_MS, LONGEST_WAIT_MS);
      // Machines in step would each be given the same job again.
      growth.setIn(waitMs - scheduler.random().nextLong(waitMs / 2));
      observer.onNote("Taking fewer jobs for a while: " + trouble + ".");
    }
    onChange.run();
  }

  public void onSuccess() {
    if (slots == allSlots) {
      waitMs = 0;
    }
  }

  /** The trouble was a job's own doing, so the next need not wait longer. */
  public void forgive() {
    waitMs = 0;
  }

  private void grow() {
    waiting = false;
    slots = Math.min(allSlots, slots + Math.max(1, slots / 2));
    if (slots < allSlots) {
      growth.setIn(GROWTH_MS);
    }
    onChange.run();
  }
}
