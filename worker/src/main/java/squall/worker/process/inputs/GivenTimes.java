package squall.worker.process.inputs;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import squall.api.File;
import squall.api.Files;
import squall.api.FolderTimes;

/**
 * Dates the files and folders that a job is given just before its start, in the order in which they
 * were written. So make finds stale what is stale at home, and also what was built on this machine
 * before the job, whichever of the two machines' clocks is ahead. See journal/input-times.md.
 */
public final class GivenTimes {
  private static final long FINEST_STEP_NS = 1_000;
  private static final long SECOND_NS = 1_000_000_000;

  /** So that a report which the job copies with its time is older than the job's folder. */
  private static final long MARGIN_NS = 1_000_000;

  /** By so much a file system's clock may lag. */
  private static final long LONGEST_TICK_NS = 10_000_000;

  /** The one that the job does without would take a second of waiting for each second of files. */
  enum Spacing {
    /** Every file is newer than all that was built before the job. */
    ALL_NEW,

    /**
     * Files of different seconds get different seconds, so tools such as tar keep their order.
     * Those of the last second are newer than all that was built before the job.
     */
    SECONDS_APART;

    static Spacing of(boolean mayFindABuild) {
      return mayFindABuild ? ALL_NEW : SECONDS_APART;
    }
  }

  /** From a `written_ns` to its new time, once the job has a folder. */
  public interface Rule {
    LongUnaryOperator forFolderMadeAt(long startNs);
  }

  private final long[] written;
  private final Spacing spacing;
  private final long stepNs;

  /** With {@code wholeSeconds}, the disk keeps no finer times. */
  GivenTimes(LongStream written, Spacing spacing, boolean wholeSeconds) {
    this.written = written.filter(ns -> ns != 0).sorted().distinct().toArray();
    this.spacing = spacing;
    stepNs = wholeSeconds ? SECOND_NS : FINEST_STEP_NS;
  }

  static LongStream of(Files shipped) {
    return LongStream.concat(
        shipped.getFilesList().stream().mapToLong(File::getWrittenNs),
        FolderTimes.of(shipped).values().stream().mapToLong(ns -> ns));
  }

  /** After so long, those that must be new are dated after what has been built so far. */
  long waitMs() {
    long steps =
        Arrays.stream(written)
            .filter(
                ns -> spacing == Spacing.ALL_NEW || shareASecond(ns, written[written.length - 1]))
            .count();
    long ns = steps * stepNs + Math.max(stepNs, MARGIN_NS) + stepNs + LONGEST_TICK_NS;
    return Math.ceilDiv(ns, 1_000_000);
  }

  /**
   * From a `written_ns` to its new time. What came with none counts as the newest.
   *
   * @param startNs a time that the folder's file system has just given. No write can leave an
   *     earlier one
   */
  LongUnaryOperator endingAt(long startNs) {
    long newestNs = startNs - Math.max(stepNs, MARGIN_NS);
    long[] given = new long[written.length];
    long ns = newestNs;
    for (int i = written.length - 1; i >= 0; i--) {
      boolean apart =
          spacing == Spacing.SECONDS_APART
              && i + 1 < written.length
              && !shareASecond(written[i], written[i + 1]);
      ns -= (apart ? ns % SECOND_NS : 0) + stepNs;
      given[i] = ns;
    }
    return writtenNs -> writtenNs == 0 ? newestNs : given[Arrays.binarySearch(written, writtenNs)];
  }

  private static boolean shareASecond(long oneNs, long otherNs) {
    return oneNs / SECOND_NS == otherNs / SECOND_NS;
  }
}
