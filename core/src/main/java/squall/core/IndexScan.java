package squall.core;

import org.roaringbitmap.RoaringBitmap;
import squall.core.proto.ScanQuery;

/** Gathers the indexes of a sweep's selected jobs. */
final class IndexScan extends Scan {
  private final RoaringBitmap indexes = new RoaringBitmap();

  IndexScan(State state, ScanQuery query) {
    super(state, query);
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
