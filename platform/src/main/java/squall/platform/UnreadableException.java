package squall.platform;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The disk failed to give bytes that a file has. They may be whole, and be read at the next try.
 * The message names the place, in the same words each time.
 */
public final class UnreadableException extends IOException {
  public UnreadableException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
