package squall.client.files;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The store is down, throttles or cannot be reached. The same transfer may succeed later. */
public final class StoreUnavailableException extends IOException {
  /** Set if the failure came from the way to the store. */
  transient @Nullable Route route;

  /** The answer was 403, which may be meant for this machine alone. */
  final boolean forbidden;

  StoreUnavailableException(String why) {
    this(why, false);
  }

  StoreUnavailableException(String why, boolean forbidden) {
    super(why);
    this.forbidden = forbidden;
  }

  StoreUnavailableException on(Route failed) {
    route = failed;
    return this;
  }
}
