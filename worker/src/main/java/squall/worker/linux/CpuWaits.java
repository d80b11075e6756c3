package squall.worker.linux;

import java.io.File;
import java.util.ArrayList;
import java.util.List;

/** How long threads have had a core, and how long they have waited for one, as /proc tells. */
public final class CpuWaits {
  private CpuWaits() {}

  /**
   * One thread, since its birth.
   *
   * @param runnable it has a core, or waits for one, just now
   */
  public record Times(int thread, boolean runnable, long ranNs, long waitedNs) {}

  /** Empty for a process that has gone, or if the kernel keeps no such figures. */
  public static List<Times> ofThreads(int pid) {
    List<Times> all = new ArrayList<>();
    String[] threads = new File("/proc/" + pid + "/task").list();
    for (String thread : threads == null ? new String[0] : threads) {
      String folder = "/proc/" + pid + "/task/" + thread;
      String[] times = Processes.read(folder + "/schedstat").split(" ", -1);
      String stat = Processes.read(folder + "/stat");
      if (times.length > 2) {
        all.add(
            new Times(
                Integer.parseInt(thread),
                stat.startsWith(" R", stat.lastIndexOf(')') + 1),
                Long.parseLong(times[0]),
                Long.parseLong(times[1])));
      }
    }
    return all;
  }
}
