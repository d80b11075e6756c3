package squall.worker.lease;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import squall.api.Attempt;
import squall.api.Cause;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Strikes;
import squall.worker.AttemptResult;

/** The result of a job that has too many {@link Strikes} to be run again. */
final class Accusation {
  private Accusation() {}

  static AttemptResult against(Lease lease) {
    String why = "squall: not run again. " + reason(Strikes.of(lease), lease.getLosses()) + "\n";
    return AttemptResult.of(Outcome.OUTCOME_KILLS_MACHINES, -1, why);
  }

  private static String reason(List<Attempt> strikes, int count) {
    if (strikes.stream().allMatch(it -> isLoss(it) && !it.getOutlived())) {
      return "The last %d machines that ran this job vanished before it made progress."
          .formatted(count);
    }
    if (strikes.stream().allMatch(Attempt::getOutlived)) {
      return "Its lease ran out again and again before it made progress, so it may cut off or"
          + " stall its machines.";
    }
    Predicate<Attempt> gone = it -> isLoss(it) || it.getShutDown();
    if (strikes.stream().allMatch(gone)) {
      return "The last %d machines that ran this job were shut down or vanished before it made progress."
          .formatted(count);
    }
    if (strikes.stream().allMatch(it -> it.getCause() == Cause.CAUSE_STOPPED_WORKER)) {
      return "It has told its worker to stop %d times, by sending it a signal.".formatted(count);
    }
    return strikes.stream()
        .collect(groupingBy(Accusation::describe, LinkedHashMap::new, counting()))
        .entrySet()
        .stream()
        .map(it -> it.getKey() + " (" + it.getValue() + ")")
        .collect(joining(", ", "Its last attempts ended in ways that it may have caused: ", "."));
  }

  private static String describe(Attempt strike) {
    if (isLoss(strike)) {
      return "its machine vanished";
    }
    if (strike.getShutDown()) {
      return "its machine was shut down";
    }
    return switch (strike.getCause()) {
      case CAUSE_STOPPED_WORKER -> "it told its worker to stop";
      case CAUSE_TERM_TO_ALL -> Signals.TERM_TO_ALL;
      default -> "its machine was in trouble";
    };
  }

  private static boolean isLoss(Attempt attempt) {
    return attempt.getOutcome() == Outcome.OUTCOME_LOST;
  }
}
