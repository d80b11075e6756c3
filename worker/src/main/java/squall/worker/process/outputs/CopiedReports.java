package squall.worker.process.outputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.client.files.LocalFile;

/**
 * Finds the JUnit reports that a job has only copied from its shipped files or inputs. Equal bytes
 * do not prove that, as a true run may write just what was expected. They do if they hold a time
 * from a true clock, which no later run can read again. See journal/bugs/copied-report-passes.md.
 */
public final class CopiedReports {
  private static final int HEAD_BYTES = 8 << 10;
  private static final Pattern TIMESTAMP =
      Pattern.compile("\\stimestamp=[\"'](\\d{4}-\\d\\d-\\d\\d)[T ](\\d\\d):(\\d\\d):(\\d\\d)");

  /** Surefire may write no timestamp. But it tells each JVM when the run began, and lists that. */
  private static final Pattern START_OF_SUREFIRE =
      Pattern.compile("\\s(\\d{4}-\\d\\d-\\d\\d)T(\\d\\d)-(\\d\\d)-(\\d\\d)_\\d{3}-jvmRun");

  /** Whole class paths come before it. */
  private static final int HEAD_BYTES_OF_SUREFIRE = 1 << 20;

  /** Allows for the time zone, which few reports name, and for the length of the run. */
  private static final Duration TRUE_WITHIN = Duration.ofDays(1);

  /** A file that the job was given, and when that was written. */
  public record Given(long fingerprint, long bytes, long writtenNs) {
    public static Given of(String sha256, long bytes, long writtenNs) {
      return new Given(fingerprintOf(sha256), bytes, writtenNs);
    }

    static Given of(squall.api.File shipped) {
      var sha256 = Hashing.sha256().hashBytes(shipped.getData().asReadOnlyByteBuffer());
      return of(sha256.toString(), shipped.getData().size(), shipped.getWrittenNs());
    }

    private boolean wasWrittenAround(LocalDateTime time) {
      Duration apart = Duration.between(time, LocalDate.EPOCH.atStartOfDay().plusNanos(writtenNs));
      return apart.abs().compareTo(TRUE_WITHIN) < 0;
    }
  }

  private record Dated(String path, LocalDateTime time) {}

  private CopiedReports() {}

  /** The paths of the copies. It reads the reports, so it is not for the event loop. */
  static SortedSet<String> among(List<LocalFile> reports, Iterable<Given> given)
      throws IOException {
    ListMultimap<Long, Dated> byFingerprint = ArrayListMultimap.create();
    for (LocalFile report : reports) {
      try (var bytes =
          new HashingInputStream(
              Hashing.sha256(), Channels.newInputStream(report.source().open()))) {
        Optional<LocalDateTime> time = timeIn(bytes);
        if (time.isPresent()) {
          ByteStreams.exhaust(bytes);
          byFingerprint.put(
              fingerprintOf(bytes.hash().toString()), new Dated(report.path(), time.get()));
        }
      }
    }
    SortedSet<String> copies = new TreeSet<>();
    for (Given file : given) {
      for (Dated report : byFingerprint.get(file.fingerprint())) {
        if (file.wasWrittenAround(report.time())) {
          copies.add(report.path());
        }
      }
    }
    return copies;
  }

  private static Optional<LocalDateTime> timeIn(InputStream report) throws IOException {
    String head = new String(report.readNBytes(HEAD_BYTES), ISO_8859_1);
    Optional<LocalDateTime> time = timeBy(TIMESTAMP.matcher(head));
    if (time.isPresent() || !head.contains("surefire")) {
      return time;
    }
    String more = new String(report.readNBytes(HEAD_BYTES_OF_SUREFIRE - HEAD_BYTES), ISO_8859_1);
    return timeBy(START_OF_SUREFIRE.matcher(head + more));
  }

  private static Optional<LocalDateTime> timeBy(Matcher stamp) {
    try {
      return stamp.find()
          ? Optional.of(
              LocalDateTime.parse(
                  "%sT%s:%s:%s"
                      .formatted(stamp.group(1), stamp.group(2), stamp.group(3), stamp.group(4))))
          : Optional.empty();
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }

  /** A cache of inputs may hold millions of files. */
  private static long fingerprintOf(String sha256) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(sha256).asLong();
  }
}
