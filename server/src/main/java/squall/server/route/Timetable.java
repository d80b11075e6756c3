package squall.server.route;

/** Runs one loop's departures at the times that the {@link Linger} gives them. */
interface Timetable {
  /** Runs a task at a time, in one turn of the loop with all others for that time. */
  void at(long ms, Runnable task);

  /** The time from which a command that comes now looks for its beat. */
  default long arrivalMs(long nowMs) {
    return nowMs;
  }
}
