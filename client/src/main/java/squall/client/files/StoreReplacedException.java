package squall.client.files;

import java.io.IOException;

/** The store was emptied or given up, so all that an uploader has sent must be sent again. */
public final class StoreReplacedException extends IOException {
  StoreReplacedException() {
    super("The store was replaced during the upload. Submit again.");
  }
}
