package squall.client.files;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** This machine cannot reach the store, though the servers can. Another may do better. */
public final class CutOffException extends IOException {
  private final String earlierStore;
  private final transient BooleanSupplier isReachable;

  CutOffException(String why, String earlierStore, BooleanSupplier isReachable) {
    super("the servers reach the store, but " + why);
    this.earlierStore = earlierStore;
    this.isReachable = isReachable;
  }

  /** The name of the earlier store that it lacks, or "" if it lacks the current one. */
  public String earlierStore() {
    return earlierStore;
  }

  /** Tries again, and needs no lease. It may block. */
  public boolean isOver() {
    return isReachable.getAsBoolean();
  }
}
