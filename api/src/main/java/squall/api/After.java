package squall.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A job or a sweep that all of a submission waits for.
 *
 * @param anyEnd it need only end, and not succeed
 */
public record After(String id, boolean anyEnd) {
  /** Each once, from all the fields that name one. One that is named both ways must succeed. */
  public static List<After> of(JobSpecOrBuilder job) {
    if (job.getAfter().isEmpty() && job.getAfterAllCount() + job.getAfterEndedCount() == 0) {
      return List.of();
    }
    Map<String, Boolean> anyEnd = new LinkedHashMap<>();
    if (!job.getAfter().isEmpty()) {
      anyEnd.put(job.getAfter(), job.getAfterAny());
    }
    job.getAfterAllList().forEach(id -> anyEnd.put(id, false));
    job.getAfterEndedList().forEach(id -> anyEnd.putIfAbsent(id, true));
    return anyEnd.entrySet().stream().map(it -> new After(it.getKey(), it.getValue())).toList();
  }

  /** The IDs of those that need only end, or of those that must succeed. */
  public static List<String> ids(JobSpecOrBuilder job, boolean anyEnd) {
    return of(job).stream().filter(after -> after.anyEnd == anyEnd).map(After::id).toList();
  }
}
