package squall.core.query;

import com.google.common.collect.Lists;
import java.util.List;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.JobId;
import squall.core.proto.ScanQuery;
import squall.core.state.PartitionView;

/** Lists the selected jobs. One step picks from a window, and each later one describes a job. */
final class ListScan extends Scan {
  private static final RoaringBitmap NONE = new RoaringBitmap();

  private final JobPage page;
  private final boolean encoded;
  private List<Family.Tests> picked = List.of();
  private PeekableIntIterator unlisted = NONE.getIntIterator();

  // The batch of the window, and the entry of the log at which its jobs were picked.
  private long pickedBatch;
  private long pickedAt;

  ListScan(PartitionView state, RowFilters rowFilters, ScanQuery query) {
    super(state, rowFilters, query);
    page = new JobPage(reply, new JobViews(state), query);
    encoded = query.getEncoded();
  }

  @Override
  void visit(Family family, RoaringBitmap window) {
    picked = family.pickInOrder(window, selection);
    unlisted = Family.indexes(Lists.transform(picked, Family.Tests::share)).getIntIterator();
    pickedBatch = family.original().id;
    pickedAt = state.now().index();
  }

  @Override
  boolean advance() {
    if (pickedAt != state.now().index()) {
      unpick();
    }
    if (!unlisted.hasNext() && !super.advance()) {
      return false;
    }
    return !unlisted.hasNext() || list(unlisted.next());
  }

  @Override
  boolean stop() {
    unpick();
    return super.stop();
  }

  /** Goes back to the first job that was picked and not listed, as it may no longer pass. */
  private void unpick() {
    if (unlisted.hasNext()) {
      batch = pickedBatch;
      index = unlisted.next();
      unlisted = NONE.getIntIterator();
    }
  }

  /**
   * Returns whether the page had room for all the jobs at an index. A place among them is named by
   * a test's first run, since another of its runs may stand when the next page is read.
   */
  private boolean list(int at) {
    for (Family.Tests tests : picked) {
      Family.Share share = tests.share();
      boolean listed = at == from.getIndex() && tests.firstRun() < from.getBatch();
      if (listed || !share.jobs().contains(at)) {
        continue;
      }
      if (page.isFull()) {
        reply.setNext(new JobId(tests.firstRun(), at).toRef());
        return false;
      }
      if (encoded) {
        page.addEncoded(tests, at);
      } else {
        page.add(share, at);
      }
    }
    return true;
  }
}
