package squall.core.model;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.RowSetting;
import squall.core.proto.Shape;
import squall.core.proto.SweepDefinition;

/** What the new settings of an update or a rerun do to a job, a shape and a sweep. */
public final class Changes {
  public static final JobChanges NONE = JobChanges.getDefaultInstance();

  private Changes() {}

  /** Both, where the later wins. */
  public static JobChanges merge(JobChanges earlier, JobChanges later) {
    return earlier.equals(NONE) ? later : earlier.toBuilder().mergeFrom(later).build();
  }

  /** Whether the later leaves nothing of the earlier. */
  public static boolean replaces(JobChanges later, JobChanges earlier) {
    return merge(earlier, later).equals(later);
  }

  /** The longer timeout and the greater number of retries, of those that they set. */
  public static JobChanges looserLimits(JobChanges one, JobChanges other) {
    JobChanges.Builder looser = JobChanges.newBuilder();
    List<JobChanges> both = List.of(one, other);
    both.stream()
        .filter(JobChanges::hasTimeoutMs)
        .map(JobChanges::getTimeoutMs)
        .max(Comparator.comparingLong(ms -> ms == 0 ? Long.MAX_VALUE : ms))
        .ifPresent(looser::setTimeoutMs);
    if (one.hasRetries() || other.hasRetries()) {
      looser.setRetries(Math.max(one.getRetries(), other.getRetries()));
    }
    return looser.build();
  }

  /** Those that decide which machines a job fits. */
  public static JobChanges needs(JobChanges all) {
    return all.toBuilder().clearTimeoutMs().clearRetries().clearDeadlineMs().build();
  }

  public static JobSpec.Builder apply(JobChanges changes, JobSpec.Builder spec) {
    if (changes.hasTimeoutMs()) {
      spec.setTimeoutMs(changes.getTimeoutMs()).clearTimeoutColumn();
    }
    if (changes.hasMemoryMib()) {
      spec.setMemoryMib(changes.getMemoryMib());
    }
    if (changes.hasSlots()) {
      spec.setSlots(changes.getSlots());
    }
    if (changes.hasRetries()) {
      spec.setRetries(changes.getRetries());
    }
    if (changes.getRequireCount() > 0) {
      Map<String, String> labels = labels(changes, spec.getRequireMap());
      spec.clearRequire().putAllRequire(labels);
    }
    return spec;
  }

  public static Shape apply(JobChanges changes, Shape shape) {
    return shape.toBuilder()
        .setSlots(changes.hasSlots() ? changes.getSlots() : shape.getSlots())
        .setMemoryMib(changes.hasMemoryMib() ? changes.getMemoryMib() : shape.getMemoryMib())
        .clearRequire()
        .putAllRequire(labels(changes, shape.getRequireMap()))
        .build();
  }

  /** A setting that is given no longer comes from a column. */
  public static void apply(JobChanges changes, SweepDefinition.Builder sweep) {
    if (changes.hasMemoryMib()) {
      sweep.getOptionsBuilder().clearMemoryColumn();
    }
    if (changes.hasSlots()) {
      sweep.getOptionsBuilder().clearSlotsColumn();
    }
    if (changes.hasDeadlineMs()) {
      sweep.getOptionsBuilder().setDeadlineMs(changes.getDeadlineMs());
    }
    if (!RowSetting.anyIn(sweep.getOptions())) {
      sweep.clearRowLanes();
    }
  }

  /** The labels that a job requires, sorted. */
  public static Map<String, String> labels(JobChanges changes, Map<String, String> before) {
    Map<String, String> labels = new TreeMap<>(before);
    changes
        .getRequireMap()
        .forEach((name, value) -> labels.compute(name, (_, _) -> value.isEmpty() ? null : value));
    return labels;
  }
}
