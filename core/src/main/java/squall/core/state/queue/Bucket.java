package squall.core.state.queue;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobChanges;
import squall.api.JobSpecOrBuilder;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.proto.Avoidance;
import squall.core.proto.Placement;
import squall.core.proto.StoredPool;

/** The queued jobs of one batch that are alike in where they wait. */
public final class Bucket {
  /**
   * Unless they are held or awaiting, jobs of one kind wait in one lane.
   *
   * @param slots 0 unless its sweep has settings by row, and so is {@code memoryMib}
   * @param awaiting each waits for the job with its index in another sweep
   * @param placement only for jobs with a provisional failure
   * @param storedCheckpoint each has its checkpoint in the cluster's store
   * @param setupKey only for jobs that have their own setups: see {@link SetupLanes}
   * @param avoids the machine on which the last attempt of each went wrong, or an empty one
   * @param needs what updates have changed in their shape. With settings by row, only its labels
   */
  public record Kind(
      int priority,
      boolean held,
      boolean suspect,
      int slots,
      int memoryMib,
      boolean awaiting,
      @Nullable Placement placement,
      boolean storedCheckpoint,
      String setupKey,
      Avoidance avoids,
      JobChanges needs) {
    /**
     * Those of one size are neighbours. Buckets are stored in this order, so it may only be
     * refined. Its last step tells apart all that {@link #encode} does.
     */
    public static final Comparator<Kind> ORDER =
        Comparator.comparingInt(Kind::slots)
            .thenComparingInt(Kind::memoryMib)
            .thenComparingInt(Kind::priority)
            .thenComparing(Kind::held)
            .thenComparing(Kind::suspect)
            .thenComparing(Kind::awaiting)
            .thenComparing(Kind::storedCheckpoint)
            .thenComparing(Kind::setupKey)
            .thenComparing(kind -> kind.avoids.getWorker())
            .thenComparing(kind -> kind.avoids.getAfterTrouble())
            .thenComparing(kind -> kind.placement != null)
            .thenComparing(Kind::placementBytes, ByteString.unsignedLexicographicalComparator())
            .thenComparing(Kind::labelsText)
            .thenComparing(
                (one, other) ->
                    one.equals(other)
                        ? 0
                        : Arrays.compare(
                            Codecs.canonical(one.encode().build()),
                            Codecs.canonical(other.encode().build())));

    public Kind(int priority, boolean held, boolean suspect, int slots, int memoryMib) {
      this(
          priority,
          held,
          suspect,
          slots,
          memoryMib,
          false,
          null,
          false,
          "",
          Avoidance.getDefaultInstance(),
          Changes.NONE);
    }

    /** Of a new job that has the settings of its row. */
    public static Kind ofRow(JobSpecOrBuilder job) {
      return new Kind(job.getPriority(), false, false, job.getSlots(), job.getMemoryMib());
    }

    public static Kind decode(StoredPool stored) {
      return new Kind(
          stored.getPriority(),
          stored.getHeld(),
          stored.getSuspect(),
          stored.getSlots(),
          stored.getMemoryMib(),
          stored.getAwaiting(),
          stored.hasPlacement() ? stored.getPlacement() : null,
          stored.getStoredCheckpoint(),
          stored.getSetupKey(),
          stored.getAvoids(),
          stored.getNeeds());
    }

    public StoredPool.Builder encode() {
      StoredPool.Builder stored = StoredPool.newBuilder();
      if (placement != null) {
        stored.setPlacement(placement);
      }
      if (!avoids.equals(Avoidance.getDefaultInstance())) {
        stored.setAvoids(avoids);
      }
      if (!needs.equals(Changes.NONE)) {
        stored.setNeeds(needs);
      }
      return stored
          .setPriority(priority)
          .setHeld(held)
          .setSuspect(suspect)
          .setAwaiting(awaiting)
          .setStoredCheckpoint(storedCheckpoint)
          .setSetupKey(setupKey)
          .setSlots(slots)
          .setMemoryMib(memoryMib);
    }

    public boolean avoidsMachine() {
      return !avoids.getWorker().isEmpty();
    }

    public Kind withPriority(int other) {
      return new Kind(
          other,
          held,
          suspect,
          slots,
          memoryMib,
          awaiting,
          placement,
          storedCheckpoint,
          setupKey,
          avoids,
          needs);
    }

    public Kind withHeld(boolean other) {
      return new Kind(
          priority,
          other,
          suspect,
          slots,
          memoryMib,
          awaiting,
          placement,
          storedCheckpoint,
          setupKey,
          avoids,
          needs);
    }

    public Kind withAwaiting(boolean other) {
      return new Kind(
          priority,
          held,
          suspect,
          slots,
          memoryMib,
          other,
          placement,
          storedCheckpoint,
          setupKey,
          avoids,
          needs);
    }

    public Kind withPlacement(@Nullable Placement other) {
      return other == null && placement == null
          ? this
          : new Kind(
              priority,
              held,
              suspect,
              slots,
              memoryMib,
              awaiting,
              other,
              storedCheckpoint,
              setupKey,
              avoids,
              needs);
    }

    public Kind withStoredCheckpoint(boolean other) {
      return other == storedCheckpoint
          ? this
          : new Kind(
              priority, held, suspect, slots, memoryMib, awaiting, placement, other, setupKey,
              avoids, needs);
    }

    Kind withSetupKey(String other) {
      return other.equals(setupKey)
          ? this
          : new Kind(
              priority,
              held,
              suspect,
              slots,
              memoryMib,
              awaiting,
              placement,
              storedCheckpoint,
              other,
              avoids,
              needs);
    }

    public Kind withAvoids(Avoidance other) {
      return other.equals(avoids)
          ? this
          : new Kind(
              priority,
              held,
              suspect,
              slots,
              memoryMib,
              awaiting,
              placement,
              storedCheckpoint,
              setupKey,
              other,
              needs);
    }

    public Kind withNeeds(JobChanges other) {
      return other.equals(needs) ? this : with(slots, memoryMib, other);
    }

    /** After an update. Only a sweep with settings by row has kinds with sizes of their own. */
    public Kind updated(JobChanges changes) {
      JobChanges all = Changes.merge(needs, Changes.needs(changes));
      return slots == 0
          ? withNeeds(all)
          : with(
              all.hasSlots() ? all.getSlots() : slots,
              all.hasMemoryMib() ? all.getMemoryMib() : memoryMib,
              all.toBuilder().clearSlots().clearMemoryMib().build());
    }

    private Kind with(int newSlots, int newMemoryMib, JobChanges newNeeds) {
      return new Kind(
          priority,
          held,
          suspect,
          newSlots,
          newMemoryMib,
          awaiting,
          placement,
          storedCheckpoint,
          setupKey,
          avoids,
          newNeeds);
    }

    private String labelsText() {
      if (needs.equals(Changes.NONE)) {
        return "";
      }
      StringBuilder text = new StringBuilder();
      new TreeMap<>(needs.getRequireMap())
          .forEach((name, value) -> text.append(name).append('\0').append(value).append('\0'));
      return text.toString();
    }

    private ByteString placementBytes() {
      return placement == null ? ByteString.EMPTY : placement.toByteString();
    }
  }

  private final Kind kind;
  private final RoaringBitmap jobs;

  /** For a sweep with estimates or slices, once it has been wanted. It is not saved. */
  StartOrder.@Nullable Head head;

  public Bucket(Kind kind, RoaringBitmap jobs) {
    this.kind = kind;
    this.jobs = jobs;
  }

  public Kind kind() {
    return kind;
  }

  public RoaringBitmap jobs() {
    return jobs;
  }
}
