package squall.worker.process.saves;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import squall.api.ObjectRef;
import squall.client.files.Transfer;
import squall.client.files.Uploads;
import squall.worker.Runner;
import squall.worker.files.Transfers;
import squall.worker.process.JobSite;
import squall.worker.process.StoreNotes;

/**
 * Passes an attempt's saves on in order, a large one only once it is wholly in the store. One is
 * uploaded at a time, and then the newest that has come meanwhile. Lives on the event loop.
 */
final class SaveUploads {
  /** The save channel. */
  interface Listener {
    void onPassedOn(HeldSaves.Save save);

    /** The cluster takes no large save. */
    void onRefused();
  }

  private record Upload(HeldSaves.Save save, Transfer transfer) {}

  private final JobSite site;
  private final Runner.Events events;
  private final Listener listener;

  /** Every large save that is still open. Each may take much of the disk. */
  private final List<SaveData.Large> open = new ArrayList<>();

  /** At least that of the last save, since the worker numbers the small ones and may skip some. */
  private long sequence;

  private volatile @Nullable Upload current;
  private HeldSaves.@Nullable Save next;
  private Runnable afterLast = () -> {};
  private boolean hurried;
  private boolean abandoned;

  SaveUploads(JobSite site, Runner.Events events, Listener listener) {
    this.site = site;
    this.events = events;
    this.listener = listener;
    sequence = site.lease.getCheckpoint().getSequence();
  }

  /** Takes charge of closing it. */
  void adopt(SaveData data) {
    if (data instanceof SaveData.Large large) {
      open.add(large);
    }
  }

  /** Closes the saves that neither it nor its caller holds. */
  void closeAllBut(Predicate<SaveData> isHeld) {
    for (SaveData.Large large : List.copyOf(open)) {
      if (!isHeld.test(large)
          && (current == null || !current.save().data().equals(large))
          && (next == null || !next.data().equals(large))) {
        close(large);
      }
    }
  }

  void add(HeldSaves.Save save) {
    dropNext();
    if (save.data() instanceof SaveData.Small(var data)) {
      cancel();
      sequence++;
      listener.onPassedOn(save);
      events.savedUnasked(save.checkpoint().setData(data).build());
    } else if (!abandoned) {
      next = save;
    }
    hurried |= save.answers();
    advance();
  }

  /**
   * The job is on its way out, so no upload holds up a newer one, or waits for a store that only
   * this machine lacks.
   */
  void hurry() {
    hurried = true;
    if (current != null) {
      current.transfer().relent();
    }
    advance();
  }

  /** No large save is wanted any more. */
  void abandon() {
    abandoned = true;
    dropNext();
    cancel();
    advance();
  }

  /** For any thread. */
  boolean isBusy() {
    return current != null;
  }

  /** Runs a task once no upload is left. */
  void whenIdle(Runnable task) {
    afterLast = task;
    advance();
  }

  private void advance() {
    HeldSaves.Save save = next;
    if (save != null && (current == null || hurried)) {
      cancel();
      next = null;
      start(save, (SaveData.Large) save.data(), ++sequence);
    }
    if (current == null) {
      Runnable task = afterLast;
      afterLast = () -> {};
      task.run();
    }
  }

  private void start(HeldSaves.Save save, SaveData.Large data, long number) {
    Transfers transfers = site.context.transfers();
    Uploads uploads = transfers.uploads(site.lease);
    Transfer transfer =
        transfers.upload(
            !hurried,
            it -> uploads.checkpoint(number, data.held().file(), it),
            object -> onEnd(save, () -> onStored(save, number, object)),
            e -> onEnd(save, () -> onFailed(e)));
    current = new Upload(save, transfer);
  }

  private void onEnd(HeldSaves.Save save, Runnable conclude) {
    if (current != null && current.save().equals(save)) {
      cancel();
      conclude.run();
      advance();
    }
  }

  private void onStored(HeldSaves.Save save, long number, ObjectRef object) {
    listener.onPassedOn(save);
    events.savedUnasked(save.checkpoint().setSequence(number).setObject(object).build());
  }

  private void onFailed(IOException e) {
    if (!(e instanceof Transfers.LeaseEnded)) {
      site.output.noteOnce("a checkpoint was not stored: " + StoreNotes.reason(e) + ".");
    }
    if (e instanceof Transfers.Refused) {
      listener.onRefused();
    }
  }

  private void cancel() {
    if (current != null) {
      current.transfer().cancel();
      close(current.save().data());
      current = null;
    }
  }

  private void dropNext() {
    if (next != null) {
      close(next.data());
      next = null;
    }
  }

  /** Freeing a large file's blocks takes a while. */
  private void close(SaveData data) {
    if (data instanceof SaveData.Large large && open.remove(large)) {
      site.context.supervisor().inBackground(large.held()::close);
    }
  }
}
