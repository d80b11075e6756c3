package squall.worker.process.saves;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.Descriptor;
import squall.worker.linux.FolderEvents;
import squall.worker.process.FileVersion;
import squall.worker.process.JobFile;
import squall.worker.process.JobSite;
import squall.worker.process.folders.JobFolder;
import squall.worker.process.outputs.Output;
import squall.worker.process.tree.Supervisor;

/**
 * Watches a job's checkpoint file. Only a rename is a save: a file written in place is closed
 * either by its writer or by its writer's death, and the kernel reports both alike. A renamed file
 * is read once nothing has it open for writing. Lives on the event loop.
 */
final class CheckpointFile {
  /** Spaces out reads of a job that saves in a tight loop. */
  private static final long REST_MS = 100;

  interface Listener {
    void onSave(SaveData data);

    /** Nothing is told after this. */
    void onWrittenInPlace();
  }

  private final JobFolder jobFolder;
  private final Path path;
  private final Supervisor supervisor;
  private final FolderEvents events;
  private final Output output;
  private final Listener listener;
  private final Runnable unwatch;

  /** The file as it was last read. */
  private @Nullable FileVersion known;

  private long renames;
  private long renamesRead;

  /** How many there had been when the next was to be the last that counts, or -1. */
  private long renamesWhenAsked = -1;

  /** The number of the rename whose file was open for writing at the last read, or 0. */
  private long openRename;

  private boolean writtenInPlace;
  private boolean busy;
  private boolean done;

  CheckpointFile(JobSite site, Listener listener) throws IOException {
    jobFolder = site.folder;
    path = jobFolder.checkpoint();
    supervisor = site.context.supervisor();
    events = site.context.events();
    output = site.output;
    this.listener = listener;
    known = FileVersion.of(path);
    unwatch = events.watch(path, this::onEvent);
  }

  /** Tells at once of what the job has done so far. */
  void catchUp() {
    events.catchUp();
    SaveData save = hasNews() && !writtenInPlace ? read() : null;
    if (writtenInPlace && !done) {
      done = true;
      if (save instanceof SaveData.Large(var held)) {
        held.close();
      }
      listener.onWrittenInPlace();
    } else if (save != null) {
      listener.onSave(save);
    }
  }

  /**
   * The job is about to be asked for a save.
   *
   * @param onlyOne its first is to be its last, so renames are counted, and each is read at once
   */
  void awaitAnswer(boolean onlyOne) {
    renamesWhenAsked = onlyOne ? renames : -1;
    if (onlyOne) {
      events.keepRenamesApart(List.of(path, jobFolder.work(), jobFolder.tmp()));
    }
  }

  long renamesSinceAsked() {
    return renamesWhenAsked < 0 ? 0 : renames - renamesWhenAsked;
  }

  /** Whether a writer kept the last save from being read. */
  boolean isStillOpen() {
    return openRename != 0;
  }

  void close() {
    catchUp();
    done = true;
    unwatch.run();
  }

  private boolean hasNews() {
    return !done && (writtenInPlace || renames != renamesRead);
  }

  private void onEvent(FolderEvents.Event event) {
    switch (event) {
      case CREATED, WRITTEN -> writtenInPlace = true;
      case RENAMED_ONTO -> renames++;
      case UNKNOWN -> onEventsLost();
    }
    if (!busy) {
      busy = true;
      supervisor.loop.schedule(0, this::look);
    } else if (event == FolderEvents.Event.RENAMED_ONTO && renamesSinceAsked() == 1) {
      supervisor.loop.schedule(0, this::catchUp);
    }
  }

  /** A new file was renamed here if it has not been written since its folder last changed. */
  private void onEventsLost() {
    FileVersion file = FileVersion.of(path);
    FileVersion folder = FileVersion.of(path.resolveSibling(""));
    if (file != null
        && folder != null
        && (known == null || !known.identity().equals(file.identity()))
        && folder.written().compareTo(file.written()) >= 0) {
      renames += 2; // Nothing shows that it was only one.
    }
  }

  private void look() {
    busy = hasNews();
    if (busy) {
      catchUp();
      supervisor.loop.schedule(REST_MS, this::look);
    }
  }

  /** Leaves it unread if it is open for writing, or cannot be opened just now. */
  private @Nullable SaveData read() {
    long renamesBefore = renames;
    FileVersion version = FileVersion.of(path);
    try {
      SaveData data = JobFile.readSave(path, supervisor.chunk, events::catchUp).orElse(null);
      if (data == null && isStillOpen() && openRename != renamesBefore) {
        output.noteOnce(SaveNotes.STILL_OPEN);
      }
      openRename = data == null ? renamesBefore : 0;
      if (data != null) {
        known = version;
        renamesRead = renamesBefore;
      }
      return data;
    } catch (Descriptor.Unavailable _) {
      return null;
    } catch (IOException e) {
      renamesRead = renamesBefore;
      if (Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
        output.note("the checkpoint was not saved: " + e.getMessage() + ".");
      }
      return null;
    }
  }
}
