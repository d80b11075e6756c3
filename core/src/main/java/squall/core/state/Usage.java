package squall.core.state;

import org.HdrHistogram.Histogram;
import squall.core.model.Codecs;
import squall.core.proto.UsageHistograms;
import squall.core.proto.Verdict;

/** What the finished jobs of a sweep's part took. */
public final class Usage {
  /** Keeps a worker's wild figure from growing a histogram. */
  private static final long MAX_VALUE = 1L << 40;

  private final Histogram runMs;
  private final Histogram cpuMs;
  private final Histogram peakMemoryMib;

  Usage(UsageHistograms stored) {
    runMs = Codecs.histogram(stored.getRunMs());
    cpuMs = Codecs.histogram(stored.getCpuMs());
    peakMemoryMib = Codecs.histogram(stored.getPeakMemoryMib());
  }

  void add(long heldMs, Verdict verdict) {
    record(runMs, heldMs);
    if (verdict.getCpuMs() != 0 || verdict.getPeakMemoryMib() != 0) {
      record(cpuMs, verdict.getCpuMs());
      record(peakMemoryMib, verdict.getPeakMemoryMib());
    }
  }

  public static void record(Histogram histogram, long value) {
    histogram.recordValue(Math.clamp(value, 0, MAX_VALUE));
  }

  UsageHistograms encode() {
    return UsageHistograms.newBuilder()
        .setRunMs(Codecs.encode(runMs))
        .setCpuMs(Codecs.encode(cpuMs))
        .setPeakMemoryMib(Codecs.encode(peakMemoryMib))
        .build();
  }
}
