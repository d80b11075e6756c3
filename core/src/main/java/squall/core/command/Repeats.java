package squall.core.command;

import static java.util.Comparator.comparing;

import java.util.List;
import squall.core.proto.OpenFailure;
import squall.core.proto.Review;

/**
 * A run that lacks an open failure's last save <i>repeats</i> the try that failed. A try uses one
 * retry, however many machines fail it, and ends when a repeat completes with a save of its own. A
 * repeat that passes needed no save, and serves as the retry.
 */
final class Repeats {
  private Repeats() {}

  /** Whether a run that began at this epoch withheld its save, or repeats one that did. */
  static boolean include(Review review, int epoch) {
    return review.getFailuresList().stream()
        .anyMatch(
            it -> it.getWithheldSave() && Integer.compareUnsigned(it.getFirstEpoch(), epoch) <= 0);
  }

  /** No machine can erase it any more. */
  static boolean stands(OpenFailure failure) {
    return failure.getWorker().isEmpty();
  }

  /** All the try's failures stand with this one. It comes first, as the one that counts. */
  static Review standing(Review review, OpenFailure failure, long deadlineMs) {
    Review.Builder result = without(review);
    review.getFailuresList().stream()
        .filter(it -> include(review, it.getFirstEpoch()))
        .sorted(comparing(it -> !it.equals(failure)))
        .map(it -> it.toBuilder().clearWorker().clearRefuted().setStandsAtMs(deadlineMs))
        .forEach(result::addFailures);
    return result.build();
  }

  /** The failures from before that try, which its passes do not refute. */
  static Review.Builder without(Review review) {
    List<OpenFailure> earlier =
        review.getFailuresList().stream()
            .filter(it -> !include(review, it.getFirstEpoch()))
            .map(it -> it.toBuilder().clearRefuted().build())
            .toList();
    return Review.newBuilder().addAllFailures(earlier).setEndedSequence(review.getEndedSequence());
  }
}
