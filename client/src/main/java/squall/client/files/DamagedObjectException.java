package squall.client.files;

import java.io.IOException;

/** An object is missing from the store, or is not what its digest says. The message names it. */
public final class DamagedObjectException extends IOException {
  DamagedObjectException(String what) {
    super(what);
  }
}
