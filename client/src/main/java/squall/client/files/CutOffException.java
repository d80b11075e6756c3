package squall.client.files;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/** This machine cannot reach the store, though the servers can. Another may do better. */
public final class CutOffException extends IOException {
  private final boolean ofEarlierStore;
  private final transient BooleanSupplier isReachable;

  CutOffException(String why, boolean ofEarlierStore, BooleanSupplier isReachable) {
    super("the servers reach the store, but " + why);
    this.ofEarlierStore = ofEarlierStore;
    this.isReachable = isReachable;
  }

  /** Then the machine may well reach the store to which new objects go. */
  public boolean isOfEarlierStore() {
    return ofEarlierStore;
  }

  /** Tries again, with no credentials. It may block. */
  public boolean isOver() {
    return isReachable.getAsBoolean();
  }
}
