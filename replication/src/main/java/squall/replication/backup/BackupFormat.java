package squall.replication.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import squall.replication.wire.BackupKeys;
import squall.replication.wire.BackupPart;

/**
 * The layout of a backup: a fixed line, the format's number, and then frames. A frame is a length,
 * a CRC-32C and a body. The first body is the header, an empty one is the end, and those between
 * are parts. Each checksum also covers the one before, so no frame can be left out or moved.
 */
final class BackupFormat {
  static final int FORMAT = 1;
  static final ByteString MAGIC = ByteString.copyFrom("Squall backup\n", US_ASCII);
  static final int FRAME_HEAD_BYTES = 2 * Integer.BYTES;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Only a part with one very large value is longer. */
  private static final int PIECE_BYTES = 16 << 20;

  private BackupFormat() {}

  /** A part, as pieces that each fit in a message and a frame. */
  static List<BackupPart> pieces(BackupPart whole) {
    List<BackupPart> pieces = new ArrayList<>();
    ByteString rest = whole.getKeys();
    for (; rest.size() > PIECE_BYTES; rest = rest.substring(PIECE_BYTES)) {
      ByteString piece = rest.substring(0, PIECE_BYTES);
      pieces.add(whole.toBuilder().clearIndex().setKeys(piece).setContinued(true).build());
    }
    pieces.add(whole.toBuilder().setKeys(rest).build());
    return pieces;
  }

  static ByteString beginning() {
    return MAGIC.concat(ByteString.copyFrom(ByteBuffer.allocate(4).putInt(FORMAT).flip()));
  }

  static ByteString frame(int checksum, ByteString body) {
    ByteBuffer head = ByteBuffer.allocate(FRAME_HEAD_BYTES).putInt(body.size()).putInt(checksum);
    return ByteString.copyFrom(head.flip()).concat(body);
  }

  /** For the first frame, {@code previous} is 0. */
  static int checksum(int previous, ByteString body) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(FRAME_HEAD_BYTES).putInt(previous).putInt(body.size()).flip());
    body.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }

  static ByteString pack(BackupKeys keys) {
    ByteString.Output packed = ByteString.newOutput(BUFFER_BYTES);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream out = new DeflaterOutputStream(packed, deflater, BUFFER_BYTES)) {
      CodedOutputStream coded = CodedOutputStream.newInstance(out, BUFFER_BYTES);
      keys.writeTo(coded);
      coded.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteString();
  }

  static BackupKeys unpack(ByteString packed) throws IOException {
    try (InputStream in = new InflaterInputStream(packed.newInput())) {
      return BackupKeys.parseFrom(UnsafeByteOperations.unsafeWrap(in.readAllBytes()));
    }
  }
}
