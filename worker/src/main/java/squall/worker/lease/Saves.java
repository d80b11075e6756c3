package squall.worker.lease;

import org.jspecify.annotations.Nullable;
import squall.api.Checkpoint;
import squall.api.CheckpointRequest;
import squall.api.Lease;
import squall.api.LeaseRef;

/** The saves of one attempt, from its runner until the servers have accepted them. */
public final class Saves {
  /** A save is light if it has at most this many bytes for each second since the last. */
  private static final int LIGHT_BYTES_PER_S = 256;

  private static final int LARGEST_LIGHT_BYTES = 16 << 10;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private final LeaseRef ref;
  private final SpentTime spent;
  private long sequence;
  private int made;

  /** A digest of the lease's checkpoint, until the attempt has saved something else. */
  private @Nullable String resumedFrom;

  /** The newest, if it stays on this machine for now. Only a retry may have it after a doubt. */
  private @Nullable Checkpoint withheld;

  /** The newest that was passed on, until the servers have accepted it. */
  private @Nullable CheckpointRequest unaccepted;

  /** The sequence of the last that needs the store, or 0. */
  private long lastInStore;

  /** When the last that was accepted was sent. One that must be sent again is no more frequent. */
  private long acceptedMs = NEVER;

  Saves(LeaseRef ref, Lease lease) {
    this.ref = ref;
    spent = new SpentTime(lease);
    sequence = lease.getCheckpoint().getSequence();
    resumedFrom = sequence > 0 ? digest(lease.getCheckpoint()) : null;
  }

  private static String digest(Checkpoint save) {
    return save.getObject().getSha256() + save.getData().size() + ":" + save.getData().hashCode();
  }

  /** Whether the attempt has saved anything but what it resumed from. */
  boolean anyIsNew() {
    return made > 0 && resumedFrom == null;
  }

  /** It is withheld until it is passed on. {@code ranMs} is how long the command had run. */
  void add(Checkpoint save, long ranMs) {
    withheld = save;
    made++;
    if (resumedFrom != null && !resumedFrom.equals(digest(save))) {
      resumedFrom = null;
    }
    spent.onSave(ranMs);
  }

  public int made() {
    return made;
  }

  /** Whether the job has a checkpoint, from this attempt or an earlier one. */
  public boolean any() {
    return sequence > 0;
  }

  boolean anyAccepted() {
    return acceptedMs != NEVER;
  }

  public boolean withholdsOne() {
    return withheld != null;
  }

  /** As it would be sent. */
  @Nullable CheckpointRequest withheld() {
    if (withheld == null) {
      return null;
    }
    // Only one in the store comes with a sequence.
    CheckpointRequest.Builder request =
        CheckpointRequest.newBuilder()
            .setId(ref.getJobId())
            .setEpoch(ref.getEpoch())
            .setSequence(Math.max(sequence + 1, withheld.getSequence()));
    if (withheld.hasFailures()) {
      request.setFailures(withheld.getFailures());
    }
    return (withheld.hasObject()
            ? request.setObject(withheld.getObject())
            : request.setData(withheld.getData()))
        .build();
  }

  /** Makes the withheld save, if there is one, the next to be sent. */
  void passOn() {
    CheckpointRequest next = withheld();
    if (next != null) {
      withheld = null;
      unaccepted = next;
      sequence = next.getSequence();
      lastInStore = next.hasObject() ? sequence : lastInStore;
      spent.onSaveSent();
    }
  }

  public void dropWithheld() {
    withheld = null;
  }

  void dropAll() {
    withheld = null;
    unaccepted = null;
  }

  public @Nullable CheckpointRequest unaccepted() {
    return unaccepted;
  }

  public void onAccepted(long acceptedSequence, long sentAtMs) {
    acceptedMs = sentAtMs;
    if (unaccepted != null && unaccepted.getSequence() == acceptedSequence) {
      unaccepted = null;
    }
  }

  /** One in the store may still be on its way, though a newer save has taken its place. */
  public boolean mayWaitForStore() {
    return unaccepted != null && lastInStore != 0;
  }

  public int unacceptedBytes() {
    return unaccepted == null ? 0 : unaccepted.getSerializedSize();
  }

  public boolean isNextHeavy(long nowMs) {
    int bytes =
        unaccepted == null
            ? 0
            : unaccepted.getData().size() + unaccepted.getFailures().getSerializedSize();
    return bytes > LARGEST_LIGHT_BYTES || bytes * 1000L / LIGHT_BYTES_PER_S > nowMs - acceptedMs;
  }

  /** See {@link SpentTime#inReleaseMs}. */
  long spentMs(boolean timedOut) {
    return spent.inReleaseMs(timedOut);
  }
}
