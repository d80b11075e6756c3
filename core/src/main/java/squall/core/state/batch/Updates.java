package squall.core.state.batch;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.JobChanges;
import squall.api.JobSpec;
import squall.core.model.Changes;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.model.ScarceThings;
import squall.core.proto.StoredUpdate;

/**
 * The settings that users have changed in a batch, each with the set of jobs that it was for. So an
 * update of millions costs a few bytes, and a batch's header never changes. See journal/updates.md.
 */
public final class Updates {
  /** All of them are read for each grant, and written with the batch's progress. */
  private static final int MOST_BYTES = 16 << 10;

  private static final int BYTES_BESIDE_CHANGES = 12;

  /** {@code ended} were chosen too late, so only their reruns get the changes. */
  private record Update(
      JobChanges changes, RoaringBitmap jobs, RoaringBitmap ended, boolean whole, long atMs) {}

  /** An update of a sweep, with the jobs of its rerun that it is for. */
  public record Inherited(JobChanges changes, RoaringBitmap jobs) {}

  /** Oldest first. None is dropped, so a spread sweep's home has as many as it has announced. */
  private final List<Update> updates = new ArrayList<>(1);

  // The last job asked about, which most others are like: its updates, and what follows from them.
  private final BitSet lastApplied = new BitSet();
  private JobChanges last = Changes.NONE;
  private @Nullable List<ScarceThings.Need> lastThings;

  Updates(List<StoredUpdate> stored) {
    for (StoredUpdate one : stored) {
      updates.add(
          new Update(
              one.getChanges(),
              bitmap(one.getJobs()),
              bitmap(one.getEnded()),
              one.getWhole(),
              one.getAtMs()));
    }
  }

  private static RoaringBitmap bitmap(ByteString bytes) {
    return bytes.isEmpty() ? new RoaringBitmap() : Codecs.bitmap(bytes);
  }

  List<StoredUpdate> encode() {
    return updates.stream()
        .map(
            one ->
                StoredUpdate.newBuilder()
                    .setChanges(one.changes)
                    .setJobs(Codecs.encode(one.jobs))
                    .setEnded(Codecs.encode(one.ended))
                    .setWhole(one.whole)
                    .setAtMs(one.atMs)
                    .build())
        .toList();
  }

  /** The same change for one job after another makes one update. */
  void add(
      JobChanges changes, RoaringBitmap jobs, RoaringBitmap ended, boolean whole, long clockMs) {
    Update last = continuesLast(changes) ? updates.removeLast() : null;
    Update added =
        new Update(
            changes,
            last == null ? jobs.clone() : RoaringBitmap.or(last.jobs, jobs),
            last == null ? ended.clone() : RoaringBitmap.or(last.ended, ended),
            whole || (last != null && last.whole),
            clockMs);
    updates.stream()
        .filter(earlier -> Changes.replaces(changes, earlier.changes))
        .forEach(earlier -> earlier.jobs.andNot(jobs));
    updates.add(added);
  }

  private boolean continuesLast(JobChanges changes) {
    return !updates.isEmpty() && updates.getLast().changes.equals(changes);
  }

  boolean hasRoomFor(JobChanges changes) {
    return continuesLast(changes) || bytes() + changes.getSerializedSize() <= MOST_BYTES;
  }

  /** At least what they add to a job's spec. */
  long bytes() {
    return updates.stream()
        .mapToLong(one -> BYTES_BESIDE_CHANGES + one.changes.getSerializedSize())
        .sum();
  }

  long footprint() {
    return bytes()
        + updates.stream()
            .mapToLong(one -> Footprints.of(one.jobs) + Footprints.of(one.ended))
            .sum();
  }

  JobChanges of(int index) {
    boolean same = true;
    for (int i = 0; i < updates.size(); i++) {
      boolean applies = updates.get(i).jobs.contains(index);
      same &= applies == lastApplied.get(i);
      lastApplied.set(i, applies);
    }
    if (!same) {
      last =
          lastApplied.stream()
              .mapToObj(i -> updates.get(i).changes)
              .reduce(Changes.NONE, Changes::merge);
      lastThings = null;
    }
    return last;
  }

  /** What a job that has these settings but for its updates needs, besides slots and memory. */
  List<ScarceThings.Need> things(int index, JobSpec spec) {
    JobChanges changes = of(index);
    if (lastThings == null) {
      lastThings =
          ScarceThings.of(
              Changes.labels(changes, spec.getRequireMap()), spec.getUseMap(), spec.getPool());
    }
    return lastThings;
  }

  /** Those that were for the whole batch, and so stand for its settings. */
  JobChanges ofAll() {
    JobChanges all = Changes.NONE;
    for (Update one : updates) {
      all = one.whole ? Changes.merge(all, one.changes) : all;
    }
    return all;
  }

  /** Of those that were for only some jobs, and still hold for any. */
  JobChanges loosestLimits() {
    return updates.stream()
        .filter(one -> !one.whole && !one.jobs.isEmpty())
        .map(Update::changes)
        .reduce(Changes.NONE, Changes::looserLimits);
  }

  /** Oldest first. It leaves out the whole ones at the start, which the rerun's header has. */
  List<Inherited> forRerunOf(RoaringBitmap jobs) {
    return updates.stream()
        .dropWhile(Update::whole)
        .map(
            one ->
                new Inherited(
                    one.changes.toBuilder().clearDeadlineMs().build(),
                    one.whole
                        ? jobs
                        : RoaringBitmap.and(jobs, RoaringBitmap.or(one.jobs, one.ended))))
        .filter(it -> !it.jobs.isEmpty())
        .toList();
  }

  boolean changedSince(int index, long clockMs, Predicate<JobChanges> what) {
    return updates.stream()
        .anyMatch(one -> one.atMs >= clockMs && what.test(one.changes) && one.jobs.contains(index));
  }
}
