package squall.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/** Files keep their times as they travel, since tools such as make tell by those what is stale. */
public final class FileTimes {
  private FileTimes() {}

  /** For a `written_ns`, in which 0 means unknown. */
  public static long toNs(FileTime written) {
    return Math.max(1, written.to(NANOSECONDS));
  }

  public static void restore(Path file, long writtenNs) throws IOException {
    if (writtenNs > 0) {
      java.nio.file.Files.setLastModifiedTime(file, FileTime.from(writtenNs, NANOSECONDS));
    }
  }

  /** What says whether two jobs were given the same files: not their times, nor inherited data. */
  public static Files without(Files files) {
    Files.Builder plain = files.toBuilder().clearFolderTimes();
    for (File.Builder file : plain.getFilesBuilderList()) {
      file.clearWrittenNs();
      if (file.getInherited()) {
        file.clearData();
      }
    }
    return plain.build();
  }

  /** What a job's shipped files are kept under, times and all. Empty if it has none. */
  public static String keyOf(JobSpecOrBuilder job) {
    return job.getFilesDigest().isEmpty() || job.getTimedFilesDigest().isEmpty()
        ? job.getFilesDigest()
        : job.getTimedFilesDigest();
  }
}
