package squall.client.files;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The store is down, throttles or cannot be reached. The same transfer may succeed later. */
public final class StoreUnavailableException extends IOException {
  /** Set if the failure came from the way to the store. */
  transient @Nullable Route route;

  StoreUnavailableException(String why) {
    super(why);
  }

  StoreUnavailableException on(Route failed) {
    route = failed;
    return this;
  }
}
