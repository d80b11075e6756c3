package squall.platform.sim;

/** Unwinds a task whose simulated process has ended under it. */
public final class ProcessEnded extends Error {
  ProcessEnded() {
    super("the simulated process has ended", null, false, false);
  }
}
