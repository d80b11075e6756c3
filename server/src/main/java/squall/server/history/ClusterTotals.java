package squall.server.history;

import squall.api.Sample;

/** What has happened in the whole cluster since this server started. */
public record ClusterTotals(
    long joins, long losses, long retirements, long requeues, long submitted, long ended) {
  static final ClusterTotals NOTHING = new ClusterTotals(0, 0, 0, 0, 0, 0);

  ClusterTotals plus(Sample sample) {
    return new ClusterTotals(
        joins + sample.getJoins(),
        losses + sample.getLosses(),
        retirements + sample.getRetirements(),
        requeues + sample.getRequeues(),
        submitted + sample.getSubmitted(),
        ended + sample.getEnded());
  }
}
