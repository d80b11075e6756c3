package squall.worker.process.inputs;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import squall.api.File;

/**
 * Dates the files that a job is given just before its start, in the order in which they were
 * written. So make finds stale what is stale at home, and also whatever was built on this machine
 * before the job, whichever of the two machines' clocks is ahead. See journal/input-times.md.
 */
public final class GivenTimes {
  private static final long FINEST_STEP_NS = 1_000;
  private static final long SECOND_NS = 1_000_000_000;

  /** So that a report which the job copies with its time is older than the job's folder. */
  private static final long MARGIN_NS = 1_000_000;

  /** By so much a file system's clock may lag. */
  private static final long LONGEST_TICK_NS = 10_000_000;

  /** From a file's `written_ns` to its new time, once the job has a folder. */
  public interface Rule {
    LongUnaryOperator forFolderMadeAt(long startNs);
  }

  private GivenTimes() {}

  static LongStream of(List<File> shipped) {
    return shipped.stream().mapToLong(File::getWrittenNs);
  }

  /** After so long, even the oldest of so many files is dated after what has been built so far. */
  static long waitMs(long files) {
    return Math.ceilDiv(files * FINEST_STEP_NS + MARGIN_NS + LONGEST_TICK_NS, 1_000_000);
  }

  /**
   * From a file's `written_ns` to its new time. A file that came with none counts as the newest.
   *
   * @param startNs a time that the folder's file system has just given. No write can leave an
   *     earlier one
   */
  static LongUnaryOperator dating(LongStream written, long startNs) {
    long stepNs = startNs % SECOND_NS == 0 ? SECOND_NS : FINEST_STEP_NS;
    long newestNs = startNs - Math.max(stepNs, MARGIN_NS);
    long[] times = written.sorted().distinct().toArray();
    long oldestNs = newestNs - stepNs * times.length;
    return writtenNs ->
        writtenNs == 0 ? newestNs : oldestNs + stepNs * Arrays.binarySearch(times, writtenNs);
  }
}
