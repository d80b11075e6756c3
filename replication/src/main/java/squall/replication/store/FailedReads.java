package squall.replication.store;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import squall.platform.UnreadableException;

/**
 * Tells a bad sector from a disk that was away for a moment. A failed read counts as damage only
 * when starts have failed at one place for some time, and the disk can be written meanwhile.
 */
final class FailedReads {
  static final long LASTING_MS = 15_000;

  /** Holds two lines for each place: when a read of it first failed, and where. */
  private static final String NOTE = "unreadable";

  private final Notes notes;
  private final LongSupplier wallMs;

  /** The lines of the places that this start has found to fail still, and has got past. */
  private String lasting = "";

  FailedReads(Notes notes, LongSupplier wallMs) {
    this.notes = notes;
    this.wallMs = wallMs;
  }

  /** Whether a read has failed since the last start that read everything. */
  boolean noted() throws IOException {
    return notes.has(NOTE);
  }

  void note(UnreadableException failure) {
    notes.leave(NOTE, lasting + wallMs.getAsLong() + "\n" + place(failure));
  }

  void forget() throws IOException {
    lasting = "";
    notes.remove(NOTE);
  }

  /** At a start: returns if the failure has lasted, and otherwise refuses the start. */
  void requireLasting(UnreadableException failure) throws IOException {
    String noted = lastNote();
    List<String> lines = noted.lines().toList();
    int at = lines.indexOf(place(failure));
    Long sinceMs = at < 1 ? null : Longs.tryParse(lines.get(at - 1));
    long nowMs = wallMs.getAsLong();
    if (sinceMs == null || sinceMs > nowMs) {
      note(failure);
    } else if (nowMs - sinceMs >= LASTING_MS && notes.leave(NOTE, noted)) {
      lasting += sinceMs + "\n" + place(failure) + "\n";
      return;
    }
    throw new IOException(
        ("A read of this server's data failed (%s). Nothing was changed. Check the disk, and start"
                + " it again. If the same read still fails after %d s, it counts as damage, and is"
                + " rebuilt from any other copies.")
            .formatted(failure.getMessage(), LASTING_MS / 1000),
        failure);
  }

  private static String place(UnreadableException failure) {
    return String.valueOf(failure.getMessage()).replaceAll("\\R", " ");
  }

  private String lastNote() throws IOException {
    try {
      return notes.read(NOTE).orElse("");
    } catch (UnreadableException _) {
      return "";
    }
  }
}
