package squall.core.compare;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.Case;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;

/** Where one of two compared sweeps is read: a cluster or an export. Its methods may block. */
public interface Side {
  /** Takes a sweep's tests. */
  interface Marks {
    /** The place is among the tests at that index, in the order of a listing. */
    void add(Match.Key key, Mark mark, int index, int place);
  }

  Sweep sweep(String id);

  /** How many of a sweep's jobs, with its reruns, have not ended. */
  long unfinished(Selector selector);

  /** By index. */
  Iterable<Job> list(Selector selector);

  /** For a result that does not hold them all. It may be one of {@code FailedAttempts}. */
  CompletableFuture<List<Case>> storedCases(Job job);

  /** Gives the selected jobs as tests, if it can do so faster than it lists them. */
  default boolean scan(Selector selector, Match match, Marks marks) {
    return false;
  }
}
