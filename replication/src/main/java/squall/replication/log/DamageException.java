package squall.replication.log;

import java.io.IOException;

/** Data that was once synced is missing or fails its checksum. */
public final class DamageException extends IOException {
  public DamageException(String message) {
    super(message);
  }
}
