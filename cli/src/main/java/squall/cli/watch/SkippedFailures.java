package squall.cli.watch;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;
import squall.client.SquallClient;
import squall.core.filter.Fold;

/** A skip clears no failure, so a rerun that skipped a failed test has not passed. */
final class SkippedFailures {
  private static final int JOBS_AT_ONCE = 500;

  private SkippedFailures() {}

  /** A run that would still fail a gate, of a test that this sweep skipped. */
  static Optional<Job> find(SquallClient client, String id) {
    Sweep original = client.sweep(id);
    if (original.getRerunOf().isEmpty()) {
      return Optional.empty();
    }
    while (!original.getRerunOf().isEmpty()) {
      original = client.sweep(original.getRerunOf());
    }
    Selector skips = Selector.newBuilder().setId(id).putWhere("state", "skipped").build();
    Selector.Builder standing =
        Selector.newBuilder()
            .setId(original.getId())
            .setWithReruns(true)
            .putWhere("state", "failed,cancelled");
    for (List<Job> some : Iterables.partition(client.list(skips), JOBS_AT_ONCE)) {
      Map<Integer, Job> skipped = Maps.uniqueIndex(some, Job::getIndex);
      for (Job run :
          client.list(standing.setIndexes(Joiner.on(',').join(skipped.keySet())).build())) {
        Job skip = skipped.get(run.getIndex());
        if (skip != null && !run.hasWaiver() && Fold.areSameTest(run, skip)) {
          return Optional.of(run);
        }
      }
    }
    return Optional.empty();
  }
}
