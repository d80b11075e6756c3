package squall.worker.process;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import squall.client.files.Transfer;

/** What a job's output says of its transfers. */
public final class StoreNotes {
  private StoreNotes() {}

  /** For one that is under way. Otherwise "". */
  public static String progress(String doing, @Nullable Transfer transfer) {
    if (transfer == null) {
      return "";
    }
    String waitsFor = transfer.waitsFor().replaceFirst("\\.$", "");
    return waitsFor.isEmpty()
        ? "%s: %d of %d MiB."
            .formatted(doing, transfer.doneBytes() >> 20, transfer.totalBytes() >> 20)
        : "%s, and waiting for the store: %s.".formatted(doing, waitsFor);
  }

  public static String reason(IOException e) {
    return switch (e) {
      case AccessDeniedException _ -> e.getMessage() + ": Permission denied";
      case NoSuchFileException _ -> e.getMessage() + " has gone";
      default -> String.valueOf(e.getMessage()).replaceFirst("\\.$", "");
    };
  }
}
