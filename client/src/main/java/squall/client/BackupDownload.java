package squall.client;

import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import squall.api.AdminGrpc;
import squall.api.BackupPage;
import squall.api.BackupRequest;

/** Writes a backup to a file, and begins again if a server dies with its share. */
record BackupDownload(SquallClient client, LongConsumer progress, Consumer<String> warnings) {
  private static final int ATTEMPTS = 10;

  long saveAs(Path given) throws IOException {
    Path file = Drafts.target(given);
    // Only its owner can read a temporary file.
    Path draft = Files.createTempFile(file.resolveSibling(""), "squall-backup-", ".partial");
    draft.toFile().deleteOnExit();
    try {
      long bytes = insist(draft);
      Drafts.publish(draft, file);
      return bytes;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private long insist(Path draft) throws IOException {
    String key = UUID.randomUUID().toString();
    for (int attempt = 1; ; attempt++) {
      try (OutputStream out = Files.newOutputStream(draft, TRUNCATE_EXISTING)) {
        return download(out, key);
      } catch (SquallException e) {
        if (e.code() != Status.Code.FAILED_PRECONDITION) {
          throw e;
        }
        if (attempt == ATTEMPTS) {
          String message = "All " + ATTEMPTS + " attempts at a backup were cut short. The last: ";
          throw new SquallException(Status.Code.ABORTED, message + e.getMessage(), null, e);
        }
      }
    }
  }

  private long download(OutputStream out, String key) throws IOException {
    long bytes = 0;
    ByteString cursor = ByteString.EMPTY;
    do {
      progress.accept(bytes);
      BackupRequest request = BackupRequest.newBuilder().setCursor(cursor).setKey(key).build();
      BackupPage page = client.call(AdminGrpc.getBackupMethod(), request);
      if (!page.getWarning().isEmpty()) {
        warnings.accept(page.getWarning());
      }
      page.getData().writeTo(out);
      bytes += page.getData().size();
      cursor = page.getCursor();
    } while (!cursor.isEmpty());
    return bytes;
  }
}
