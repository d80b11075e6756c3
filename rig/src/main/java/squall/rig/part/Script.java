package squall.rig.part;

import squall.client.ConnectionSettings;
import squall.rig.scenario.Scenario;
import squall.rig.scenario.Seeds;

/** What all the parts of one run agree on. Each works out its own share from this alone. */
public record Script(Scenario scenario, RunClock clock, ConnectionSettings cluster) {
  /** Differs between any two runs. */
  public long runId() {
    return Seeds.mix(Seeds.of(scenario.toString()), clock.startUnixMs());
  }
}
