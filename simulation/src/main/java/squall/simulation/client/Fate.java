package squall.simulation.client;

/** How and when one attempt ends, whatever its script says. */
public record Fate(int afterMs, int exitCode, boolean savesFirst) {
  public Fate(int afterMs, int exitCode) {
    this(afterMs, exitCode, false);
  }
}
