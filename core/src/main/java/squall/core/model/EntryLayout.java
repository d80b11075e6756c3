package squall.core.model;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import squall.core.proto.Commands;

/**
 * The layout of a log entry: one or more shipments, end to end. Each is the format in 4 bytes, the
 * length of each {@link Section} in 4, all little-endian, and then those sections.
 */
public record EntryLayout(int format, List<Shipment> shipments) {
  /**
   * Every new entry has this format. Earlier ones are still replayed, by the rules of their time.
   */
  public static final byte FORMAT = 12;

  /** The parts of a shipment, in their order. */
  public enum Section {
    /** {@link FlatLeases}. */
    RENEWALS,
    /** {@link FlatCheckpoints}. */
    CHECKPOINTS,
    /** A serialized Commands. */
    COMMANDS,
    /** The checkpoints' bytes. They are never parsed or copied; a job remembers where they are. */
    DATA
  }

  private static final int SECTIONS = Section.values().length;
  private static final int HEAD_BYTES = (1 + SECTIONS) * Integer.BYTES;

  /** Lays out one shipment from pieces, which it copies only at the end. */
  @SuppressWarnings("EnumOrdinal") // That is a section's place.
  public static final class Writer {
    private record Piece(Section section, ByteBuffer bytes) {}

    private final List<Piece> pieces = new ArrayList<>();
    private final int[] lengths = new int[SECTIONS];

    /** Adds what a buffer holds before its position. */
    public Writer add(Section section, ByteBuffer filled) {
      pieces.add(new Piece(section, filled));
      lengths[section.ordinal()] += filled.position();
      return this;
    }

    @SuppressWarnings("ByteBufferBackingArray")
    public ByteString finish(Commands commands) {
      lengths[Section.COMMANDS.ordinal()] += commands.getSerializedSize();
      int[] next = new int[SECTIONS];
      int size = HEAD_BYTES;
      for (int section = 0; section < SECTIONS; section++) {
        next[section] = size;
        size += lengths[section];
      }
      ByteBuffer shipment = ByteBuffer.allocate(size).order(LITTLE_ENDIAN).putInt(FORMAT);
      for (int length : lengths) {
        shipment.putInt(length);
      }
      for (Piece piece : pieces) {
        shipment.put(next[piece.section.ordinal()], piece.bytes, 0, piece.bytes.position());
        next[piece.section.ordinal()] += piece.bytes.position();
      }
      Codecs.write(commands, shipment.position(next[Section.COMMANDS.ordinal()]));
      return UnsafeByteOperations.unsafeWrap(shipment.array());
    }
  }

  /**
   * A shipment from one message, which may hold renewals and checkpoints as earlier formats did.
   */
  public static ByteString encode(Commands commands, List<ByteString> checkpoints) {
    ByteString data = ByteString.copyFrom(checkpoints);
    return new Writer()
        .add(Section.RENEWALS, EarlierEntries.renewals(commands))
        .add(Section.CHECKPOINTS, EarlierEntries.checkpoints(commands))
        .add(Section.DATA, data.asReadOnlyByteBuffer().slice().position(data.size()))
        .finish(commands.toBuilder().clearRenewals().clearSaves().build());
  }

  public static EntryLayout decode(ByteString entry) {
    byte format = entry.byteAt(0);
    if (format < 1 || format > FORMAT) {
      throw new IllegalStateException(
          "A log entry has format %d, but this version reads %d. Upgrade this server."
              .formatted(format, FORMAT));
    }
    if (format <= EarlierEntries.LAST_FORMAT) {
      return new EntryLayout(format, List.of(EarlierEntries.decode(entry)));
    }
    List<Shipment> shipments = new ArrayList<>(3);
    for (int at = 0; at < entry.size(); ) {
      ByteBuffer lengths = view(entry, at + Integer.BYTES, at + HEAD_BYTES).order(LITTLE_ENDIAN);
      int renewals = at + HEAD_BYTES;
      int checkpoints = renewals + lengths.getInt();
      int commands = checkpoints + lengths.getInt();
      int data = commands + lengths.getInt();
      at = data + lengths.getInt();
      shipments.add(
          new Shipment(
              new FlatLeases(view(entry, renewals, checkpoints)),
              new FlatCheckpoints(view(entry, checkpoints, commands)),
              Codecs.parse(Commands.parser(), entry.substring(commands, data)),
              data));
    }
    return new EntryLayout(format, shipments);
  }

  private static ByteBuffer view(ByteString entry, int from, int to) {
    return entry.substring(from, to).asReadOnlyByteBuffer().slice();
  }

  /** The checksum that travels with a checkpoint, from the server that received it. */
  public static int checksum(ByteString data) {
    return InPlaceChecksum.of(data);
  }
}
