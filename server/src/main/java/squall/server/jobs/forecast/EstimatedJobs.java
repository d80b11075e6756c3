package squall.server.jobs.forecast;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import squall.core.model.Codecs;
import squall.core.model.Lengths;
import squall.core.model.StragglerRule;
import squall.core.proto.LengthCounts;

/**
 * A sweep's jobs by their estimates, and how those compare with the run times so far. A job with no
 * estimate counts as one of the mean length. Times are in milliseconds.
 */
final class EstimatedJobs {
  /**
   * The jobs that start first are those whose estimates err upwards, and the first to end even more
   * so. Running this much faster than their estimates therefore says nothing of the rest, and where
   * they run slower, the rest may be slower still.
   */
  private static final double EXPECTED_SHORTFALL = 0.15;

  /** The estimates count as much as this share of the started jobs, had those run as expected. */
  private static final double TRUST = 0.05;

  /** A job that has outrun its estimate goes on for this share of its age. */
  private static final double OVERRUN = 0.05;

  private static final int ROUNDS = 30;

  /** Jobs that are alike. The age of waiting ones is 0. */
  record Cohort(double estimateMs, double ageMs, long jobs) {
    /**
     * For started jobs, if run times are their estimates times a factor. A straggler's estimate
     * says nothing any more, so it is given as long again as it has been one.
     */
    double leftMs(double factor) {
      double overdueMs = ageMs - StragglerRule.limitFor(Math.max(1, factor) * estimateMs);
      return Math.max(Math.max(factor * estimateMs - ageMs, OVERRUN * ageMs), overdueMs);
    }
  }

  /** In the order in which they will start. */
  final List<Cohort> waiting = new ArrayList<>();

  final List<Cohort> started = new ArrayList<>();
  private final double meanMs;
  private final boolean mostlyKnown;

  /** The sum of the estimates of the jobs that have ended. */
  private double endedEstimatesMs;

  /** One class, in all partitions. */
  private static final class Sum {
    long waiting;
    long ended;
    final Histogram startedMs = Codecs.histogram(ByteString.EMPTY);

    long jobs() {
      return waiting + ended + startedMs.getTotalCount();
    }
  }

  EstimatedJobs(List<LengthCounts> lengths) {
    Map<Integer, Sum> sums = new TreeMap<>(Comparator.reverseOrder());
    for (LengthCounts counts : lengths) {
      Sum sum = sums.computeIfAbsent(counts.getLength(), _ -> new Sum());
      sum.waiting += counts.getWaiting();
      sum.ended += counts.getEnded();
      if (!counts.getStartedMs().isEmpty()) {
        sum.startedMs.add(Codecs.histogram(counts.getStartedMs()));
      }
    }
    long known = 0;
    double knownMs = 0;
    for (var entry : sums.entrySet()) {
      long jobs = entry.getKey() == Lengths.UNKNOWN ? 0 : entry.getValue().jobs();
      known += jobs;
      knownMs += jobs * Lengths.middleMs(entry.getKey());
    }
    meanMs = knownMs / Math.max(1, known);
    mostlyKnown = known > sums.getOrDefault(Lengths.UNKNOWN, new Sum()).jobs();
    sums.forEach(this::add);
  }

  /** Otherwise the run times so far say more than the estimates do. */
  boolean areMostlyKnown() {
    return mostlyKnown;
  }

  /**
   * By how much run times exceed their estimates, as on slower machines. A job that still runs
   * counts as its estimate times that same factor, or as its age if that is more.
   */
  double factor(Histogram endedMs) {
    double spentMs = endedMs.getTotalCount() == 0 ? 0 : endedMs.getMean() * endedMs.getTotalCount();
    double begunMs = endedEstimatesMs + estimatesMs(started);
    double trustMs = TRUST * estimatesMs(started);
    double factor = 1;
    for (int round = 0; round < ROUNDS && begunMs > 0; round++) {
      double totalMs = spentMs + trustMs;
      for (Cohort cohort : started) {
        totalMs += cohort.jobs * Math.max(cohort.ageMs, factor * cohort.estimateMs);
      }
      factor = totalMs / (begunMs + trustMs);
    }
    double doubt = EXPECTED_SHORTFALL * (1 - endedShare());
    return factor < 1
        ? Math.min(1, factor * (1 + doubt))
        : factor + Math.min(factor - 1, factor * doubt / 2);
  }

  /** Of the estimates of the jobs that have started, the share that run times have yet to test. */
  double untested() {
    return estimatesMs(started) / Math.max(1, endedEstimatesMs + estimatesMs(started));
  }

  private double endedShare() {
    double allMs = endedEstimatesMs + estimatesMs(started) + estimatesMs(waiting);
    return endedEstimatesMs / Math.max(1, allMs);
  }

  private void add(int length, Sum sum) {
    double estimateMs = length == Lengths.UNKNOWN ? meanMs : Lengths.middleMs(length);
    endedEstimatesMs += sum.ended * estimateMs;
    if (sum.waiting > 0) {
      waiting.add(new Cohort(estimateMs, 0, sum.waiting));
    }
    for (HistogramIterationValue age : sum.startedMs.recordedValues()) {
      double ageMs = JobAges.middle(sum.startedMs, age);
      started.add(new Cohort(estimateMs, ageMs, age.getCountAtValueIteratedTo()));
    }
  }

  private static double estimatesMs(List<Cohort> cohorts) {
    return cohorts.stream().mapToDouble(cohort -> cohort.jobs * cohort.estimateMs).sum();
  }
}
