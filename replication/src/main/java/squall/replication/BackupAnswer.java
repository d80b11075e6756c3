package squall.replication;

import com.google.protobuf.ByteString;

/** How a call for the next bytes of a backup ended. */
public sealed interface BackupAnswer {
  /** The cursor asks for what follows, and is empty after the last page. */
  record Page(ByteString data, ByteString cursor) implements BackupAnswer {}

  /** The same call may succeed later. */
  record NotNow(String reason) implements BackupAnswer {}

  /** This backup cannot be finished. A new one must be begun. */
  record Lost(String reason) implements BackupAnswer {}

  /** No page had that cursor. */
  record BadCursor() implements BackupAnswer {}
}
