package squall.rig.score;

import java.util.List;

/** The three gates on one kind of call: none is refused, none is very slow, and few are slow. */
final class CallGates {
  private static final long LONGEST_MS = 5_000;
  private static final long P99_MS = 100;

  final Latencies latencies;
  private final long warmupMs;
  private long refused;

  CallGates(long warmupMs, long pointMs) {
    this.warmupMs = warmupMs;
    latencies = new Latencies(warmupMs, pointMs);
  }

  void refused(long atMs, long count) {
    refused += atMs >= warmupMs ? count : 0;
  }

  /**
   * Adds the gates.
   *
   * @param planned whether the scenario makes such calls after its warm-up
   */
  void judge(Gates gates, String call, String refusals, boolean planned, List<Long> faultsMs) {
    Report.Latency ms = latencies.report(faultsMs);
    boolean sampled = ms.max() != null;
    gates
        .when(planned || refused > 0, "there is no " + call + " after warm-up, floods aside")
        .atMost(refusals, sampled || refused > 0 ? refused : null, 0, "")
        .atMost("longest " + call, ms.max(), LONGEST_MS, " ms");
    if (sampled && ms.worstWindowP99() == null) {
      gates.when(false, "every window touches a server fault");
    }
    gates.atMost(call + " p99 in the worst window", ms.worstWindowP99(), P99_MS, " ms");
  }
}
