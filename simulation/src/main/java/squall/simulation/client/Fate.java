package squall.simulation.client;

/** How and when one attempt ends, whatever its script says. */
public record Fate(int afterMs, int exitCode, boolean savesFirst, boolean savesMidway) {
  /** Its command never begins. */
  public static final Fate SETUP_FAILS = new Fate(0, -1);

  public Fate(int afterMs, int exitCode, boolean savesFirst) {
    this(afterMs, exitCode, savesFirst, false);
  }

  public Fate(int afterMs, int exitCode) {
    this(afterMs, exitCode, false);
  }
}
