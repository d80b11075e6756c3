package squall.rig.run;

import java.time.Duration;
import java.util.List;
import squall.api.Forecast;
import squall.api.JobsGrpc;
import squall.api.ListSweepsRequest;
import squall.api.Sweep;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.rig.part.Script;
import squall.rig.scenario.Source;
import squall.rig.score.Forecasts;

/** Asks, on a thread of its own, when each source that is a single sweep will end. */
final class ForecastReader implements AutoCloseable {
  private static final long READS_IN_RUN = 300;
  private static final long LEAST_PAUSE_MS = 2_000;

  private final Script script;
  private final Forecasts forecasts;
  private final Thread thread;

  ForecastReader(Script script, Forecasts forecasts) {
    this.script = script;
    this.forecasts = forecasts;
    thread = Thread.ofPlatform().name("forecasts").daemon().start(this::run);
  }

  private void run() {
    List<Source> sweeps =
        script.scenario().sources().stream()
            .filter(source -> source.sweep() && source.queues().size() == 1)
            .toList();
    long pauseMs = Math.max(LEAST_PAUSE_MS, script.scenario().durationMs() / READS_IN_RUN);
    if (sweeps.isEmpty()) {
      return;
    }
    try (SquallClient client = SquallClient.connect(script.cluster())) {
      while (true) {
        Thread.sleep(Duration.ofMillis(pauseMs));
        sweeps.forEach(source -> read(client, source));
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void read(SquallClient client, Source source) {
    var request =
        ListSweepsRequest.newBuilder()
            .setQueue(source.queueName(0))
            .setUnfinishedOnly(true)
            .setDetail(true);
    try {
      for (Sweep sweep :
          client.call(JobsGrpc.getListSweepsMethod(), request.build()).getSweepsList()) {
        if (sweep.hasForecast()) {
          forecasts.add(source.name(), said(sweep.getForecast()));
        }
      }
    } catch (SquallException _) {
      // An outage is for the other clients to judge. Here it only leaves a gap.
    }
  }

  private Forecasts.Said said(Forecast forecast) {
    long startMs = script.clock().startUnixMs();
    return new Forecasts.Said(
        script.clock().nowMs(),
        forecast.getFinishMs() - startMs,
        forecast.getEarliestMs() - startMs,
        forecast.getLatestMs() - startMs);
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
