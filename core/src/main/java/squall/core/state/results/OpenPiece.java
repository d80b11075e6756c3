package squall.core.state.results;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.core.proto.Ended;
import squall.core.proto.EndedPiece;

/**
 * A serialized EndedPiece that still grows. Records go straight into its bytes, so that they leave
 * the collector no objects to copy, and a save nothing to assemble.
 */
final class OpenPiece {
  // Each record's job, and where it ends in the bytes.
  private final IntList indexes = new IntArrayList(2);
  private final IntList ends = new IntArrayList(2);

  private byte[] bytes = ByteArrays.EMPTY_ARRAY;
  private int size;

  void add(Ended record) {
    int length = CodedOutputStream.computeMessageSize(EndedPiece.RECORDS_FIELD_NUMBER, record);
    bytes = ByteArrays.grow(bytes, size + length, size);
    try {
      CodedOutputStream.newInstance(bytes, size, length)
          .writeMessage(EndedPiece.RECORDS_FIELD_NUMBER, record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    size += length;
    indexes.add(record.getIndex());
    ends.add(size);
  }

  @Nullable Ended find(int index) {
    int place = indexes.indexOf(index);
    if (place < 0) {
      return null;
    }
    int from = place == 0 ? 0 : ends.getInt(place - 1);
    var one = UnsafeByteOperations.unsafeWrap(bytes, from, ends.getInt(place) - from);
    return Codecs.parse(Ended.parser(), Codecs.parse(EndedPiece.parser(), one).getRecords(0));
  }

  /** A job ends once, so no other piece of its batch has this index. */
  int firstIndex() {
    return indexes.getInt(0);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }
}
