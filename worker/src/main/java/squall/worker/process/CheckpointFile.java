package squall.worker.process;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import squall.api.Limits;
import squall.worker.Texts;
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
 * <p>A file that is renamed first and closed afterwards, with nothing written in between, is whole
 * unless its writer was killed with it open. The next rename may follow that close too soon for a
 * read, so such a file is also read while it is open.
 *
 * <p>From another mount, mv cannot rename. It creates a file that only its owner may use, fills it,
 * sets its times and mode, and closes it. With all those steps the copy counts as a rename, and
 * without the third it was cut short. Python and BusyBox set the times after the close, which shows
 * as well that the writer outlived it. Lives on the event loop.
 */
final class CheckpointFile {
  private static final long LIVES_ON_MS = 300;

  /** Spaces out reads of a job that saves in a tight loop. */
  private static final long REST_MS = 100;

  /** From the surest to the least sure. */
  private enum Save {
    WHOLE,
    WHOLE_UNLESS_KILLED,
    /** Renamed, and nothing speaks against its writer's death having closed it. */
    LEFT_OPEN,
    IN_PLACE
  }

  /** How a save stands to the last request for one. */
  enum Timing {
    UNASKED,
    /** It was begun before the request and ended after it, so the real answer may yet come. */
    UNDER_WAY,
    SINCE_ASKED
  }

  /** Takes the saves that count. */
  interface Listener {
    void onSave(ByteString data, Timing timing);
  }

  /**
   * A save that has been read, and waits to see whether its job lives on.
   *
   * @param outputBefore how much of the job's output certainly came before the save began
   */
  private record Held(
      Save kind, ByteString data, long number, @Nullable FileVersion version, long outputBefore) {}

  /** How far a new file has come through the steps of a copy. */
  private enum Copy {
    NONE,
    CREATED,
    WRITTEN,
    COMPLETE,
    CLOSED
  }

  private final JobFolder folder;
  private final Path path;
  private final Supervisor supervisor;
  private final FolderEvents events;
  private final MachineHealth health;
  private final Output output;
  private final Listener listener;
  private final Runnable unwatch;

  /** The save that the file holds, if that has not been read. */
  private @Nullable Save unread;

  private @Nullable Held held;

  /** What the renamed file held while it was still open, if nothing has been written since. */
  private @Nullable Held peeked;

  /** The file as it was last read. */
  private @Nullable FileVersion known;

  private Copy copy = Copy.NONE;
  private long changes;
  private long overwrites;
  private long saves;
  private long savesWhenAsked = Long.MAX_VALUE;
  private @Nullable Drafts draftsWhenAsked;

  /** So much output came before every event that is yet to be delivered. */
  private long outputBeforeEvents;

  private long outputBeforeSave;
  private boolean beingWritten;
  private boolean busy;
  private boolean dying;
  private boolean killed;

  /** The file was open when processes of the job began to die. */
  private boolean writerMayDie;

  /** So a close straight after one of this job's renames is more likely its writer's death. */
  private boolean writesAfterRenames;

  private boolean closesAfterRenames;
  private long renamedAtMs;

  /** Until then its processes may be dying of a TERM that we did not send. */
  private long sweptUntilMs = Long.MIN_VALUE;

  private boolean saidDiskIsFull;
  private boolean takesMore = true;
  private boolean saidTooLate;
  private boolean finished;

  /** Starts to watch. A save that is too large is passed on cut short, but still too large. */
  CheckpointFile(JobFolder folder, RunnerContext machine, Output output, Listener listener)
      throws IOException {
    this.folder = folder;
    path = folder.checkpoint();
    supervisor = machine.supervisor();
    events = machine.events();
    health = machine.health();
    this.output = output;
    this.listener = listener;
    known = FileVersion.of(path);
    unwatch = events.watch(path, this::onEvent);
  }

  /** The kernel's words for it do not say what to do. */
  static void explainFailedRename(Path path, Output output) {
    String lastWords = Texts.detail(output.tail());
    if (lastWords.contains("cross-device link") && lastWords.contains(path.toString())) {
      output.note(
          "a checkpoint can be renamed only from the job's own folders. Write the new file beside"
              + " $SQUALL_CHECKPOINT, or run the command with TMPDIR=$SQUALL_JOB_DIR.");
    }
  }

  /** The job's output has grown. */
  void onOutput() {
    events.catchUp();
    outputBeforeEvents = output.size();
  }

  /** The job is about to be asked to save. */
  void onAsking() {
    draftsWhenAsked = new Drafts(folder, isOpenForWriting());
    events.catchUp();
    savesWhenAsked = saves;
  }

  /** From now on only a rename counts, and not that of a file which is still open. */
  void onDying() {
    if (!dying) {
      dropDoubtful();
      dying = true;
    }
  }

  /** Drops what may have been closed by the death of some of the job's processes, or soon will. */
  void dropDoubtful() {
    events.catchUp();
    if (held != null && held.kind() == Save.IN_PLACE) {
      held = null;
    }
    peeked = null;
    writerMayDie = isOpenForWriting();
    if (unread == Save.IN_PLACE || writerMayDie) {
      unread = null;
    }
  }

  /** Any of its processes may have just died of a TERM, or do so within the grace period. */
  void onSwept(long graceMs) {
    dropDoubtful();
    held = held != null && held.kind() == Save.LEFT_OPEN ? null : held;
    unread = unread == Save.LEFT_OPEN ? null : unread;
    copy = copy == Copy.CLOSED ? Copy.NONE : copy;
    sweptUntilMs = supervisor.loop.nowMs() + graceMs;
  }

  /** The command has died of a signal that we did not send. */
  void onKilled() {
    killed = true;
  }

  /** Passes on what has been saved so far. A later save may hold what the job's end caused. */
  void takeNoMore() {
    passOnLast();
    takesMore = false;
  }

  /** Passes on a last save, once the job's processes are gone. */
  void finish() {
    passOnLast();
    finished = true;
    unwatch.run();
  }

  private void passOnLast() {
    dying = true;
    events.catchUp();
    settle();
    if (unread != null && counts(unread)) {
      held = read();
      settle();
    }
  }

  /** Rises whenever the job touches the file. */
  long changes() {
    events.catchUp();
    return changes;
  }

  private void onEvent(Event event) {
    if (event == Event.UNKNOWN && Objects.equals(FileVersion.of(path), known)) {
      return;
    }
    changes++;
    boolean writes = event == Event.CREATED || event == Event.WRITTEN;
    if (event == Event.RENAMED_ONTO || (writes && !beingWritten)) {
      outputBeforeSave = outputBeforeEvents;
    }
    beingWritten = writes || (beingWritten && event != Event.CLOSED);
    switch (event) {
      case CREATED -> onOverwritten(Copy.CREATED);
      case WRITTEN -> {
        writesAfterRenames |= unread == Save.WHOLE;
        onOverwritten(copy == Copy.NONE || copy == Copy.CLOSED ? Copy.NONE : Copy.WRITTEN);
      }
      case ATTRIBUTES_SET -> {
        if (copy == Copy.CLOSED) {
          onSaved(Save.WHOLE_UNLESS_KILLED);
        } else {
          copy = copy == Copy.WRITTEN || copy == Copy.COMPLETE ? Copy.COMPLETE : Copy.NONE;
        }
      }
      case RENAMED_ONTO -> onRenamed();
      case CLOSED -> onClosed();
      case UNKNOWN -> onEventsLost();
    }
  }

  /** This also shows that the job outlived its close of the last file. */
  private void onRenamed() {
    if (peeked != null && (unread == Save.WHOLE_UNLESS_KILLED || unread == Save.LEFT_OPEN)) {
      held = peeked;
      settle();
    }
    peeked = null;
    renamedAtMs = supervisor.loop.nowMs();
    onSaved(Save.WHOLE);
  }

  private void onOverwritten(Copy stage) {
    peeked = null;
    copy = stage;
    overwrites++;
    unread = null;
  }

  private void onClosed() {
    if (copy == Copy.COMPLETE) {
      onSaved(Save.WHOLE);
    } else if (unread != null && unread != Save.IN_PLACE && !writesAfterRenames) {
      boolean isRoutine = closesAfterRenames && supervisor.loop.nowMs() - renamedAtMs < LIVES_ON_MS;
      closesAfterRenames = true;
      // It keeps the number of its rename, which may be from before the job was asked to save.
      offer(isRoutine ? Save.WHOLE_UNLESS_KILLED : Save.LEFT_OPEN);
    } else {
      if (copy == Copy.NONE || isOpenToOthers()) {
        onSaved(Save.IN_PLACE);
      }
      copy = writerMayDie ? Copy.NONE : Copy.CLOSED;
    }
    writerMayDie = false;
  }

  /**
   * Goes by the file's times. A rename moves its time of change past that of its last write, unless
   * both fall in one tick of the clock. Then it is a new file that is no newer than its folder.
   */
  private void onEventsLost() {
    onOverwritten(Copy.NONE);
    FileVersion file = FileVersion.of(path);
    FileVersion parent = FileVersion.of(folder.root());
    if (file == null || parent == null) {
      return;
    }
    boolean isNew = known == null || !known.identity().equals(file.identity());
    if (!file.changed().equals(file.written())) {
      onSaved(Save.WHOLE);
    } else if (isNew && parent.written().compareTo(file.changed()) >= 0) {
      onSaved(Save.LEFT_OPEN);
    } else if (!isNew || file.isOpenToOthers()) {
      onSaved(Save.IN_PLACE);
    } else {
      copy = Copy.WRITTEN;
    }
  }

  private boolean isOpenToOthers() {
    FileVersion file = FileVersion.of(path);
    return file != null && file.isOpenToOthers();
  }

  private boolean isOpenForWriting() {
    try {
      return JobFile.read(path, -1, supervisor.chunk).isEmpty();
    } catch (IOException _) {
      return false;
    }
  }

  private void onSaved(Save save) {
    saves++;
    offer(save);
  }

  private void offer(Save save) {
    // The kernel reports no write that fails, and the close that follows looks like any other.
    if (save != Save.WHOLE && health.mayHaveCutASave()) {
      onOverwritten(Copy.NONE);
      if (!saidDiskIsFull) {
        saidDiskIsFull = true;
        output.note(
            "while the disk is full, a checkpoint counts only if it is closed and then renamed.");
      }
      return;
    }
    copy = Copy.NONE;
    unread = save == Save.IN_PLACE && supervisor.loop.nowMs() < sweptUntilMs ? null : save;
    if (!busy) {
      busy = true;
      supervisor.loop.schedule(0, this::look);
    }
  }

  private boolean counts(Save save) {
    return switch (save) {
      case WHOLE -> true;
      case WHOLE_UNLESS_KILLED, LEFT_OPEN -> !killed;
      case IN_PLACE -> !dying;
    };
  }

  private void look() {
    if (!finished) {
      events.catchUp();
      settle();
    }
    if (finished || unread == null || !counts(unread)) {
      busy = false;
      return;
    }
    long overwritesBefore = overwrites;
    held = read();
    if (held != null && held.kind() != Save.WHOLE) {
      supervisor.loop.schedule(LIVES_ON_MS, this::look);
    } else {
      settle();
      supervisor.loop.schedule(overwrites == overwritesBefore ? REST_MS : 0, this::look);
    }
  }

  private void settle() {
    Held save = held;
    held = null;
    if (save == null || !counts(save.kind())) {
      return;
    }
    if (!takesMore) {
      if (!saidTooLate) {
        saidTooLate = true;
        output.note(
            "a checkpoint was dropped, as it came after a signal that also stopped other processes"
                + " of the job. To save at the end, handle USR1 and use --checkpoint-signal USR1.");
      }
    } else if (save.kind() != Save.WHOLE && isCutShort(save)) {
      output.note(
          "a checkpoint was dropped, as the output says that it may be incomplete. Write a new"
              + " file, close it, then rename it.");
    } else {
      listener.onSave(save.data(), timing(save));
    }
  }

  private boolean isCutShort(Held save) {
    return CutSaves.writeFailed(save.data().size(), output.since(save.outputBefore()));
  }

  private Timing timing(Held save) {
    if (save.number() <= savesWhenAsked) {
      return Timing.UNASKED;
    }
    FileVersion version = save.version();
    return version != null && requireNonNull(draftsWhenAsked).cameTo(version)
        ? Timing.UNDER_WAY
        : Timing.SINCE_ASKED;
  }

  private void peek() throws IOException {
    long changesBefore = changes;
    FileVersion version = FileVersion.of(path);
    ByteString data = JobFile.peek(path, Limits.CHECKPOINT_BYTES, supervisor.chunk);
    peeked =
        changes() == changesBefore
            ? new Held(Save.WHOLE_UNLESS_KILLED, data, saves, version, output.size())
            : null;
  }

  /** Leaves the event unread if the file is open for writing or cannot be opened just now. */
  private @Nullable Held read() {
    Save before = requireNonNull(unread);
    long overwritesBefore = overwrites;
    long savesBefore = saves;
    FileVersion version = FileVersion.of(path);
    try {
      ByteString data =
          JobFile.read(path, Limits.CHECKPOINT_BYTES, supervisor.chunk, events::catchUp)
              .orElse(null);
      if (data == null && unread == Save.WHOLE && peeked == null && !dying) {
        peek();
      }
      if (data == null || overwrites != overwritesBefore) {
        return null;
      }
      known = version;
      // We have read one of two files if it was replaced meanwhile, and will read the newer again.
      Save kind = Collections.max(List.of(before, requireNonNull(unread)));
      if (saves == savesBefore) {
        unread = null;
      }
      return new Held(kind, data, savesBefore, version, outputBeforeSave);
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
