package squall.core.model;

import java.util.List;
import java.util.stream.Stream;
import squall.core.proto.SourceRuns;

/** Reads {@link SourceRuns}. */
public final class InputRuns {
  /** In place of an index: the end of all of a batch's jobs, and of those of its reruns. */
  public static final int ALL = -1;

  /** In place of an index: each job of the dependant waits for the one with its own. */
  public static final int EACH = -2;

  private InputRuns() {}

  /** The newest rerun that counts for one job of a sweep, or for {@link #ALL}; or 0 if all do. */
  public static long through(List<SourceRuns> ofJob, long sweep, int index) {
    return Stream.of(index, ALL)
        .flatMap(
            event -> ofJob.stream().filter(it -> it.getSweep() == sweep && it.getEvent() == event))
        .findFirst()
        .map(SourceRuns::getThrough)
        .orElse(0L);
  }
}
