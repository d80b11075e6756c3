package squall.server.host;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import squall.api.Team;

/** Gauges that come and go with the teams. Every server reports the whole cluster. */
final class TeamMetrics {
  private record Figure(MultiGauge gauge, Function<Team, Number> value) {}

  private final List<Figure> figures;
  private volatile Map<String, Team> latest = Map.of();

  TeamMetrics(MeterRegistry registry) {
    figures =
        List.of(
            figure(
                registry, "running.slots", "Slots that a team's jobs hold.", Team::getRunningSlots),
            figure(registry, "max.slots", "A team's limit, or 0 for none.", Team::getMaxSlots),
            figure(registry, "queued.jobs", "A team's jobs that wait.", Team::getQueued),
            figure(registry, "weight", "A team's weight.", Team::getWeight));
  }

  private static Figure figure(
      MeterRegistry registry, String name, String help, Function<Team, Number> value) {
    return new Figure(
        MultiGauge.builder("squall.team." + name).description(help).register(registry), value);
  }

  void update(List<Team> teams) {
    Set<String> before = latest.keySet();
    latest = Maps.uniqueIndex(teams, Team::getName);
    if (!latest.keySet().equals(before)) {
      for (Figure figure : figures) {
        figure.gauge.register(latest.keySet().stream().map(name -> row(name, figure)).toList());
      }
    }
  }

  private MultiGauge.Row<Supplier<Number>> row(String name, Figure figure) {
    return MultiGauge.Row.of(
        Tags.of("team", name),
        () -> figure.value.apply(latest.getOrDefault(name, Team.getDefaultInstance())));
  }
}
