package squall.platform;

import org.jspecify.annotations.Nullable;

/** The key-value store could not read or write. */
public final class StoreException extends RuntimeException {
  /** What went wrong, which decides the remedy. */
  public enum Kind {
    /** The same call may work once there is room. */
    DISK_FULL,
    /** A checksum failed or a file is missing. The data must be rebuilt from other servers. */
    DAMAGED,
    /** As for an {@link UnreadableException}. */
    UNREADABLE,
    OTHER
  }

  private final Kind kind;

  public StoreException(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public Kind kind() {
    return kind;
  }
}
