package squall.server.route;

import java.util.random.RandomGenerator;
import squall.server.call.Refusal;

/** A command between its arrival and its answer. */
final class Waiting {
  final PartitionCommand command;
  final long arrivedMs;
  int bytes;

  /** It has been in an entry. */
  boolean sent;

  /** It was in an entry whose fate is unknown. */
  boolean maybeApplied;

  /** Its sender has been told that, and gets no other answer. */
  boolean abandoned;

  Waiting(PartitionCommand command, long arrivedMs) {
    this.command = command;
    this.bytes = command.bytes();
    this.arrivedMs = arrivedMs;
  }

  void turnAway(String cause, int meanWaitMs, RandomGenerator random) {
    command.failed(
        () ->
            maybeApplied
                ? Refusal.unavailable(cause, meanWaitMs, random)
                : Refusal.overloaded(cause, meanWaitMs, random));
  }

  void giveUp(String reason) {
    command.failed(() -> unanswered(reason));
  }

  Refusal unanswered(String reason) {
    return Refusal.unanswered(reason, maybeApplied);
  }
}
