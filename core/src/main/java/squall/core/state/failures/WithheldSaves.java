package squall.core.state.failures;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import squall.core.proto.OpenFailure;
import squall.core.proto.Review;
import squall.core.proto.Verdict;
import squall.core.proto.WithheldSave;
import squall.core.state.running.Checkpoints;
import squall.core.state.running.Started;

/** The last saves of provisional failures, which are kept in their verdicts for a retry. */
public final class WithheldSaves {
  private final ProvisionalResults provisionalResults;
  private final ReviewTable reviews;
  private final Checkpoints checkpoints;

  public WithheldSaves(
      ProvisionalResults provisionalResults, ReviewTable reviews, Checkpoints checkpoints) {
    this.provisionalResults = provisionalResults;
    this.reviews = reviews;
    this.checkpoints = checkpoints;
  }

  /** Those that no checkpoint has overtaken: the last attempt's, and then as in the review. */
  public List<WithheldSave> of(Started job, Predicate<OpenFailure> among) {
    List<Verdict> verdicts = new ArrayList<>();
    if (job.hasProvisionalResult()) {
      verdicts.add(provisionalResults.of(job));
    }
    Review review = job.review();
    if (review != null) {
      review.getFailuresList().stream()
          .filter(OpenFailure::getWithheldSave)
          .filter(among)
          .forEach(failure -> verdicts.add(reviews.verdict(job, failure.getEpoch())));
    }
    long accepted = job.checkpointSequence();
    return verdicts.stream()
        .map(Verdict::getWithheldSave)
        .filter(save -> save.getFollows() == accepted && save.getSequence() > accepted)
        .toList();
  }

  /** Makes the first of them the job's checkpoint. The job must be in no lane. */
  public void accept(Started job, Predicate<OpenFailure> among) {
    of(job, among).stream().findFirst().ifPresent(save -> checkpoints.accept(job, save));
  }
}
