package squall.core.query;

import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.proto.ScanQuery;
import squall.core.state.PartitionView;

/** Gathers the indexes of a sweep's selected jobs. */
final class IndexScan extends Scan {
  private final RoaringBitmap indexes = new RoaringBitmap();

  IndexScan(PartitionView state, RowFilters rowFilters, ScanQuery query) {
    super(state, rowFilters, query);
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    family.pick(window, selection).forEach(share -> indexes.or(share.jobs()));
  }

  @Override
  boolean advance() {
    return super.advance() || !stop();
  }

  @Override
  boolean stop() {
    reply.setBitmap(Codecs.encode(indexes));
    return super.stop();
  }
}
