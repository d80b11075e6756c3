package squall.core.query;

import com.google.protobuf.ByteString;
import org.HdrHistogram.Histogram;
import squall.core.model.Codecs;
import squall.core.model.StragglerRule;
import squall.core.proto.OldJobs;
import squall.core.state.ApplyContext;
import squall.core.state.running.Started;
import squall.core.state.usage.Usage;

/** The ages of some of a sweep's jobs that have started and not ended. */
final class AgeTally {
  private final Histogram startedMs = Codecs.histogram(ByteString.EMPTY);
  private final Histogram runningMs = Codecs.histogram(ByteString.EMPTY);
  private final OldJobs.Builder old = OldJobs.newBuilder();

  void add(Started job, ApplyContext now) {
    Usage.record(startedMs, job.batch.recentUse().ageMs(job, now.clockMs()));
    long ms = job.runningMs(now);
    if (ms >= StragglerRule.LEAST_LATE_MS) {
      Usage.record(runningMs, ms);
      if (ms > old.getOldestMs()) {
        old.setOldestMs(ms).setOldestIndex(job.index);
      }
    }
  }

  ByteString startedMs() {
    return Codecs.encode(startedMs);
  }

  OldJobs oldJobs() {
    return old.setRunningMs(Codecs.encode(runningMs)).build();
  }
}
