package squall.rig.score;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.rig.check.Violation;

/** What a run showed. rig/README.md explains each field; a figure with no samples is null. */
public record Report(
    double scale,
    double speed,
    boolean tls,
    double warmupS,
    double endedS,
    long machines,
    long connections,
    List<Violation> violations,
    List<String> gatesMissed,
    List<Gate> gates,
    List<String> troubles,
    Jobs jobs,
    Calls reads,
    List<Flood> floods,
    long peakRunning,
    @Nullable Double goodput,
    @Nullable Double fullFleetS,
    @Nullable Double lastResultS,
    long healthyLeasesLost,
    long staleReportsRejected,
    Spread requeueS,
    Latency submitMs,
    Latency statusMs,
    @Nullable Long failoverMs,
    Spread checkpointMs,
    Spread firstJobMs,
    Spread filledMs,
    LostWork lostWorkS,
    Moves moves,
    Tail tail,
    Map<String, Source> sources,
    Map<String, Double> queueShares,
    Map<String, Team> teams,
    Map<String, List<Forecasts.Point>> forecasts,
    List<Server> servers,
    List<Fault> faults,
    Rig rig,
    List<Point> timeline) {

  /** One gate, with its figure or the reason why it has none. */
  public record Gate(String name, Verdict verdict, String detail) {
    /** What became of a gate. */
    public enum Verdict {
      MET,
      MISSED,
      NOT_APPLICABLE
    }
  }

  /** Counts of jobs, and then of their attempts. */
  public record Jobs(
      long offered,
      long accepted,
      long refused,
      long ended,
      long readBack,
      long followed,
      long attempts,
      long attemptsAsProcesses,
      long checkpoints,
      long resumed) {}

  /** What became of some calls. Those that were held back were never sent. */
  public record Calls(long offered, long answered, long refused, long heldBack, long failed) {
    static final Calls NONE = new Calls(0, 0, 0, 0, 0);

    Calls plus(Calls more) {
      return new Calls(
          offered + more.offered,
          answered + more.answered,
          refused + more.refused,
          heldBack + more.heldBack,
          failed + more.failed);
    }
  }

  /** A team's share after warm-up, and its slot time by the rig's count and by the servers'. */
  public record Team(double share, double slotSeconds, double chargedSlotSeconds) {}

  /** One flood. */
  public record Flood(String kind, Calls calls) {}

  /** Percentiles. */
  public record Spread(
      @Nullable Double p50, @Nullable Double p90, @Nullable Double p99, @Nullable Double max) {}

  /** Times from the moment that a call was due. */
  public record Latency(
      @Nullable Double p50,
      @Nullable Double p90,
      @Nullable Double p99,
      @Nullable Double max,
      @Nullable Double worstWindowP99) {}

  /** The work that each interrupted job lost. */
  public record LostWork(long interrupted, Spread handedBack, Spread leaseLost) {}

  /**
   * The jobs that were moved off machines which were taken to be slow.
   *
   * @param needless those whose machines were not
   * @param lostSlotS the slot time of their work that no checkpoint kept
   */
  public record Moves(long jobs, long needless, double lostSlotS) {}

  /** The end of a campaign: from the moment that no job waits any more, to the last result. */
  public record Tail(@Nullable Double queueEmptyS, @Nullable Double machineHours) {}

  /** One source's jobs. */
  public record Source(
      long accepted,
      long refused,
      long ended,
      Spread waitS,
      Spread savedAfterMs,
      Spread endedAfterMs,
      Spread resultS,
      @Nullable Double lastResultS) {}

  /** What one server used, and the longest that it took to serve again after a fault. */
  public record Server(
      String url,
      @Nullable Double cpuSeconds,
      @Nullable Double coresPerScale,
      @Nullable Long peakRssBytes,
      @Nullable Long diskBytes,
      @Nullable Double catchUpS) {}

  /** A change in a server's state. */
  public record Fault(double atS, String server, String what) {}

  /** Whether the rig itself kept up, after warm-up. */
  public record Rig(
      boolean keptUp,
      Spread timerLateMs,
      double busiestThread,
      double cpuSeconds,
      long checkerLagMs,
      long records,
      List<String> lostParts,
      List<Part> parts) {}

  /** One part of the rig. Parts in one process each show the whole process's CPU and memory. */
  public record Part(
      String name,
      double cpuSeconds,
      long peakRssBytes,
      double busiestThread,
      @Nullable Double timerLateP99Ms) {}

  /** The state at one moment. Rates and percentiles cover the time since the point before. */
  public record Point(
      double atS,
      long machines,
      long liveSlots,
      long running,
      long queued,
      long accepted,
      @Nullable Double goodput,
      @Nullable Double submitP99Ms,
      @Nullable Double statusP99Ms,
      Calls reads,
      List<Calls> floods,
      List<@Nullable Double> serverCores,
      List<@Nullable Long> serverRssBytes,
      List<@Nullable Long> serverDiskBytes,
      List<@Nullable Long> serverLogBytes) {}

  public String toJson() {
    try {
      return new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(this);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
