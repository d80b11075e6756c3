package squall.core.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Limits;
import squall.api.Row;
import squall.core.model.Footprints;
import squall.core.model.JobId;

/**
 * Finds the rows of a sweep that have one of some values in a column. It reads each page once, and
 * compares the stored bytes without decoding them.
 */
final class RowFilter {
  private static final int VALUE_TAG =
      Row.VALUES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
  private static final int VALUE_OVERHEAD = 80;

  private final int column;
  private final Set<ByteBuffer> values = new TreeSet<>();
  private final RoaringBitmap pagesRead = new RoaringBitmap();
  private final RoaringBitmap matches = new RoaringBitmap();

  RowFilter(int column, Set<String> values) {
    this.column = column;
    values.forEach(value -> this.values.add(ByteBuffer.wrap(value.getBytes(UTF_8))));
  }

  /** Those of some indexes whose rows match. A page that is not stored has no bytes. */
  RoaringBitmap pick(RoaringBitmap among, IntFunction<byte[]> pages) {
    forEachUnreadPage(among, number -> read(number, pages.apply(number)));
    return RoaringBitmap.and(among, matches);
  }

  /** Those of some indexes that {@link #pick} has found no page for. */
  RoaringBitmap withoutRows(RoaringBitmap among) {
    RoaringBitmap lost = new RoaringBitmap();
    forEachUnreadPage(among, number -> lost.add(firstIndex(number), firstIndex(number + 1)));
    lost.and(among);
    return lost;
  }

  private void forEachUnreadPage(RoaringBitmap among, IntConsumer visitor) {
    for (long index = among.nextValue(1); index >= 0; ) {
      int number = JobId.sweepPage((int) index);
      if (!pagesRead.contains(number)) {
        visitor.accept(number);
      }
      long next = firstIndex(number + 1);
      index = next > Integer.MAX_VALUE ? -1 : among.nextValue((int) next);
    }
  }

  private static long firstIndex(int page) {
    return (long) page * Limits.ROWS_IN_PAGE + 1;
  }

  /** About the heap that it takes. */
  long bytes() {
    long sets = pagesRead.getLongSizeInBytes() + matches.getLongSizeInBytes();
    long texts = values.stream().mapToLong(value -> VALUE_OVERHEAD + value.capacity()).sum();
    return 2L * (Footprints.INDEX_SET + sets + texts);
  }

  private void read(int number, byte[] page) {
    CodedInputStream in = CodedInputStream.newInstance(page);
    try {
      for (int index = number * Limits.ROWS_IN_PAGE + 1; in.readTag() != 0; index++) {
        int outer = in.pushLimit(in.readRawVarint32());
        if (rowMatches(in, page)) {
          matches.add(index);
        }
        in.skipRawBytes(in.getBytesUntilLimit());
        in.popLimit(outer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (page.length > 0) {
      pagesRead.add(number);
    }
  }

  /** A row's values come first in it, before any field that a later client may have added. */
  private boolean rowMatches(CodedInputStream in, byte[] page) throws IOException {
    for (int place = 0; in.readTag() == VALUE_TAG; place++) {
      int length = in.readRawVarint32();
      if (place == column) {
        return values.contains(ByteBuffer.wrap(page, in.getTotalBytesRead(), length));
      }
      in.skipRawBytes(length);
    }
    return false;
  }
}
