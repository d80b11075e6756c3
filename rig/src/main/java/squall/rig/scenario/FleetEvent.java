package squall.rig.scenario;

/** One occurrence of something that befalls many machines. */
public sealed interface FleetEvent {
  long atMs();

  /** A share of the machines in one zone, or in all. */
  record Targets(int zone, double share) {
    public static final int ALL_ZONES = -1;

    boolean covers(int other) {
      return zone == ALL_ZONES || zone == other;
    }
  }

  /** Machines vanish, and their zone gets no joins for {@code closedMs}. */
  record ZoneLoss(long atMs, Targets targets, long warningMs, long overMs, long closedMs)
      implements FleetEvent {}

  /** Machines are frozen or cut off for a time. */
  record Impair(long atMs, Targets targets, Impairment how, long forMs) implements FleetEvent {}

  /**
   * Extra machines arrive, and the cap rises with them.
   *
   * @param slow they are as slow as the fleet's slow machines, with no sign but late jobs
   */
  record Join(long atMs, int count, long overMs, boolean slow) implements FleetEvent {}

  /** What can be wrong with a machine that still exists. */
  enum Impairment {
    PAUSED,
    CUT_OFF,
    /** What it sends arrives, but it hears nothing. */
    DEAF
  }
}
