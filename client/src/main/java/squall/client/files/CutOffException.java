package squall.client.files;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** This machine cannot reach the store, though the servers can. Another may do better. */
public final class CutOffException extends IOException {
  private final transient BooleanSupplier isReachable;

  CutOffException(String why, BooleanSupplier isReachable) {
    super("the servers reach the store, but " + why);
    this.isReachable = isReachable;
  }

  /** Tries again, with no credentials. It may block. */
  public boolean isOver() {
    return isReachable.getAsBoolean();
  }
}
