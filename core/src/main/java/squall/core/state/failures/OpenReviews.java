package squall.core.state.failures;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import squall.core.proto.Review;

/** The reviews of one batch's provisional failures, by their jobs' indexes. */
public final class OpenReviews {
  private final Map<Integer, Review> byIndex = new HashMap<>();
  private int unrefuted;

  public @Nullable Review get(int index) {
    return byIndex.get(index);
  }

  /** Null removes it. */
  public void put(int index, @Nullable Review review) {
    Review before = review == null ? byIndex.remove(index) : byIndex.put(index, review);
    unrefuted += countIfUnrefuted(review) - countIfUnrefuted(before);
  }

  public int size() {
    return byIndex.size();
  }

  /** How many of the jobs have passed on no machine. */
  public int unrefuted() {
    return unrefuted;
  }

  private static int countIfUnrefuted(@Nullable Review review) {
    return review != null && review.getPassedEpoch() == 0 ? 1 : 0;
  }
}
