package squall.rig.check;

/** Counts the accepted jobs that have neither started nor ended. */
final class Backlog {
  private long jobs;
  private long sinceMs;

  void add(long atMs) {
    if (jobs++ == 0) {
      sinceMs = atMs;
    }
  }

  void remove() {
    jobs--;
  }

  /** Whether some job has been waiting at every moment since then. */
  boolean waitedSince(long ms) {
    return jobs > 0 && sinceMs <= ms;
  }
}
