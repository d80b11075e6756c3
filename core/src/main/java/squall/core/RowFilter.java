package squall.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import squall.api.Limits;
import squall.api.Row;

/**
 * Tells by its index whether a sweep's row has a value in a column. An action asks this of millions
 * of rows while its replica does nothing else, so it compares the stored bytes and decodes nothing.
 */
final class RowFilter implements IntPredicate {
  private static final int VALUE_TAG =
      Row.VALUES_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  private final IntFunction<byte[]> pages;
  private final int column;
  private final byte[] value;
  private final BitSet matches = new BitSet(Limits.ROWS_IN_PAGE);
  private int pageRead = Integer.MIN_VALUE;

  RowFilter(IntFunction<byte[]> pages, int column, String value) {
    this.pages = pages;
    this.column = column;
    this.value = value.getBytes(UTF_8);
  }

  @Override
  public boolean test(int index) {
    if (pageRead != JobId.sweepPage(index)) {
      pageRead = JobId.sweepPage(index);
      read(pages.apply(pageRead));
    }
    return matches.get(Math.floorMod(index - 1, Limits.ROWS_IN_PAGE));
  }

  private void read(byte[] page) {
    matches.clear();
    CodedInputStream in = CodedInputStream.newInstance(page);
    try {
      for (int row = 0; in.readTag() != 0; row++) {
        int outer = in.pushLimit(in.readRawVarint32());
        matches.set(row, rowMatches(in, page));
        in.skipRawBytes(in.getBytesUntilLimit());
        in.popLimit(outer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A row's values come first in it, before any field that a later client may have added. */
  private boolean rowMatches(CodedInputStream in, byte[] page) throws IOException {
    for (int place = 0; in.readTag() == VALUE_TAG; place++) {
      int length = in.readRawVarint32();
      if (place == column) {
        int start = in.getTotalBytesRead();
        return Arrays.equals(page, start, start + length, value, 0, value.length);
      }
      in.skipRawBytes(length);
    }
    return false;
  }
}
