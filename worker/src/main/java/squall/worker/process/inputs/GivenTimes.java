package squall.worker.process.inputs;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import squall.api.File;
import squall.api.FileTimes;

/**
 * Dates the files that a job is given just before its start, in the order in which they were
 * written. So make finds stale what is stale at home, and also whatever was built on this machine
 * before the job, whichever of the two machines' clocks is ahead. See
 * journal/bugs/kept-times-mislead-make.md.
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

  /**
   * From a file's `written_ns` to its new time. A file that came with none counts as the newest.
   *
   * @param startNs a time that the folder's file system has just given. No write can leave an
   *     earlier one
   * @param newestKeptNs of the inputs that keep their times, since jobs share them, or 0. A file
   *     that is no newer keeps its own
   */
  static LongUnaryOperator dating(LongStream written, long startNs, long newestKeptNs) {
    long stepNs = startNs % SECOND_NS == 0 ? SECOND_NS : FINEST_STEP_NS;
    long newestNs = startNs - Math.max(stepNs, MARGIN_NS);
    long[] times = written.sorted().distinct().toArray();
    long oldestNs = newestNs - stepNs * times.length;
    return writtenNs -> {
      if (writtenNs == 0) {
        return newestNs;
      }
      boolean moves = writtenNs > newestKeptNs && oldestNs > newestKeptNs;
      return moves ? oldestNs + stepNs * Arrays.binarySearch(times, writtenNs) : writtenNs;
    };
  }

  /**
   * The same for all of a job's files. It first waits until even the oldest can be dated after what
   * has been built so far, so it is not for the event loop.
   *
   * @param clock a new file's path, on the disk that holds them
   */
  static LongUnaryOperator datingAll(long[] written, Path clock) throws IOException {
    try {
      Thread.sleep(Duration.ofNanos(written.length * FINEST_STEP_NS + MARGIN_NS + LONGEST_TICK_NS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    long startNs = FileTimes.toNs(Files.getLastModifiedTime(Files.createFile(clock)));
    return dating(Arrays.stream(written), startNs, 0);
  }
}
