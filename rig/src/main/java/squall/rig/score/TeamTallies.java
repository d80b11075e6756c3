package squall.rig.score;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import squall.api.UsageRow;
import squall.rig.scenario.Scenario;

/** Teams' slot time as the rig's machines saw it, beside what the servers charged. */
final class TeamTallies {
  private final Scenario scenario;
  private final List<SourceTally> sources;
  private final Map<String, Double> charged = new HashMap<>();

  TeamTallies(Scenario scenario, List<SourceTally> sources) {
    this.scenario = scenario;
    this.sources = sources;
  }

  void charged(List<UsageRow> rows) {
    rows.stream()
        .filter(UsageRow::getIsTeam)
        .forEach(row -> charged.put(row.getName(), row.getSlotSeconds()));
  }

  Map<String, Report.Team> report() {
    Map<String, Report.Team> teams = new LinkedHashMap<>();
    scenario.teams().forEach(team -> teams.put(team.name(), report(team)));
    return teams;
  }

  void judge(Gates gates, boolean allEnded) {
    for (Scenario.Team team : scenario.teams()) {
      Report.Team seen = report(team);
      gates
          .when(team.shareGate() > 0, "it has no share_gate")
          .atMost(
              "error in the share of " + team.name(),
              percentOff(seen.share(), team.shareGate()),
              2,
              "%")
          .when(allEnded && seen.slotSeconds() > 0, "usage lags while jobs run")
          .atMost(
              "error in the usage of " + team.name(),
              percentOff(seen.chargedSlotSeconds(), seen.slotSeconds()),
              1,
              "%");
    }
  }

  private static double percentOff(double value, double right) {
    return 100 * Math.abs(value - right) / right;
  }

  private Report.Team report(Scenario.Team team) {
    double warm = sum(team.queuePrefix(), tally -> tally.slotMsByQueue);
    return new Report.Team(
        warm / Math.max(1, sum("", tally -> tally.slotMsByQueue)),
        sum(team.queuePrefix(), tally -> tally.wholeSlotMsByQueue) / 1e3,
        charged.getOrDefault(team.name(), 0.0));
  }

  private double sum(String prefix, Function<SourceTally, long[]> byQueue) {
    long sum = 0;
    for (SourceTally tally : sources) {
      long[] slotMs = byQueue.apply(tally);
      for (int queue = 0; queue < slotMs.length; queue++) {
        sum += tally.source.queueName(queue).startsWith(prefix) ? slotMs[queue] : 0;
      }
    }
    return (double) sum;
  }
}
