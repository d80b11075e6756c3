package squall.core.state;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The queued jobs of one batch that are alike in where they wait. */
public final class Pool {
  /** Unless they are held, jobs of one kind wait in one lane. */
  public record Kind(int priority, boolean held, boolean suspect) {}

  private final Kind kind;
  private final RoaringBitmap jobs;

  /** For a sweep with estimates, once it has been wanted. It is not saved. */
  StartOrder.@Nullable Head head;

  Pool(Kind kind, RoaringBitmap jobs) {
    this.kind = kind;
    this.jobs = jobs;
  }

  public Kind kind() {
    return kind;
  }

  public RoaringBitmap jobs() {
    return jobs;
  }
}
