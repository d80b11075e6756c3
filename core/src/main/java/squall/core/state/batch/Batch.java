package squall.core.state.batch;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.CaseCounts;
import squall.api.Counts;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.api.RowSetting;
import squall.core.model.BatchIds;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.model.Lengths;
import squall.core.model.PoolKeys;
import squall.core.model.ScarceThings;
import squall.core.model.Shapes;
import squall.core.proto.BatchHeader;
import squall.core.proto.BatchProgress;
import squall.core.proto.Cancelled;
import squall.core.proto.LaneKey;
import squall.core.proto.Phase;
import squall.core.proto.Review;
import squall.core.proto.Shape;
import squall.core.proto.SourceRuns;
import squall.core.proto.StoredPool;
import squall.core.proto.UsageHistograms;
import squall.core.replay.OldCancels;
import squall.core.state.dependencies.Prerequisites;
import squall.core.state.dependencies.Sources;
import squall.core.state.failures.OpenReviews;
import squall.core.state.files.EarlierStores;
import squall.core.state.queue.Bucket;
import squall.core.state.queue.PendingQueueActions;
import squall.core.state.queue.QueueState;
import squall.core.state.running.SlotIndex;
import squall.core.state.running.Started;
import squall.core.state.running.StartedJobs;
import squall.core.state.sweep.Families;
import squall.core.state.sweep.Waivers;
import squall.core.state.usage.RecentUse;
import squall.core.state.usage.Usage;

/**
 * Jobs that were submitted together with the same settings, single jobs that share theirs, or one
 * partition's part of a sweep. Their states are sets of indexes, so a job costs a few bits until it
 * is first granted, and three million of them are held or cancelled in one step. Its public methods
 * only read, and callers must not change the sets that they return.
 */
public final class Batch {
  /** A sweep larger than this has lanes of its own, so that nothing waits behind it. */
  private static final int LARGE_SWEEP = 10_000;

  private static final int HEADER_BYTES_FOR_A_JOB = 16;
  private static final int MANY_STARTED = 1_024;

  private static final Interner<Traits> TRAITS = Interners.newWeakInterner();

  // A million running jobs may be a million batches, so what most have in common is shared.
  private static final RoaringBitmap NO_JOBS = new RoaringBitmap();
  private static final RoaringBitmap ONLY_JOB = RoaringBitmap.bitmapOf(0);
  private static final Counts ONE_QUEUED = Counts.newBuilder().setTotal(1).setQueued(1).build();

  /** Where a partition keeps the rest of all its batches. */
  public record Home(SettingsCache settings, StartedJobs started) {}

  /** The few settings that are needed too often to be looked up. */
  private record Traits(
      String queue,
      String submittedBy,
      boolean holdsHeader,
      int slots,
      int cap,
      boolean estimates,
      long sliceMs,
      boolean grows,
      boolean rerun,
      boolean rowSettings,
      boolean rowImages,
      String poolKey,
      List<ScarceThings.Need> things) {}

  public final long id;

  public final long journalStart;

  // Only this class changes these.
  public int total;
  private RoaringBitmap deleted;
  public List<Bucket> buckets;
  public RoaringBitmap succeeded;
  public RoaringBitmap failed;
  RoaringBitmap flaky;
  private RoaringBitmap skipped;
  private RoaringBitmap inDoubt;
  private RoaringBitmap finallyFailed;
  private RoaringBitmap cancelledAfterFailure;
  private RoaringBitmap skippedDeletedFailure;
  public @Nullable Waivers waivers;
  public @Nullable Sources sources;

  /** What its prerequisites' answers have named so far. That binds no run until it is freed. */
  public List<SourceRuns> judgedSources;

  private Map<String, RoaringBitmap> cancelledByReason = Map.of();
  private Map<String, RoaringBitmap> failedAfter = Map.of();

  public final List<Long> reruns;
  public final @Nullable Usage usage;

  /** Only a sweep from before format 10 has this. */
  public final @Nullable OldCancels oldCancels;

  /** It waits for its `after`, so its buckets are in no lane. */
  public boolean blocked;

  /**
   * It {@linkplain #mayHaveReachedFailureLimit may have reached} its limit, so only second runs
   * start.
   */
  public boolean stopped;

  /** It has left the lanes that it shared, so that a machine can take other work and not this. */
  public boolean keptApart;

  public EarlierStores earlierStores;

  private @Nullable OpenReviews reviews;
  private @Nullable Updates updates;

  /** It reflects the {@link PendingQueueActions} up to this entry of the log. */
  public long asOf;

  /** Jobs that a decree has cancelled, and that the journal has yet to list. */
  public @Nullable RoaringBitmap unlisted;

  /** The entry of the log that cancelled those. */
  public long unlistedSince;

  /** By partition: the events that {@link Prerequisites} are to tell it of. */
  public Map<Integer, RoaringBitmap> awaited = Map.of();

  // Its jobs that have been granted and have not ended. Only StartedJobs changes these two.
  public int firstStarted = SlotIndex.NONE;
  public int startedCount;

  /** Only {@link squall.core.state.queue.Queues} uses this. */
  public @Nullable QueueState lastQueue;

  public int running;
  public int ended;

  /** Its progress has changed since it was last written. */
  boolean dirty;

  /** What its stored progress adds to the {@link Tallies}. */
  Counts tallied = Counts.getDefaultInstance();

  /** Its {@link #footprint} when {@link Batches} last counted it. */
  int countedBytes;

  private final Home home;
  private final Traits traits;

  /** Its header, if that is small for its jobs. Each write of its progress needs it. */
  final byte @Nullable [] headerBytes;

  /** Worked out when first wanted. */
  private @Nullable RoaringBitmap all;

  /** It gives its header to the cache, and asks there from then on. */
  public Batch(long id, BatchHeader header, BatchProgress progress, Home home) {
    this.home = home;
    this.id = id;
    JobSpec spec = home.settings.add(id, header).header.getSpec();
    int cap = header.getSweep().getOptions().getMaxRunning();
    boolean estimates = Lengths.areGiven(header.getSweep().getOptions());
    traits =
        TRAITS.intern(
            new Traits(
                spec.getQueue(),
                header.getSubmittedBy(),
                progress.hasHeader(),
                Math.max(1, spec.getSlots()),
                cap,
                estimates,
                spec.getSliceMs(),
                spec.getMemoryUpToMib() != 0,
                header.getSweep().getRerunOf() != 0,
                RowSetting.anyIn(header.getSweep().getOptions()),
                header.hasSweep() && !Shapes.imageTemplate(spec).isEmpty(),
                spec.getPool().isEmpty() ? "" : PoolKeys.of(spec.getPool()),
                ScarceThings.of(spec.getRequireMap(), spec.getUseMap(), spec.getPool())));
    total = progress.getTotal();
    deleted = indexes(progress.getDeleted());
    boolean small = holdsHeader() && header.getSerializedSize() / HEADER_BYTES_FOR_A_JOB < total;
    headerBytes = small ? header.toByteArray() : null;
    journalStart = progress.getJournalStart();
    blocked = progress.getBlocked();
    keptApart = progress.getKeptApart();
    earlierStores =
        EarlierStores.of(progress.getStoresOfInputsList(), progress.getStoresOfCheckpointsList());
    asOf = progress.getAsOf();
    unlisted = progress.getUnlisted().isEmpty() ? null : Codecs.bitmap(progress.getUnlisted());
    unlistedSince = progress.getUnlistedSince();
    progress.getAwaitedMap().forEach((to, events) -> addAwaited(to, Codecs.bitmap(events)));
    progress
        .getFailedAfterMap()
        .forEach((newer, jobs) -> addFailedAfter(newer, Codecs.bitmap(jobs)));
    succeeded = indexes(progress.getSucceeded());
    failed = indexes(progress.getFailed());
    flaky = indexes(progress.getFlaky());
    skipped = indexes(progress.getSkipped());
    inDoubt = indexes(progress.getInDoubt());
    finallyFailed = indexes(progress.getFinallyFailed());
    cancelledAfterFailure = indexes(progress.getCancelledAfterFailure());
    skippedDeletedFailure = indexes(progress.getSkippedDeletedFailure());
    waivers = progress.getWaivedCount() == 0 ? null : new Waivers(progress.getWaivedList());
    sources = progress.getSourcesCount() == 0 ? null : new Sources(progress.getSourcesList());
    updates = progress.getUpdatesCount() == 0 ? null : new Updates(progress.getUpdatesList());
    judgedSources = progress.getJudgedSourcesList();
    reruns = header.hasSweep() ? new ArrayList<>(progress.getRerunsList()) : List.of();
    all = total == 1 && !header.hasSweep() && !holdsSingles() ? ONLY_JOB : null;
    usage = header.hasSweep() ? new Usage(progress.getUsage()) : null;
    oldCancels = header.hasSweep() && !progress.getMarksCancels() ? new OldCancels() : null;
    buckets = progress.getBucketsList().stream().map(Batch::decode).toList();
    for (Cancelled group : progress.getCancelledList()) {
      addCancelled(group.getReason(), Codecs.bitmap(group.getJobs()));
    }
    ended = succeeded.getCardinality() + failed.getCardinality() + cancelledCount();
  }

  byte[] encodeProgress() {
    BatchProgress.Builder progress =
        BatchProgress.newBuilder()
            .setTotal(total)
            .setJournalStart(journalStart)
            .setBlocked(blocked)
            .setKeptApart(keptApart)
            .addAllStoresOfInputs(earlierStores.ofInputs())
            .addAllStoresOfCheckpoints(earlierStores.ofCheckpoints())
            .setMarksCancels(BatchIds.isSweep(id) && oldCancels == null)
            .setSucceeded(Codecs.encode(succeeded))
            .setFailed(Codecs.encode(failed))
            .setFlaky(Codecs.encode(flaky))
            .setSkipped(Codecs.encode(skipped))
            .setInDoubt(Codecs.encode(inDoubt))
            .setFinallyFailed(Codecs.encode(finallyFailed))
            .setCancelledAfterFailure(Codecs.encode(cancelledAfterFailure))
            .setSkippedDeletedFailure(Codecs.encode(skippedDeletedFailure))
            .setDeleted(Codecs.encode(deleted))
            .setAsOf(asOf)
            .addAllSources(sources())
            .addAllJudgedSources(judgedSources)
            .addAllReruns(reruns);
    if (waivers != null) {
      progress.addAllWaived(waivers.encode());
    }
    if (updates != null) {
      progress.addAllUpdates(updates.encode());
    }
    if (unlisted != null) {
      progress.setUnlisted(Codecs.encode(unlisted)).setUnlistedSince(unlistedSince);
    }
    awaited.forEach((to, events) -> progress.putAwaited(to, Codecs.encode(events)));
    failedAfter.forEach((newer, jobs) -> progress.putFailedAfter(newer, Codecs.encode(jobs)));
    if (headerBytes != null) {
      var field =
          UnknownFieldSet.Field.newBuilder()
              .addLengthDelimited(UnsafeByteOperations.unsafeWrap(headerBytes));
      progress.setUnknownFields(
          UnknownFieldSet.newBuilder()
              .addField(BatchProgress.HEADER_FIELD_NUMBER, field.build())
              .build());
    } else if (holdsHeader()) {
      progress.setHeader(header());
    }
    for (Bucket bucket : buckets) {
      progress.addBuckets(bucket.kind().encode().setJobs(Codecs.encode(bucket.jobs())));
    }
    cancelledByReason.forEach(
        (reason, jobs) ->
            progress.addCancelled(
                Cancelled.newBuilder().setReason(reason).setJobs(Codecs.encode(jobs))));
    return (usage == null ? progress : progress.setUsage(usage.encode())).build().toByteArray();
  }

  /** It may be read from the store, as may all that follows from it. */
  public BatchHeader header() {
    return settings().header;
  }

  public BatchSettings settings() {
    return home.settings.of(this);
  }

  public JobSpec spec() {
    return header().getSpec();
  }

  /** Its jobs join and leave one by one, and each has a {@link SingleJob} for what is its own. */
  public boolean holdsSingles() {
    return BatchIds.holdsSingles(id);
  }

  public int total() {
    return total;
  }

  /** Of a batch of single jobs: how many it has ever had. */
  public int nextIndex() {
    return total + deleted.getCardinality();
  }

  public boolean hasDeleted(int index) {
    return deleted.contains(index);
  }

  /** Counts its next single job, which the caller must put in a bucket. */
  void grow() {
    total++;
    all = null;
  }

  /** Drops some single jobs, which must have ended. */
  void forget(RoaringBitmap jobs) {
    total -= jobs.getCardinality();
    ended -= jobs.getCardinality();
    all = null;
    deleted = RoaringBitmap.or(deleted, jobs);
    succeeded = RoaringBitmap.andNot(succeeded, jobs);
    failed = RoaringBitmap.andNot(failed, jobs);
    flaky = RoaringBitmap.andNot(flaky, jobs);
    skipped = RoaringBitmap.andNot(skipped, jobs);
    inDoubt = RoaringBitmap.andNot(inDoubt, jobs);
    finallyFailed = RoaringBitmap.andNot(finallyFailed, jobs);
    cancelledAfterFailure = RoaringBitmap.andNot(cancelledAfterFailure, jobs);
    if (!cancelledByReason.isEmpty()) {
      cancelledByReason.values().forEach(cancelled -> cancelled.andNot(jobs));
      cancelledByReason.values().removeIf(RoaringBitmap::isEmpty);
    }
  }

  /** A new set of those of some jobs that have ended. */
  public RoaringBitmap endedAmong(RoaringBitmap indexes) {
    RoaringBitmap found = cancelledAmong(indexes);
    found.or(RoaringBitmap.and(indexes, succeeded));
    found.or(RoaringBitmap.and(indexes, failed));
    return found;
  }

  /** Whether its header is stored with its progress, and not under a key of its own. */
  boolean holdsHeader() {
    return traits.holdsHeader;
  }

  public String submittedBy() {
    return traits.submittedBy;
  }

  public String queue() {
    return traits.queue;
  }

  public int slots() {
    return traits.slots;
  }

  /** The most of its jobs that may run at once, or 0. A capped sweep is never spread. */
  public int cap() {
    return traits.cap;
  }

  public boolean hasEstimates() {
    return traits.estimates;
  }

  /**
   * Its rows give slots, memory or priority. It may have thousands of buckets, so they are sorted.
   */
  public boolean hasRowSettings() {
    return traits.rowSettings;
  }

  /** Its rows may each have another image. */
  public boolean hasRowImages() {
    return traits.rowImages;
  }

  /** Empty unless its jobs take permits from one of the cluster's pools. */
  public String poolKey() {
    return traits.poolKey;
  }

  /** What one of its jobs needs besides slots and memory. */
  public List<ScarceThings.Need> things(int index) {
    return updates == null ? traits.things : updates.things(index, spec());
  }

  public boolean hasUpdates() {
    return updates != null;
  }

  /** Whether any job may have {@link #changes}. */
  public boolean mayHaveChanges() {
    return updates != null || traits.grows;
  }

  /**
   * What updates have changed in one job's settings, with its growth and any retry that it keeps.
   */
  public JobChanges changes(int index) {
    JobChanges updated = updates == null ? Changes.NONE : updates.of(index);
    Started job = traits.grows || updated.hasRetries() ? started(index) : null;
    if (job != null && updated.hasRetries() && job.keptRetries() > updated.getRetries()) {
      updated = updated.toBuilder().setRetries(job.keptRetries()).build();
    }
    return job == null || job.grownMib() == 0
        ? updated
        : updated.toBuilder().setMemoryMib(job.grownMib()).build();
  }

  /** The same, of the updates that were for all its jobs. */
  public JobChanges changesOfAll() {
    return updates == null ? Changes.NONE : updates.ofAll();
  }

  public JobChanges loosestLimits() {
    return updates == null ? Changes.NONE : updates.loosestLimits();
  }

  public boolean hasRoomFor(JobChanges changes) {
    return updates == null || updates.hasRoomFor(changes);
  }

  public long updatesBytes() {
    return updates == null ? 0 : updates.bytes();
  }

  public boolean changedSince(int index, long clockMs, Predicate<JobChanges> what) {
    return updates != null && updates.changedSince(index, clockMs, what);
  }

  public List<Updates.Inherited> updatesForRerunOf(RoaringBitmap jobs) {
    return updates == null ? List.of() : updates.forRerunOf(jobs);
  }

  public void addUpdate(
      JobChanges changes, RoaringBitmap jobs, RoaringBitmap ended, boolean whole, long clockMs) {
    updates = updates == null ? new Updates(List.of()) : updates;
    updates.add(changes, jobs, ended, whole, clockMs);
  }

  /** Unix time, or 0 if it has none. */
  public long deadlineMs() {
    JobChanges changes = changesOfAll();
    return changes.hasDeadlineMs()
        ? changes.getDeadlineMs()
        : header().getSweep().getOptions().getDeadlineMs();
  }

  /** 0 if it has no slices. */
  public long sliceMs() {
    return traits.sliceMs;
  }

  /** Whether dispatchers need to know the class of each lane's next job. */
  public boolean showsLength() {
    return traits.sliceMs != 0
        || (traits.estimates && (BatchIds.isSpread(id) || traits.rowSettings));
  }

  public boolean hasEnded() {
    return ended == total;
  }

  public boolean hasOwnLanes() {
    return keptApart || cap() != 0 || showsLength() || header().getSweep().getTotal() > LARGE_SWEEP;
  }

  public LaneKey laneKey(Bucket.Kind kind) {
    boolean usual = !keptApart && earlierStores.neededBy(kind.storedCheckpoint()).isEmpty();
    return usual ? settings().laneKey(kind, this::newLaneKey) : newLaneKey(kind);
  }

  /** Has {@link #laneKey} give an equal key from now on, in place of the one that it just gave. */
  public void shareLaneKey(LaneKey given, LaneKey equal) {
    if (!keptApart) {
      settings().shareLaneKey(given, equal);
    }
  }

  private LaneKey newLaneKey(Bucket.Kind kind) {
    Shape shape = settings().shape();
    if (traits.rowSettings) {
      shape = shape.toBuilder().setSlots(kind.slots()).setMemoryMib(kind.memoryMib()).build();
    }
    if (kind.placement() != null) {
      shape = shape.toBuilder().setPlacement(kind.placement()).build();
    }
    if (!kind.setupKey().isEmpty()) {
      shape = shape.toBuilder().setSetupKey(kind.setupKey()).build();
    }
    if (kind.avoidsMachine()) {
      shape = shape.toBuilder().setAvoids(kind.avoids()).build();
    }
    if (kind.storedCheckpoint()) {
      shape = shape.toBuilder().setStoredCheckpoint(true).build();
    }
    List<String> stores = earlierStores.neededBy(kind.storedCheckpoint());
    if (!stores.isEmpty()) {
      shape = shape.toBuilder().addAllEarlierStores(stores).build();
    }
    LaneKey.Builder key = LaneKey.newBuilder();
    if (!kind.needs().equals(Changes.NONE)) {
      shape = Changes.apply(kind.needs(), shape);
      key.setNeeds(kind.needs());
    }
    return key.setQueue(queue())
        .setPriority(kind.priority())
        .setShape(kind.suspect() ? shape.toBuilder().setSuspect(true).build() : shape)
        .setSweep(hasOwnLanes() ? id : 0)
        .setPreempt(spec().getPreempt() && kind.placement() == null)
        .build();
  }

  /** Whether its jobs of this kind wait in a lane. */
  public boolean isStartable(Bucket.Kind kind) {
    return !blocked && !kind.held() && !kind.awaiting() && (!stopped || kind.placement() != null);
  }

  public @Nullable Review review(int index) {
    return reviews == null ? null : reviews.get(index);
  }

  public void setReview(int index, @Nullable Review review) {
    OpenReviews open = reviews == null ? new OpenReviews() : reviews;
    open.put(index, review);
    reviews = open.size() == 0 ? null : open;
  }

  /** Whether its sweep is to be cancelled if the provisional failures here stand. */
  public boolean mayHaveReachedFailureLimit() {
    int provisional = reviews == null ? 0 : reviews.unrefuted();
    int limit = provisional == 0 ? 0 : header().getSweep().getOptions().getMaxFailures();
    return limit > 0 && failed.getCardinality() + provisional >= limit;
  }

  /** How many of its jobs wait for their own in its {@code after_each}. */
  public int awaitingCount() {
    return awaitingBuckets().mapToInt(bucket -> bucket.jobs().getCardinality()).sum();
  }

  public boolean hasAwaiting() {
    return awaitingBuckets().findAny().isPresent();
  }

  public RoaringBitmap awaitingAmong(RoaringBitmap indexes) {
    return RoaringBitmap.or(
        awaitingBuckets().map(bucket -> RoaringBitmap.and(indexes, bucket.jobs())).iterator());
  }

  private Stream<Bucket> awaitingBuckets() {
    return buckets.stream().filter(bucket -> bucket.kind().awaiting());
  }

  /** Whether any of its jobs are in a bucket but in no lane, being held, blocked or awaiting. */
  public boolean hasSetAside() {
    // An act empties them from the first on, and asks this after each.
    return buckets.reversed().stream().anyMatch(bucket -> !isStartable(bucket.kind()));
  }

  public @Nullable Bucket bucket(Bucket.Kind kind) {
    if (traits.rowSettings) {
      int place = placeOf(kind);
      return place < 0 ? null : buckets.get(place);
    }
    for (Bucket bucket : buckets) {
      if (bucket.kind().equals(kind)) {
        return bucket;
      }
    }
    return null;
  }

  public @Nullable Bucket bucketOf(int index) {
    for (Bucket bucket : buckets) {
      if (bucket.jobs().contains(index)) {
        return bucket;
      }
    }
    return null;
  }

  /**
   * The same, with settings by row. It looks first among the buckets that are most like the row.
   */
  public @Nullable Bucket bucketOf(int index, Bucket.Kind ofRow) {
    if (succeeded.contains(index) || failed.contains(index) || cancelReason(index) != null) {
      return null;
    }
    int place = placeOf(ofRow);
    for (int up = place < 0 ? ~place : place, down = up - 1;
        up < buckets.size() || down >= 0;
        up++, down--) {
      if (up < buckets.size() && buckets.get(up).jobs().contains(index)) {
        return buckets.get(up);
      }
      if (down >= 0 && buckets.get(down).jobs().contains(index)) {
        return buckets.get(down);
      }
    }
    return null;
  }

  private int placeOf(Bucket.Kind kind) {
    return Collections.binarySearch(
        Lists.transform(buckets, Bucket::kind), kind, Bucket.Kind.ORDER);
  }

  public void addBucket(Bucket bucket) {
    if (buckets.isEmpty()) {
      buckets = List.of(bucket);
    } else {
      editableBuckets().add(traits.rowSettings ? ~placeOf(bucket.kind()) : buckets.size(), bucket);
    }
  }

  /** Adds jobs to the bucket of that kind, which is made if need be. It changes no lane. */
  public void join(Bucket.Kind kind, RoaringBitmap jobs) {
    Bucket alike = bucket(kind);
    if (alike == null) {
      addBucket(new Bucket(kind, jobs));
    } else {
      alike.jobs().or(jobs);
    }
  }

  /** It must be one of its buckets. */
  public void removeBucket(Bucket bucket) {
    if (buckets.size() == 1) {
      clearBuckets();
    } else {
      // An image of format 12 may hold two buckets of one kind. See OldAvoidances.
      int place = traits.rowSettings ? placeOf(bucket.kind()) : -1;
      boolean found = place >= 0 && buckets.get(place).equals(bucket);
      editableBuckets().remove(/* index */ found ? place : buckets.indexOf(bucket));
    }
  }

  /** Most batches have one or none, in a list that is smaller and cannot change. */
  private List<Bucket> editableBuckets() {
    buckets = buckets instanceof ArrayList ? buckets : new ArrayList<>(buckets);
    return buckets;
  }

  public void clearBuckets() {
    buckets = List.of();
  }

  public void addSucceeded(int index, boolean wasFlaky, boolean wasSkipped) {
    skipped = wasSkipped ? with(skipped, index) : skipped;
    succeeded = with(succeeded, index);
    flaky = wasFlaky ? with(flaky, index) : flaky;
  }

  public void addFailed(int index) {
    failed = with(failed, index);
  }

  /** For a job that has succeeded. A pass that has answered the failure is only flaky. */
  public void addLateFailure(int index, boolean isAnswered) {
    if (isAnswered) {
      flaky = with(flaky, index);
    } else {
      inDoubt = with(inDoubt, index);
    }
  }

  /** A waiver answers their late failures, so they are then only flaky. */
  void dropDoubt(RoaringBitmap jobs) {
    flaky = RoaringBitmap.or(flaky, jobs);
    inDoubt = RoaringBitmap.andNot(inDoubt, jobs);
  }

  /** Those that have failed, or are in doubt. */
  public RoaringBitmap waivable() {
    return inDoubt.isEmpty() ? failed : RoaringBitmap.or(failed, inDoubt);
  }

  public void addFinallyFailed(int index) {
    finallyFailed = with(finallyFailed, index);
  }

  public void addCancelledAfterFailure(int index) {
    cancelledAfterFailure = with(cancelledAfterFailure, index);
  }

  public void setSkippedDeletedFailure(RoaringBitmap jobs) {
    skippedDeletedFailure = jobs;
  }

  public void addFailedAfter(String newer, RoaringBitmap jobs) {
    failedAfter = failedAfter.isEmpty() ? new TreeMap<>() : failedAfter;
    failedAfter.computeIfAbsent(newer, _ -> new RoaringBitmap()).or(jobs);
  }

  /** By the ID of a newer sweep of its family: the jobs that passed or failed after that one's. */
  public Map<String, RoaringBitmap> failedAfter() {
    return failedAfter;
  }

  Waivers changeWaivers() {
    waivers = waivers == null ? new Waivers(List.of()) : waivers;
    return waivers;
  }

  public Sources changeSources() {
    sources = sources == null ? new Sources(List.of()) : sources;
    return sources;
  }

  /** Which runs its {@code job:} inputs mean. */
  public List<SourceRuns> sources() {
    return sources == null ? List.of() : sources.encode();
  }

  /** The same for one job, with its index in place of "each". */
  public List<SourceRuns> sources(int index) {
    return sources == null ? List.of() : sources.of(index);
  }

  public void addAwaited(int partition, RoaringBitmap events) {
    awaited = awaited.isEmpty() ? new TreeMap<>() : awaited;
    awaited.computeIfAbsent(partition, _ -> new RoaringBitmap()).or(events);
  }

  public void addCancelled(String reason, RoaringBitmap jobs) {
    cancelledByReason = cancelledByReason.isEmpty() ? new TreeMap<>() : cancelledByReason;
    cancelledByReason.computeIfAbsent(reason, _ -> new RoaringBitmap()).or(jobs);
  }

  /** Null unless that job has been granted and has not ended. */
  public @Nullable Started started(int index) {
    return hasStarted() ? home.started.find(id, index) : null;
  }

  /** All such jobs. Never rely on their order. */
  public List<Started> started() {
    return home.started.of(this);
  }

  public boolean hasStarted() {
    return startedCount > 0;
  }

  /** About the heap that it takes, without its settings and its started jobs. */
  int footprint() {
    long sets = footprint(succeeded) + footprint(failed) + footprint(flaky) + footprint(skipped);
    sets += footprint(finallyFailed) + footprint(cancelledAfterFailure) + footprint(deleted);
    sets += footprint(skippedDeletedFailure) + footprint(inDoubt);
    sets += waivers == null ? 0 : waivers.footprint();
    sets += updates == null ? 0 : updates.footprint();
    sets += sources == null ? 0 : sources.footprint();
    for (Bucket bucket : buckets) {
      sets += footprint(bucket.jobs());
    }
    for (RoaringBitmap jobs : cancelledByReason.values()) {
      sets += footprint(jobs);
    }
    // The set of all its jobs may be as large as the rest together.
    long more = total == 1 ? 0 : sets + 2 * Footprints.INDEX_SET;
    more += headerBytes == null ? 0 : headerBytes.length;
    return Ints.saturatedCast(
        Footprints.BARE_BATCH + sets + more + (usage == null ? 0 : Footprints.USAGE));
  }

  /** Null unless that job was cancelled. */
  public @Nullable String cancelReason(int index) {
    for (var group : cancelledByReason.entrySet()) {
      if (group.getValue().contains(index)) {
        return group.getKey();
      }
    }
    return null;
  }

  /** A new set. One union of them all is far quicker than adding thousands in turn. */
  RoaringBitmap queuedInBuckets() {
    return RoaringBitmap.or(Lists.transform(buckets, Bucket::jobs).iterator());
  }

  RoaringBitmap cancelled() {
    return RoaringBitmap.or(cancelledByReason.values().iterator());
  }

  public RoaringBitmap cancelledFor(String reason) {
    return cancelledByReason.getOrDefault(reason, NO_JOBS);
  }

  public RoaringBitmap cancelledAmong(RoaringBitmap indexes) {
    RoaringBitmap found = new RoaringBitmap();
    cancelledByReason.values().forEach(jobs -> found.or(RoaringBitmap.and(indexes, jobs)));
    return found;
  }

  /** The indexes of all its jobs. Callers must not change it. */
  public RoaringBitmap all() {
    if (all == null && holdsSingles()) {
      all = RoaringBitmap.bitmapOfRange(0, nextIndex());
      all.andNot(deleted);
    } else if (all == null) {
      Iterable<RoaringBitmap> sets =
          Iterables.concat(
              Lists.transform(buckets, Bucket::jobs),
              cancelledByReason.values(),
              List.of(succeeded, failed));
      RoaringBitmap union = RoaringBitmap.or(sets.iterator());
      started().forEach(job -> union.add(job.index));
      union.runOptimize();
      all = union;
    }
    return all;
  }

  /** The indexes of its started jobs. It takes time by the smaller of their number and its sets. */
  public RoaringBitmap startedIndexes() {
    if (startedCount <= MANY_STARTED) {
      return RoaringBitmap.bitmapOf(started().stream().mapToInt(job -> job.index).toArray());
    }
    RoaringBitmap rest = RoaringBitmap.andNot(all(), succeeded);
    rest.andNot(failed);
    rest.andNot(queuedInBuckets());
    cancelledByReason.values().forEach(rest::andNot);
    return rest;
  }

  /** The started jobs among these, by index. It takes time by the smaller of the two sets. */
  public List<Started> startedAmong(RoaringBitmap indexes) {
    List<Started> found = new ArrayList<>();
    if (indexes.cardinalityExceeds(startedCount)) {
      started().stream().filter(job -> indexes.contains(job.index)).forEach(found::add);
      found.sort(Started.BY_ID);
    } else {
      indexes.stream().mapToObj(this::started).filter(job -> job != null).forEach(found::add);
    }
    return found;
  }

  public Counts counts(boolean queueHeld) {
    int queued = total - ended - running;
    return Counts.newBuilder()
        .setTotal(total)
        .setQueued(queued)
        .setRunning(running)
        .setSucceeded(succeeded.getCardinality())
        .setFailed(failed.getCardinality())
        .setCancelled(cancelledCount())
        .setHeld(queueHeld ? queued : heldCount(queued))
        .setFlaky(flaky.getCardinality())
        .setSkipped(skipped.getCardinality())
        .setWaived(waived().getCardinality())
        .setProvisional(reviews == null ? 0 : reviews.size())
        .build();
  }

  /** Its counts as its progress alone shows them, in which a started job is simply queued. */
  Counts storedCounts() {
    if (total == 1 && ended == 0 && heldCount(0) == 0) {
      return ONE_QUEUED;
    }
    Counts counts = counts(false);
    return !hasStarted()
        ? counts
        : counts.toBuilder()
            .setQueued(total - ended)
            .setRunning(0)
            .clearProvisional()
            .setHeld(heldCount(0))
            .build();
  }

  private int heldCount(int queued) {
    int inBuckets = 0;
    int held = 0;
    for (Bucket bucket : buckets) {
      int jobs = bucket.jobs().getCardinality();
      inBuckets += jobs;
      held += bucket.kind().held() ? jobs : 0;
    }
    if (inBuckets < queued) {
      held +=
          (int)
              started().stream()
                  .filter(j -> j.held() && j.phase() == Phase.PHASE_BACKING_OFF)
                  .count();
    }
    return held;
  }

  private static Bucket decode(StoredPool stored) {
    return new Bucket(Bucket.Kind.decode(stored), Codecs.bitmap(stored.getJobs()));
  }

  private static RoaringBitmap indexes(ByteString stored) {
    return stored.isEmpty() ? NO_JOBS : Codecs.bitmap(stored);
  }

  private static RoaringBitmap with(RoaringBitmap jobs, int index) {
    RoaringBitmap own = jobs.isEmpty() ? new RoaringBitmap() : jobs;
    own.add(index);
    return own;
  }

  private static long footprint(RoaringBitmap jobs) {
    return jobs.isEmpty() ? 0 : Footprints.of(jobs);
  }

  private int cancelledCount() {
    return cancelledByReason.values().stream().mapToInt(RoaringBitmap::getCardinality).sum();
  }

  /** A copy, which stays as it is while jobs move. */
  public List<Bucket> buckets() {
    return List.copyOf(buckets);
  }

  public boolean hasUnstarted() {
    return ended + startedCount < total;
  }

  /** Without skips. */
  public int passes() {
    return succeeded.getCardinality() - skipped.getCardinality();
  }

  /** How many jobs have passed a second run, and are yet to be judged. */
  public int provisionalPasses() {
    return reviews == null ? 0 : reviews.size() - reviews.unrefuted();
  }

  public RoaringBitmap succeeded() {
    return succeeded;
  }

  public RoaringBitmap failed() {
    return failed;
  }

  public boolean mayHaveLateFailure(int index) {
    return inDoubt.contains(index) || flaky.contains(index);
  }

  /** Those that have succeeded, but may have missed a failure that was heard of afterwards. */
  public RoaringBitmap inDoubt() {
    return inDoubt;
  }

  /** Without the {@link OldCancels}, which {@link Families} adds. */
  public RoaringBitmap cancelledAfterFailure() {
    return cancelledAfterFailure;
  }

  /** Skips of tests that stood as failed when another run of them was last deleted. */
  public RoaringBitmap skippedDeletedFailure() {
    return skippedDeletedFailure;
  }

  /** Part of those that succeeded. */
  public RoaringBitmap skipped() {
    return skipped;
  }

  /** The jobs whose result has that mark, unless it came in a format up to 7. */
  public RoaringBitmap finallyFailed() {
    return finallyFailed;
  }

  /** Whether there may be such older results, which only their records show. */
  public boolean mayHaveOlderFinallyFailed() {
    return usage == null
        ? !spec().getFinallyScript().isEmpty()
        : usage.finallyFailed() > finallyFailed.getCardinality();
  }

  /** Unix time, or 0 outside a sweep. */
  public long lastResultMs() {
    return usage == null ? 0 : usage.lastResultMs();
  }

  /** The reason for which most of its cancelled jobs were, if any. */
  public String mainCancelReason() {
    return cancelledByReason.entrySet().stream()
        .max(Comparator.comparingInt(group -> group.getValue().getCardinality()))
        .map(Map.Entry::getKey)
        .orElse("");
  }

  /** Part of those that failed. */
  public RoaringBitmap waived() {
    return waivers == null ? NO_JOBS : waivers.jobs;
  }

  public boolean isRerun() {
    return traits.rerun;
  }

  public RoaringBitmap flaky() {
    return flaky;
  }

  public boolean blocked() {
    return blocked;
  }

  public int running() {
    return running;
  }

  public @Nullable RoaringBitmap unlisted() {
    return unlisted;
  }

  public long unlistedSince() {
    return unlistedSince;
  }

  public List<Long> reruns() {
    return List.copyOf(reruns);
  }

  /** Null unless it is a sweep's. */
  public @Nullable UsageHistograms usage() {
    return usage == null ? null : usage.encode();
  }

  /** Only a sweep has one. */
  public RecentUse recentUse() {
    return Objects.requireNonNull(usage).recent;
  }

  public CaseCounts cases() {
    return usage == null ? CaseCounts.getDefaultInstance() : usage.cases();
  }
}
