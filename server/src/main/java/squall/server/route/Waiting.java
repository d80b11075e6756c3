package squall.server.route;

import java.util.random.RandomGenerator;
import squall.core.proto.Ruling;
import squall.server.call.Refusal;

/** A command between its arrival and its answer. */
final class Waiting {
  final PartitionCommand command;
  final int bytes;
  final long arrivedMs;

  /** It was in an entry whose fate is unknown. */
  boolean maybeApplied;

  Waiting(PartitionCommand command, long arrivedMs) {
    this.command = command;
    this.bytes = command.bytes();
    this.arrivedMs = arrivedMs;
  }

  /**
   * A rejection says "not saved", which cannot be said of a repeat whose first try may have been.
   */
  void rule(Reply<Ruling> reply, Ruling ruling) {
    if (maybeApplied && ruling != Ruling.RULING_ACCEPTED) {
      giveUp("its leader changed");
    } else {
      reply.answered(ruling);
    }
  }

  void turnAway(String cause, int meanWaitMs, RandomGenerator random) {
    command
        .reply()
        .failed(
            maybeApplied
                ? Refusal.unavailable(cause, meanWaitMs, random)
                : Refusal.overloaded(cause, meanWaitMs, random));
  }

  void giveUp(String reason) {
    String outcome = maybeApplied ? "may or may not have been saved" : "was not saved";
    command
        .reply()
        .failed(
            Refusal.Kind.UNAVAILABLE.because(
                "A partition did not answer ("
                    + reason
                    + "). This call "
                    + outcome
                    + "; repeat it."));
  }
}
