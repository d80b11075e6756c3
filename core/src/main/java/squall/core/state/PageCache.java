package squall.core.state;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import squall.core.model.Codecs;
import squall.core.model.Store;
import squall.core.proto.Page;

/**
 * The pages of commands and rows that were read last. Fair sharing takes a job or two from each of
 * many queues in turn, so each queue's page must outlast the others' turns.
 */
final class PageCache {
  private static final int MAX_BYTES = 2 << 20;

  /** Roughly what the heap needs for a row, beyond its bytes. */
  private static final int ROW_BYTES = 48;

  private final Store store;
  private final LinkedHashMap<ByteBuffer, Page> pages = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  PageCache(Store store) {
    this.store = store;
  }

  /** Empty if the store has none. */
  Page get(byte[] key) {
    Page page = pages.get(ByteBuffer.wrap(key));
    return page != null ? page : load(key);
  }

  private Page load(byte[] key) {
    byte[] stored = store.get(key);
    if (stored == null) {
      return Page.getDefaultInstance();
    }
    Page page = Codecs.parse(Page.parser(), stored);
    bytes += weigh(page);
    while (bytes > MAX_BYTES && !pages.isEmpty()) {
      bytes -= weigh(pages.pollFirstEntry().getValue());
    }
    pages.put(ByteBuffer.wrap(key), page);
    return page;
  }

  void clear() {
    pages.clear();
    bytes = 0;
  }

  private static long weigh(Page page) {
    return page.getSerializedSize() + (long) ROW_BYTES * (page.getRowsCount() + 4);
  }
}
