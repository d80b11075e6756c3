package squall.core.failures;

import static java.util.Comparator.comparingInt;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.Standout;

/**
 * The most common parameters and machines among some jobs, in bounded memory. When a key has more
 * values than there is room for, the rare ones are evicted by the method of Misra and Gries, which
 * never loses a value that a good part of the jobs have.
 */
public final class CommonTraits {
  private static final String MACHINE = "machine";
  private static final int MAX_KEYS = 32;
  private static final int MAX_VALUE_CHARS = 256;
  private static final int MAX_STANDOUTS = 3;

  /** A standout has at least this many jobs, this share of its group, and this times its due. */
  private static final int LEAST_JOBS = 3;

  private static final double LEAST_SHARE = 0.15;
  private static final double LEAST_RATIO = 1.8;

  /** The log of the odds against it being chance: five heads in a row just pass. */
  private static final double LEAST_EVIDENCE = 3.4;

  private final int valuesKept;
  private final Map<String, Map<String, Tally>> byKey = new TreeMap<>();
  private int jobs;

  private static final class Tally {
    /** Jobs with the value since it was last taken in. */
    int jobs;

    /** Falls each time that another value finds no room. */
    int credit;
  }

  public CommonTraits(int valuesKept) {
    this.valuesKept = valuesKept;
  }

  public void add(Job job) {
    jobs++;
    if (job.getAttemptsCount() > 0) {
      count(MACHINE, JobRecords.machine(job));
    }
    job.getParamsMap().forEach(this::count);
  }

  /** The values that are far more common here than among {@code all}, the most common first. */
  List<Standout> standouts(CommonTraits all) {
    List<Standout> found = new ArrayList<>();
    byKey.forEach(
        (key, values) ->
            values.forEach(
                (value, tally) -> {
                  if (standsOut(tally.jobs, all.share(key, value))) {
                    Standout.Builder standout = Standout.newBuilder().setCount(tally.jobs);
                    found.add(standout.setKey(key).setValue(value).build());
                  }
                }));
    found.sort(comparingInt(Standout::getCount).reversed().thenComparing(Standout::getValue));
    return found.subList(0, Math.min(found.size(), MAX_STANDOUTS));
  }

  private void count(String key, String value) {
    if (value.length() > MAX_VALUE_CHARS || (byKey.size() >= MAX_KEYS && !byKey.containsKey(key))) {
      return;
    }
    Map<String, Tally> values = byKey.computeIfAbsent(key, _ -> new HashMap<>());
    if (values.size() < valuesKept || values.containsKey(value)) {
      Tally tally = values.computeIfAbsent(value, _ -> new Tally());
      tally.jobs++;
      tally.credit++;
    } else {
      values.values().removeIf(tally -> --tally.credit == 0);
    }
  }

  /** A value that was never seen is given the benefit of one job. */
  private double share(String key, String value) {
    Tally tally = byKey.getOrDefault(key, Map.of()).get(value);
    return (tally == null ? 1.0 : tally.jobs) / Math.max(1, jobs);
  }

  private boolean standsOut(int count, double due) {
    double share = (double) count / jobs;
    if (count < LEAST_JOBS || share < LEAST_SHARE || share < LEAST_RATIO * due) {
      return false;
    }
    double others = count == jobs ? 0 : (jobs - count) * Math.log((1 - share) / (1 - due));
    return count * Math.log(share / due) + others >= LEAST_EVIDENCE;
  }
}
