package squall.core.state.sweep;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Waiver;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.model.Store;
import squall.core.state.TableKeys;

/**
 * The waivers of one batch's failures. A job keeps its first. Who gave each and why is in the
 * store, so that a batch's progress stays small.
 */
public final class Waivers {
  public final RoaringBitmap jobs = new RoaringBitmap();
  private final List<RoaringBitmap> byNumber = new ArrayList<>();

  public Waivers(List<ByteString> stored) {
    stored.stream().map(Codecs::bitmap).forEach(this::list);
  }

  public List<ByteString> encode() {
    return byNumber.stream().map(Codecs::encode).toList();
  }

  /** None of these jobs may have one yet. */
  public void add(Store store, long batch, RoaringBitmap waived, Waiver waiver) {
    store.put(TableKeys.waiver(batch, byNumber.size()), waiver.toByteArray());
    list(waived);
  }

  /** The job must have one. */
  public Waiver of(Store store, long batch, int index) {
    int number = 0;
    while (!byNumber.get(number).contains(index)) {
      number++;
    }
    byte[] stored = store.get(TableKeys.waiver(batch, number));
    return Codecs.parse(Waiver.parser(), Objects.requireNonNull(stored, "A waiver is missing"));
  }

  /** For jobs that are deleted. A text goes with the last of its jobs. */
  public void forget(Store store, long batch, RoaringBitmap deleted) {
    jobs.andNot(deleted);
    for (int number = 0; number < byNumber.size(); number++) {
      RoaringBitmap waived = byNumber.get(number);
      if (!waived.isEmpty() && deleted.contains(waived)) {
        store.delete(TableKeys.waiver(batch, number));
      }
      waived.andNot(deleted);
    }
  }

  public void delete(Store store, long batch) {
    for (int number = 0; number < byNumber.size(); number++) {
      store.delete(TableKeys.waiver(batch, number));
    }
  }

  public long footprint() {
    return (byNumber.size() - 1L) * Footprints.INDEX_SET + 2 * Footprints.of(jobs);
  }

  private void list(RoaringBitmap waived) {
    byNumber.add(waived);
    jobs.or(waived);
  }
}
