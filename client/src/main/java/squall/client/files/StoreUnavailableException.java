package squall.client.files;

import java.io.IOException;

/** The store is down, throttles or cannot be reached. The same transfer may succeed later. */
public final class StoreUnavailableException extends IOException {
  StoreUnavailableException(String why) {
    super(why);
  }
}
