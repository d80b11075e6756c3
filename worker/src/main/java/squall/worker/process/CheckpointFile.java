package squall.worker.process;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.worker.linux.Descriptor;
import squall.worker.linux.FolderEvents;
import squall.worker.linux.FolderEvents.Event;

/**
 * Watches a job's checkpoint file, and passes on each save that is certainly whole.
 *
 * <p>A file renamed into place is whole. One written in place is closed either by its writer or by
 * its writer's death, and the kernel reports both alike. So such a save is read at once, but counts
 * only if the job is still alive and undisturbed a moment later. Lives on the event loop.
 */
final class CheckpointFile {
  private static final long LIVES_ON_MS = 300;

  /** Spaces out reads of a job that saves in a tight loop. */
  private static final long REST_MS = 100;

  private final Path path;
  private final Supervisor supervisor;
  private final FolderEvents events;
  private final Output output;
  private final Consumer<ByteString> onSave;
  private final Runnable unwatch;

  /** The last thing that happened to the file, if that has not been read. */
  private @Nullable Event unread;

  private long closes;
  private boolean busy;
  private boolean dying;
  private boolean finished;

  /** Starts to watch. A save that is too large is passed on cut short, but still too large. */
  CheckpointFile(
      Path path,
      Supervisor supervisor,
      FolderEvents events,
      Output output,
      Consumer<ByteString> onSave)
      throws IOException {
    this.path = path;
    this.supervisor = supervisor;
    this.events = events;
    this.output = output;
    this.onSave = onSave;
    unwatch = events.watch(path, this::onEvent);
  }

  /** From now on only a rename counts. */
  void onDying() {
    dying = true;
  }

  /** Passes on a last save, once the job's processes are gone. */
  void finish() {
    dying = true;
    events.catchUp();
    if (unread == Event.RENAMED_ONTO) {
      ByteString save = read();
      if (save != null) {
        onSave.accept(save);
      }
    }
    finished = true;
    unwatch.run();
  }

  private void onEvent(Event event) {
    unread = event;
    closes += event == Event.CLOSED ? 1 : 0;
    if (!busy) {
      busy = true;
      supervisor.loop.schedule(0, this::look);
    }
  }

  private void look() {
    if (finished || unread == null || (dying && unread == Event.CLOSED)) {
      busy = false;
      return;
    }
    boolean renamed = unread == Event.RENAMED_ONTO;
    long closesBefore = closes;
    ByteString save = read();
    // What we read may have been written over since the rename.
    events.catchUp();
    if (save != null && (!renamed || closes != closesBefore)) {
      supervisor.loop.schedule(LIVES_ON_MS, () -> confirm(save));
      return;
    }
    if (save != null) {
      onSave.accept(save);
    }
    supervisor.loop.schedule(REST_MS, this::look);
  }

  private void confirm(ByteString save) {
    if (!dying) {
      onSave.accept(save);
    }
    look();
  }

  /** Leaves the event unread if the file is open for writing or cannot be opened just now. */
  private @Nullable ByteString read() {
    try {
      ByteString save = JobFile.read(path, Limits.CHECKPOINT_BYTES, supervisor.chunk).orElse(null);
      if (save != null) {
        unread = null;
      }
      return save;
    } catch (Descriptor.Unavailable _) {
      return null;
    } catch (IOException e) {
      unread = null;
      if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        output.note("the checkpoint was not saved: " + e.getMessage() + ".");
      }
      return null;
    }
  }
}
