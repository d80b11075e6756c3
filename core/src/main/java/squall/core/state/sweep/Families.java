package squall.core.state.sweep;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.BatchIds;
import squall.core.model.Materials;
import squall.core.model.Store;
import squall.core.proto.BatchHeader;
import squall.core.state.ApplyContext;
import squall.core.state.TableKeys;
import squall.core.state.batch.Batch;
import squall.core.state.batch.Batches;
import squall.core.state.failures.LastWords;
import squall.core.state.results.Records;

/** Which sweeps are reruns of which. Every partition that holds a part of them knows it. */
public final class Families {
  private final ApplyContext now;
  private final Batches batches;
  private final Records records;
  private final LastWords lastWords;

  /** By sweep: the jobs that this entry has ended on a failure, if it has reruns or is one. */
  private final Map<Long, RoaringBitmap> failed = new TreeMap<>();

  /** Likewise those that it has passed. */
  private final Map<Long, RoaringBitmap> passed = new TreeMap<>();

  /** Of the family that was last looked at, by its eldest's ID. It only saves reading. */
  private Map<Long, List<Span>> spans = Map.of();

  /** A member has no job here outside these indexes. */
  private record Span(long id, long first, long last) {
    static Span of(Batch member) {
      RoaringBitmap all = member.all();
      return new Span(
          member.id, Integer.toUnsignedLong(all.first()), Integer.toUnsignedLong(all.last()));
    }
  }

  public Families(ApplyContext now, Batches batches, Records records, LastWords lastWords) {
    this.lastWords = lastWords;
    this.now = now;
    this.batches = batches;
    this.records = records;
  }

  /** The sweep that this one reruns, if it is a rerun and that is still kept. */
  public @Nullable Batch original(Batch batch) {
    return batch.isRerun() ? batches.find(batch.header().getSweep().getRerunOf()) : null;
  }

  /** A batch, its reruns and theirs, oldest first. They are only to be read. */
  public List<Batch> members(Batch first) {
    List<Batch> members = new ArrayList<>(List.of(first));
    for (int next = 0; next < members.size(); next++) {
      members.get(next).reruns.stream()
          .map(batches::find)
          .filter(Objects::nonNull)
          .forEach(members::add);
    }
    members.sort(Comparator.comparingLong(member -> member.id));
    return members;
  }

  /** All of a sweep's family, itself included. */
  public List<Batch> relatives(Batch sweep) {
    return members(eldest(sweep));
  }

  /** Whether two members must get the same runs of their sources. */
  public static boolean shareSources(Batch one, Batch other) {
    return runSameTests(one.header(), other.header())
        || one.header().getSweep().getSharesTestsWithList().contains(other.id)
        || other.header().getSweep().getSharesTestsWithList().contains(one.id);
  }

  /** Whether two members do so at every index that they share, whatever its row. */
  public static boolean runSameTests(BatchHeader one, BatchHeader other) {
    return Materials.of(one.getSpec()).equals(Materials.of(other.getSpec()))
        && one.getSweep().getOverridesMap().equals(other.getSweep().getOverridesMap());
  }

  public List<Batch> failedAt(Batch sweep, int index) {
    return membersAt(sweep, index)
        .filter(
            member ->
                member.failed.contains(index)
                    || !cancelledAfterFailure(member, RoaringBitmap.bitmapOf(index)).isEmpty())
        .toList();
  }

  public List<Batch> endedAt(Batch sweep, int index) {
    return membersAt(sweep, index)
        .filter(
            member ->
                member.failed.contains(index)
                    || member.succeeded.contains(index)
                    || member.cancelReason(index) != null)
        .toList();
  }

  private Stream<Batch> membersAt(Batch sweep, int index) {
    if (!hasRelatives(sweep)) {
      return Stream.of();
    }
    long at = Integer.toUnsignedLong(index);
    return spansOf(eldest(sweep)).stream()
        .filter(span -> span.first <= at && at <= span.last)
        .map(span -> batches.find(span.id))
        .filter(Objects::nonNull);
  }

  /** Those of some jobs that had failed when they were cancelled, and so stand over other runs. */
  public RoaringBitmap cancelledAfterFailure(Batch batch, RoaringBitmap among) {
    return batch.oldCancels == null || !hasRelatives(batch) || now.isApplyingFormatBelow(10)
        ? RoaringBitmap.and(among, batch.cancelledAfterFailure())
        : batch.oldCancels.afterFailure(batch, among, records);
  }

  /**
   * Its cancelled jobs that may yet turn out to have failed. Callers must not change the result.
   */
  public RoaringBitmap unsettled(Batch batch) {
    return hasRelatives(batch) ? lastWords.awaitedOf(batch.id) : new RoaringBitmap();
  }

  /** A new set of the indexes at which a pass of one member waits for another's last words. */
  public RoaringBitmap unsettled(List<Batch> members) {
    return members.size() == 1 || !lastWords.areAwaited()
        ? new RoaringBitmap()
        : RoaringBitmap.or(members.stream().map(this::unsettled).iterator());
  }

  private static boolean hasRelatives(Batch batch) {
    return batch.isRerun() || !batch.reruns.isEmpty();
  }

  public void add(Batch sweep) {
    forgetSpans(sweep);
    Batch original = original(sweep);
    if (original != null && !original.reruns.contains(sweep.id)) {
      original.reruns.add(sweep.id);
      batches.changed(original);
    }
  }

  public void remove(Batch deleted) {
    forgetSpans(deleted);
    Batch original = original(deleted);
    if (original != null && original.reruns.remove(deleted.id)) {
      batches.changed(original);
    }
  }

  public void failed(Batch batch, int index) {
    if (hasRelatives(batch)) {
      failed.computeIfAbsent(batch.id, _ -> new RoaringBitmap()).add(index);
    }
  }

  public void passed(Batch batch, int index) {
    if (hasRelatives(batch)) {
      passed.computeIfAbsent(batch.id, _ -> new RoaringBitmap()).add(index);
    }
  }

  /**
   * Notes which results of newer sweeps this entry's came after. Of a pass and a failure in one
   * entry, neither is the later, so an older pass does not stand over that failure.
   */
  public void placeResults() {
    passed.forEach((id, jobs) -> place(id, jobs, failed));
    failed.forEach((id, jobs) -> place(id, jobs, Map.of()));
    passed.clear();
    failed.clear();
  }

  private void place(long id, RoaringBitmap jobs, Map<Long, RoaringBitmap> notBefore) {
    Batch sweep = batches.find(id);
    if (sweep == null) {
      return;
    }
    batches.changed(sweep);
    spansOf(eldest(sweep)).stream()
        .filter(span -> span.id > id && jobs.intersects(span.first, span.last + 1))
        .map(span -> batches.find(span.id))
        .filter(Objects::nonNull)
        .forEach(
            newer -> {
              RoaringBitmap tied = notBefore.get(newer.id);
              placeAfter(newer, sweep, tied == null ? jobs : RoaringBitmap.andNot(jobs, tied));
            });
  }

  private List<Span> spansOf(Batch eldest) {
    List<Span> known = spans.get(eldest.id);
    if (known == null) {
      known = members(eldest).stream().filter(it -> !it.all().isEmpty()).map(Span::of).toList();
      spans = Map.of(eldest.id, known);
    }
    return known;
  }

  private void forgetSpans(Batch changed) {
    if (changed.isRerun() || spans.containsKey(changed.id)) {
      spans = Map.of();
    }
  }

  private void placeAfter(Batch newer, Batch sweep, RoaringBitmap jobs) {
    for (RoaringBitmap results :
        List.of(newer.succeeded, newer.failed, cancelledAfterFailure(newer, jobs))) {
      if (RoaringBitmap.intersects(jobs, results)) {
        sweep.addFailedAfter(BatchIds.sweepText(newer.id), RoaringBitmap.and(jobs, results));
      }
    }
  }

  private Batch eldest(Batch sweep) {
    Batch eldest = sweep;
    for (Batch older = sweep; older != null; older = original(older)) {
      eldest = older;
    }
    return eldest;
  }

  /** In formats before 4, only a spread sweep's home listed its reruns. */
  public void complete(Store store) {
    LongList spread = new LongArrayList();
    store.scan(
        TableKeys.BATCHES,
        TableKeys.after(TableKeys.BATCHES),
        (key, _) ->
            !BatchIds.isSpread(TableKeys.lastNumber(key)) || spread.add(TableKeys.lastNumber(key)));
    for (long id : spread.toLongArray()) {
      add(Objects.requireNonNull(batches.find(id)));
    }
  }
}
