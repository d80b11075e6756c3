package squall.server.fleet;

import squall.api.Sample;

/** What has happened in the whole cluster since this server started. */
public record Tally(
    long joins, long losses, long retirements, long requeues, long submitted, long ended) {
  static final Tally NOTHING = new Tally(0, 0, 0, 0, 0, 0);

  Tally plus(Sample sample) {
    return new Tally(
        joins + sample.getJoins(),
        losses + sample.getLosses(),
        retirements + sample.getRetirements(),
        requeues + sample.getRequeues(),
        submitted + sample.getSubmitted(),
        ended + sample.getEnded());
  }
}
