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
 * only if the job is still alive and undisturbed a moment later.
 *
 * <p>From another mount, as /tmp is for a confined job, mv cannot rename. It creates a file that
 * only its owner may use, fills it, sets its times and mode, and closes it. With all those steps
 * the copy counts as a rename, and without the third it was cut short. Lives on the event loop.
 */
final class CheckpointFile {
  private static final long LIVES_ON_MS = 300;

  /** Spaces out reads of a job that saves in a tight loop. */
  private static final long REST_MS = 100;

  private enum Save {
    WHOLE,
    IN_PLACE
  }

  /** How far a new file has come through the steps of a copy. */
  private enum Copy {
    NONE,
    CREATED,
    WRITTEN,
    COMPLETE
  }

  private final Path path;
  private final Supervisor supervisor;
  private final FolderEvents events;
  private final Output output;
  private final Consumer<ByteString> onSave;
  private final Runnable unwatch;

  /** The save that the file holds, if that has not been read. */
  private @Nullable Save unread;

  private Copy copy = Copy.NONE;
  private long changes;
  private long creations;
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
    if (unread == Save.WHOLE) {
      ByteString save = read();
      if (save != null) {
        onSave.accept(save);
      }
    }
    finished = true;
    unwatch.run();
  }

  /** Rises whenever the job touches the file. */
  long changes() {
    events.catchUp();
    return changes;
  }

  private void onEvent(Event event) {
    changes++;
    switch (event) {
      case CREATED -> {
        copy = Copy.CREATED;
        creations++;
        unread = null;
      }
      case WRITTEN -> copy = copy == Copy.NONE ? Copy.NONE : Copy.WRITTEN;
      case ATTRIBUTES_SET ->
          copy = copy == Copy.WRITTEN || copy == Copy.COMPLETE ? Copy.COMPLETE : Copy.NONE;
      case RENAMED_ONTO -> onSaved(Save.WHOLE);
      case CLOSED -> {
        if (copy == Copy.COMPLETE) {
          onSaved(Save.WHOLE);
        } else if (copy == Copy.NONE || isOpenToOthers()) {
          closes++;
          onSaved(Save.IN_PLACE);
        } else {
          copy = Copy.NONE;
        }
      }
    }
  }

  private boolean isOpenToOthers() {
    try {
      return ((int) Files.getAttribute(path, "unix:mode", LinkOption.NOFOLLOW_LINKS) & 077) != 0;
    } catch (IOException _) {
      return false;
    }
  }

  private void onSaved(Save save) {
    copy = Copy.NONE;
    unread = save;
    if (!busy) {
      busy = true;
      supervisor.loop.schedule(0, this::look);
    }
  }

  private void look() {
    if (finished || unread == null || (dying && unread == Save.IN_PLACE)) {
      busy = false;
      return;
    }
    boolean whole = unread == Save.WHOLE;
    long creationsBefore = creations;
    long closesBefore = closes;
    ByteString save = read();
    // What we read may have been replaced or written over since.
    events.catchUp();
    if (creations != creationsBefore) {
      supervisor.loop.schedule(0, this::look);
      return;
    }
    if (save != null && (!whole || closes != closesBefore)) {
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
