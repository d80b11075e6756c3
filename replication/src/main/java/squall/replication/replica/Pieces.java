package squall.replication.replica;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import squall.replication.wire.Chunk;

/** Spreads a large value of a snapshot over chunks, since it may be larger than any message. */
final class Pieces {
  private static final int PIECE_BYTES = 1 << 20;

  private ByteString begun = ByteString.EMPTY;

  /** Only a chunk's last value can be large, since it is full after that. */
  static List<Chunk.Builder> split(Chunk.Builder whole) {
    List<Chunk.Builder> chunks = new ArrayList<>();
    int last = whole.getValuesCount() - 1;
    while (last >= 0 && whole.getValues(last).size() > PIECE_BYTES) {
      ByteString value = whole.getValues(last);
      chunks.add(Chunk.newBuilder().setPiece(value.substring(0, PIECE_BYTES)));
      whole.setValues(last, value.substring(PIECE_BYTES));
    }
    chunks.add(whole);
    return chunks;
  }

  /** Takes each chunk in turn, and gives it with its values whole. */
  Chunk join(Chunk chunk) {
    int last = chunk.getValuesCount() - 1;
    if (last < 0 || begun.isEmpty()) {
      begun = begun.concat(chunk.getPiece());
      return chunk;
    }
    ByteString value = begun.concat(chunk.getValues(last));
    clear();
    return chunk.toBuilder().setValues(last, value).build();
  }

  void clear() {
    begun = ByteString.EMPTY;
  }
}
