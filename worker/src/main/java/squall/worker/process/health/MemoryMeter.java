package squall.worker.process.health;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import squall.worker.linux.MemoryUse;
import squall.worker.linux.Processes;
import squall.worker.process.tree.Supervisor;

/**
 * Measures the memory of one process tree. Adding up resident sizes is cheap, but counts a shared
 * page once for each process. So that sum only says when to take the exact measure, which may take
 * seconds and is left to another thread. Lives on the event loop.
 */
public final class MemoryMeter {
  /** Below this the sum is not worth correcting. */
  private static final long SMALL_KIB = 32 << 10;

  private final Supervisor supervisor;
  private long measuredAtKib = SMALL_KIB;
  private volatile long peakKib;
  private boolean counting;

  public MemoryMeter(Supervisor supervisor) {
    this.supervisor = supervisor;
  }

  /** Tells later how many KiB the processes use, unless that is surely within the limit. */
  public void sample(List<Integer> pids, int limitMib, LongConsumer onCounted) {
    long sumKib = 0;
    List<Integer> threads = new ArrayList<>(pids.size());
    for (int pid : pids) {
      Processes.Memory memory = Processes.memory(pid);
      threads.add(memory.nowKib() > 0 ? pid : Processes.livingThread(pid));
      memory = memory.nowKib() > 0 ? memory : Processes.memory(threads.getLast());
      sumKib += memory.nowKib();
      note(memory.peakKib());
    }
    note(sumKib < SMALL_KIB ? sumKib : 0);
    boolean mayBeOver = limitMib > 0 && sumKib >> 10 >= limitMib;
    boolean hasGrown = pids.size() > 1 && sumKib > measuredAtKib * 21 / 20;
    if (!counting && (mayBeOver || hasGrown)) {
      measuredAtKib = sumKib;
      count(threads, onCounted);
    }
  }

  /** It then rests for as long as the count took. */
  private void count(List<Integer> threads, LongConsumer onCounted) {
    counting = true;
    long beganMs = supervisor.loop.nowMs();
    supervisor.measure(
        () -> MemoryUse.kib(threads),
        kib -> {
          supervisor.loop.schedule(supervisor.loop.nowMs() - beganMs, () -> counting = false);
          note(kib);
          onCounted.accept(kib);
        });
  }

  /** Takes note of a size that the tree is known to have reached. */
  public void note(long kib) {
    peakKib = Math.max(peakKib, kib);
  }

  public int peakMib() {
    return (int) Math.ceilDiv(peakKib, 1024);
  }
}
