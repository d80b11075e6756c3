package squall.core.state.batch;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
  private byte[] lastAsked = {};

  PageCache(Store store) {
    this.store = store;
  }

  /** Empty if the store has no such row. */
  ByteString row(byte[] key, int place) {
    Page cached = pages.get(ByteBuffer.wrap(key));
    Page page = cached != null ? cached : load(key);
    return place < page.getRowsCount() ? page.getRows(place) : ByteString.EMPTY;
  }

  /**
   * Whether a reader who may want just one row should use {@link #row}. A page is parsed and kept
   * only if it is asked for twice running, so that status reads do not push out those of grants.
   */
  boolean isWorthKeeping(byte[] key) {
    boolean again = Arrays.equals(key, lastAsked);
    lastAsked = key;
    return again || pages.containsKey(ByteBuffer.wrap(key));
  }

  /** The same as {@link #row}, but from the store, and nothing is kept. */
  byte[] peek(byte[] key, int place) {
    byte[] stored = store.get(key);
    return stored == null ? new byte[0] : cutRow(stored, place);
  }

  /** A page has no field but its rows. */
  private static byte[] cutRow(byte[] page, int place) {
    try {
      CodedInputStream in = CodedInputStream.newInstance(page);
      for (int row = 0, tag; (tag = in.readTag()) != 0; row++) {
        if (row == place) {
          return in.readByteArray();
        }
        in.skipField(tag);
      }
      return new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
