package squall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import squall.api.Attempt;
import squall.api.Columns;
import squall.api.Durations;
import squall.api.Job;
import squall.api.Outcome;
import squall.api.Result;
import squall.api.RunTime;
import squall.api.Selector;

/**
 * The run times of earlier jobs, as estimates for the rows that agree with them in some columns.
 * Pass {@link #estimateMs} to {@link Rows#estimate}. It takes 8 bytes for each job.
 */
public final class PastRuns {
  /** An entry is 48 bits of a row's hash, then a time as the upper half of a float. */
  private static final int TIME_BITS = 16;

  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  private static final int BUCKET_BITS = 18;

  private static final String INDEX = "index";

  private static final Set<Integer> JOB_FIELDS =
      Set.of(
          Job.INDEX_FIELD_NUMBER,
          Job.RESULT_FIELD_NUMBER,
          Job.PARAMS_FIELD_NUMBER,
          Job.ATTEMPTS_FIELD_NUMBER);

  private final List<String> columns;
  private final boolean chosen;
  private final boolean byIndex;
  private List<String> match;
  private final LongStream.Builder added = LongStream.builder();
  private final long[] entries;

  /**
   * Where each bucket of entries begins. A search of them all would miss the cache at each step.
   */
  private final int[] starts = new int[(1 << BUCKET_BITS) + 1];

  private final int[] places;
  private boolean anyEnded;

  /**
   * Reads earlier jobs, or throws IllegalArgumentException if none of them can match any row.
   *
   * @param jobs passes each job to its argument
   * @param columns those of the new rows; with none, jobs match by index
   * @param match the columns that must agree; if empty, all that both have
   */
  public PastRuns(Consumer<Consumer<Job>> jobs, List<String> columns, List<String> match) {
    byIndex = columns.isEmpty();
    this.columns = byIndex ? List.of(INDEX) : List.copyOf(columns);
    this.match = List.copyOf(match);
    chosen = !match.isEmpty();
    match.forEach(this::place);
    jobs.accept(this::add);
    entries = added.build().sorted().toArray();
    Arrays.stream(entries).forEach(entry -> starts[bucketOf(entry) + 1]++);
    Arrays.setAll(starts, bucket -> bucket == 0 ? 0 : starts[bucket] + starts[bucket - 1]);
    places = this.match.stream().mapToInt(this::place).toArray();
    if (entries.length == 0 && anyEnded) {
      throw new IllegalArgumentException(
          "The earlier jobs do not have %s of the columns %s. Match on columns that both have."
              .formatted(chosen ? "all" : "any", String.join(", ", chosen ? match : columns)));
    }
  }

  /** The same for a sweep and its reruns. */
  public static PastRuns ofSweep(
      SquallClient client, String sweep, List<String> columns, List<String> match) {
    return new PastRuns(each -> list(client, sweep, each), columns, match);
  }

  /** Whether it needs a field of a job, or of any message within one. */
  public static boolean reads(FieldDescriptor field) {
    Descriptor type = field.getContainingType();
    return type.equals(Job.getDescriptor())
        ? JOB_FIELDS.contains(field.getNumber())
        : !type.equals(Result.getDescriptor());
  }

  /** The longest run time of the jobs that agree with a row, to within 1%, or 0 if none does. */
  public long estimateMs(List<String> row) {
    List<String> values = new ArrayList<>(places.length);
    for (int place : places) {
      values.add(row.get(place));
    }
    long hash = hash(values);
    int bucket = bucketOf(hash);
    int last =
        -Arrays.binarySearch(entries, starts[bucket], starts[bucket + 1], hash | TIME_MASK) - 2;
    return last < 0 || (entries[last] & ~TIME_MASK) != hash
        ? 0
        : (long) Float.intBitsToFloat((int) entries[last] << TIME_BITS);
  }

  private static void list(SquallClient client, String sweep, Consumer<Job> each) {
    List<String> reruns = client.sweep(sweep).getRerunsList();
    client
        .download(Selector.newBuilder().setId(sweep).build())
        .forEach(job -> each.accept(job.parse(JOB_FIELDS)));
    for (String rerun : reruns) {
      try {
        list(client, rerun, each);
      } catch (SquallException e) {
        // A rerun with no results may have been deleted meanwhile.
        if (e.code() != Status.Code.NOT_FOUND) {
          throw e;
        }
      }
    }
  }

  private int place(String column) {
    int place = Iterables.indexOf(columns, column::equalsIgnoreCase);
    if (place < 0) {
      throw new IllegalArgumentException(
          "There is no column '%s' to match on. The columns are %s."
              .formatted(column, String.join(", ", columns)));
    }
    return place;
  }

  private void add(Job job) {
    if (!job.hasResult()) {
      return;
    }
    anyEnded = true;
    Map<String, String> params = byIndex ? Map.of(INDEX, "" + job.getIndex()) : job.getParamsMap();
    if (match.isEmpty()) {
      match = columns.stream().filter(column -> Columns.lookUp(params, column) != null).toList();
    }
    List<String> values = new ArrayList<>();
    for (String column : match) {
      String value = Columns.lookUp(params, column);
      if (value == null) {
        return;
      }
      values.add(value);
    }
    if (!values.isEmpty()) {
      added.add(hash(values) | Float.floatToIntBits((float) runMs(job)) >>> TIME_BITS);
    }
  }

  /**
   * Its longest try. An attempt that was lost or handed back is part of the next, which resumes it.
   */
  private static long runMs(Job job) {
    long longestMs = 1;
    long tryMs = 0;
    for (Attempt attempt : job.getAttemptsList()) {
      tryMs += attempt.getUnlistedRunMs() + RunTime.of(attempt).ms();
      longestMs = Math.max(longestMs, tryMs);
      Outcome outcome = attempt.getOutcome();
      tryMs = outcome == Outcome.OUTCOME_LOST || outcome == Outcome.OUTCOME_RELEASED ? tryMs : 0;
    }
    return Math.min(longestMs, Durations.LONGEST.toMillis());
  }

  /** In the order of the entries, which are signed. */
  private static int bucketOf(long entry) {
    return (int) ((entry ^ Long.MIN_VALUE) >>> (Long.SIZE - BUCKET_BITS));
  }

  /** No value holds a zero byte. */
  private static long hash(List<String> values) {
    byte[] joined = String.join("\0", values).getBytes(UTF_8);
    return Hashing.farmHashFingerprint64().hashBytes(joined).asLong() & ~TIME_MASK;
  }
}
