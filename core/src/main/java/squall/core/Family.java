package squall.core;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A batch and its reruns, if any, folded into one: at each index the newest job stands for all
 * before it. Reruns are laid out like their original, so each partition can fold its own part.
 *
 * @param members newest first, so the original is last
 */
record Family(List<Batch> members) {
  /** Some of one member's jobs. Callers must not change them. */
  record Share(Batch batch, RoaringBitmap jobs) {}

  /** Null if any member is not here. */
  static @Nullable Family find(Batches batches, long original, List<Long> reruns) {
    List<Batch> members = new ArrayList<>();
    for (long id : Iterables.concat(reruns, List.of(original))) {
      Batch member = batches.find(id);
      if (member == null) {
        return null;
      }
      members.add(member);
    }
    return new Family(members);
  }

  Batch original() {
    return members.getLast();
  }

  /** Who stands at each of some of the original's indexes. */
  List<Share> standing(RoaringBitmap indexes) {
    List<Share> shares = new ArrayList<>();
    RoaringBitmap open = indexes;
    for (Batch rerun : members.subList(0, members.size() - 1)) {
      shares.add(new Share(rerun, RoaringBitmap.and(open, rerun.all())));
      open = RoaringBitmap.andNot(open, rerun.all());
    }
    shares.add(new Share(original(), open));
    return shares;
  }

  /** Those of them that pass a filter. */
  List<Share> pick(RoaringBitmap indexes, Selection selection) {
    return standing(indexes).stream()
        .map(share -> new Share(share.batch, selection.pick(share.batch, share.jobs)))
        .toList();
  }

  static RoaringBitmap indexes(List<Share> shares) {
    return RoaringBitmap.or(shares.stream().map(Share::jobs).iterator());
  }

  /** One of the shares must have that index. */
  static Batch holder(List<Share> shares, int index) {
    int place = 0;
    while (place < shares.size() - 1 && !shares.get(place).jobs.contains(index)) {
      place++;
    }
    return shares.get(place).batch;
  }
}
