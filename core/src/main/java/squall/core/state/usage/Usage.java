package squall.core.state.usage;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import squall.api.CaseCounts;
import squall.api.CaseReports;
import squall.api.Outcome;
import squall.core.model.Codecs;
import squall.core.proto.Spending;
import squall.core.proto.StoredUse;
import squall.core.proto.UsageHistograms;
import squall.core.proto.Verdict;
import squall.core.state.ApplyContext;
import squall.core.state.running.Started;

/** What the finished jobs of a sweep's part took. */
public final class Usage {
  /** Keeps a worker's wild figure from growing a histogram. */
  private static final long MAX_VALUE = 1L << 40;

  private final Histogram runMs;
  private final Histogram cpuMs;
  private final Histogram peakMemoryMib;

  /** Null until a job has taken more than one attempt. Until then it equals {@code runMs}. */
  private @Nullable Histogram attemptMs;

  /** Null until a job has been stopped, whose time says nothing of how long a sound one takes. */
  private @Nullable Histogram stoppedMs;

  private long longestAttemptMs;

  /** Of the job that took so long, or -1 if that is not known. */
  private int longestIndex;

  private long lastResultMs;
  private int timed;
  private int finallyFailed;
  private int finallyFailedIndex;
  private int leftProcesses;
  private int leftProcessesIndex;
  private long missedSaves;
  private int missedSaveIndex;
  private CaseCounts cases;
  private long slotMs;
  private double cost;
  public final RecentUse recent;

  public Usage(UsageHistograms stored) {
    runMs = Codecs.histogram(stored.getRunMs());
    cpuMs = Codecs.histogram(stored.getCpuMs());
    peakMemoryMib = Codecs.histogram(stored.getPeakMemoryMib());
    attemptMs = stored.getAttemptMs().isEmpty() ? null : Codecs.histogram(stored.getAttemptMs());
    stoppedMs = stored.getStoppedMs().isEmpty() ? null : Codecs.histogram(stored.getStoppedMs());
    longestAttemptMs = stored.getLongestAttemptMs();
    longestIndex = stored.hasLongestIndex() ? stored.getLongestIndex() : -1;
    lastResultMs = stored.getLastResultMs();
    timed = stored.getTimed();
    finallyFailed = stored.getFinallyFailed();
    finallyFailedIndex = stored.getFinallyFailedIndex();
    leftProcesses = stored.getLeftProcesses();
    leftProcessesIndex = stored.getLeftProcessesIndex();
    missedSaves = stored.getMissedSaves();
    missedSaveIndex = stored.getMissedSaveIndex();
    cases = stored.getCases();
    slotMs = stored.getSpending().getSlotMs();
    cost = stored.getSpending().getCost();
    recent = new RecentUse(stored.getRecentUse());
  }

  /** Takes a running job that has its result, and how long it has held slots in all. */
  public void add(Started job, long heldMs, boolean byWorker, Verdict verdict, ApplyContext now) {
    timed += byWorker ? 1 : 0;
    long tookMs = heldMs - job.heldBeforeMs();
    // Results from before version 0.2.0 are known only by the histogram.
    longestAttemptMs = Math.max(tookMs, lastResultMs == 0 ? runMs.getMaxValue() : longestAttemptMs);
    if (now.format >= 11 && tookMs == longestAttemptMs) {
      longestIndex = job.index;
    }
    if (attemptMs == null && job.heldBeforeMs() > 0) {
      attemptMs = runMs.copy();
    }
    if (attemptMs != null) {
      record(attemptMs, tookMs);
    }
    record(runMs, heldMs);
    Outcome outcome = verdict.getOutcome();
    if (now.format >= 12
        && (outcome == Outcome.OUTCOME_ABORTED || outcome == Outcome.OUTCOME_TIMEOUT)) {
      stoppedMs = stoppedMs == null ? Codecs.histogram(ByteString.EMPTY) : stoppedMs;
      record(stoppedMs, heldMs);
    }
    lastResultMs = Math.max(lastResultMs, now.wallMs);
    if (verdict.getFinallyFailed() && finallyFailed++ == 0) {
      finallyFailedIndex = job.index;
    }
    if (verdict.getKilledProcessesCount() > 0 && leftProcesses++ == 0) {
      leftProcessesIndex = job.index;
    }
    if (verdict.getStored().hasReport()) {
      cases = CaseReports.sum(cases, verdict.getStored().getReport().getCounts());
    }
    if (verdict.getCpuMs() != 0 || verdict.getPeakMemoryMib() != 0) {
      record(cpuMs, verdict.getCpuMs());
      record(peakMemoryMib, verdict.getPeakMemoryMib());
    }
  }

  /** Takes any attempt that has ended. */
  void addCost(long moreSlotMs, double moreCost) {
    slotMs = LongMath.saturatedAdd(slotMs, moreSlotMs);
    cost += moreCost;
  }

  Spending spending() {
    return Spending.newBuilder().setSlotMs(slotMs).setCost(cost).build();
  }

  public void addMissedSave(int index) {
    if (missedSaves++ == 0) {
      missedSaveIndex = index;
    }
  }

  public long lastResultMs() {
    return lastResultMs;
  }

  public CaseCounts cases() {
    return cases;
  }

  public int finallyFailed() {
    return finallyFailed;
  }

  public static void record(Histogram histogram, long value) {
    histogram.recordValue(Math.clamp(value, 0, MAX_VALUE));
  }

  public UsageHistograms encode() {
    UsageHistograms.Builder encoded = UsageHistograms.newBuilder();
    if (longestIndex >= 0) {
      encoded.setLongestIndex(longestIndex);
    }
    if (slotMs > 0) {
      encoded.setSpending(spending());
    }
    StoredUse use = recent.encode();
    if (!use.equals(StoredUse.getDefaultInstance())) {
      encoded.setRecentUse(use);
    }
    return (cases.getTotal() == 0 ? encoded : encoded.setCases(cases))
        .setRunMs(Codecs.encode(runMs))
        .setCpuMs(Codecs.encode(cpuMs))
        .setPeakMemoryMib(Codecs.encode(peakMemoryMib))
        .setAttemptMs(attemptMs == null ? ByteString.EMPTY : Codecs.encode(attemptMs))
        .setStoppedMs(stoppedMs == null ? ByteString.EMPTY : Codecs.encode(stoppedMs))
        .setLongestAttemptMs(longestAttemptMs)
        .setLastResultMs(lastResultMs)
        .setTimed(timed)
        .setFinallyFailed(finallyFailed)
        .setFinallyFailedIndex(finallyFailedIndex)
        .setLeftProcesses(leftProcesses)
        .setLeftProcessesIndex(leftProcessesIndex)
        .setMissedSaves(missedSaves)
        .setMissedSaveIndex(missedSaveIndex)
        .build();
  }
}
