package squall.cli.results;

import static squall.core.model.BatchIds.MAX_PARTITIONS;

import com.google.common.collect.Iterables;
import squall.api.Job;
import squall.api.Selector;
import squall.cli.exports.OneJob;
import squall.cli.select.JobSource;
import squall.cli.select.Selectors;
import squall.client.JobStates;
import squall.client.ListedJob;
import squall.core.filter.Conditions;
import squall.core.filter.Scopes;

/**
 * Filters by state in the command, to count the jobs that it leaves out though they have not
 * passed. A count of the cluster's would be of another moment than the listing.
 */
final class StateFilter {
  private final Selector selector;
  private long leftOut;

  StateFilter(Selector selector) {
    this.selector = selector;
  }

  /** The selected jobs. Walk them once. */
  Iterable<ListedJob> list(JobSource source) {
    if (!Selectors.isByState(selector)) {
      return source.download(selector);
    }
    var scope = Scopes.of(Selectors.onlyByState(selector), MAX_PARTITIONS).orElseThrow();
    Conditions states = new Conditions(scope.getFilter());
    return Iterables.filter(
        source.download(Selectors.orNotPassed(selector)), job -> takes(states, job.parse()));
  }

  /** So far. */
  long leftOut() {
    return leftOut;
  }

  private boolean takes(Conditions states, Job job) {
    boolean taken = new OneJob(job).passes(states);
    leftOut += taken || JobStates.allSucceeded(JobStates.counts(job)) ? 0 : 1;
    return taken;
  }
}
