package squall.server.jobs.submit;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import squall.api.Limits;
import squall.core.proto.Page;

/** Packs serialized rows into pages. */
final class RowPages {
  private final List<byte[]> full = new ArrayList<>();
  private final Page.Builder open = Page.newBuilder();
  private int rows;
  private int largestRowBytes;

  void add(ByteString row) {
    open.addRows(row);
    rows++;
    largestRowBytes = Math.max(largestRowBytes, row.size());
    if (open.getRowsCount() == Limits.ROWS_IN_PAGE) {
      turn();
    }
  }

  int rows() {
    return rows;
  }

  int largestRowBytes() {
    return largestRowBytes;
  }

  /** The serialized pages. No row may be added afterwards. */
  List<byte[]> finish() {
    if (open.getRowsCount() > 0) {
      turn();
    }
    return full;
  }

  static ByteString wrap(byte[] page) {
    return UnsafeByteOperations.unsafeWrap(page);
  }

  private void turn() {
    full.add(open.build().toByteArray());
    open.clear();
  }
}
