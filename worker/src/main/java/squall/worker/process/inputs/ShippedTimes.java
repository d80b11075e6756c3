package squall.worker.process.inputs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import squall.api.File;

/**
 * Dates a job's shipped files just before its start, in the order in which they were written. So
 * make finds stale what is stale at home, and also whatever was built on this machine before the
 * job, whichever of the two machines' clocks is ahead. See journal/bugs/kept-times-mislead-make.md.
 */
final class ShippedTimes {
  private static final long FINEST_STEP_NS = 1_000;
  private static final long SECOND_NS = 1_000_000_000;

  private ShippedTimes() {}

  /**
   * From a file's `written_ns` to its new time. A file that came with none counts as the newest.
   *
   * @param startNs a time that the folder's file system has just given. No write can leave an
   *     earlier one
   * @param newestInputNs of the job's inputs, or 0. Those keep their times, as jobs share them, so
   *     a file that is no newer keeps its own
   */
  static LongUnaryOperator of(List<File> files, long startNs, long newestInputNs) {
    long stepNs = startNs % SECOND_NS == 0 ? SECOND_NS : FINEST_STEP_NS;
    Map<Long, Long> moved = new HashMap<>(Map.of(0L, startNs - stepNs));
    long[] times = files.stream().mapToLong(File::getWrittenNs).sorted().distinct().toArray();
    boolean hasRoom = newestInputNs < startNs - stepNs * (times.length + 1);
    for (int i = 0; i < times.length; i++) {
      if (hasRoom && times[i] > newestInputNs) {
        moved.put(times[i], startNs - stepNs * (times.length + 1 - i));
      }
    }
    return writtenNs -> moved.getOrDefault(writtenNs, writtenNs);
  }
}
