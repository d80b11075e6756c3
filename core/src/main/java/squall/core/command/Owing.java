package squall.core.command;

import squall.api.OwedCases;
import squall.core.state.State;

/** Adds to the cases that a job owes. */
final class Owing {
  Owing(State state) {}

  /**
   * The sender holds the job's lease of this epoch, or held it when the job was cancelled. A report
   * may come twice.
   */
  void add(long batch, int index, int epoch, OwedCases added) {}
}
