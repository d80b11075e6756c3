package squall.replication.log;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import squall.replication.log.Segment.Place;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Membership;
import squall.replication.wire.TermStart;

/** One entry of a group's log. Its body is on the heap until it is synced, then in a file. */
public final class StoredEntry {
  private static final int CHECKS = (1 << 14) - 1;

  private final long index;
  private final int term;
  private final EntryKind kind;
  private final int size;
  private @Nullable ByteString body;
  private int check;
  @Nullable Place place;

  /** A running total of the log's bytes, up to and including this entry. */
  long bytesThrough;

  public StoredEntry(long index, int term, EntryKind kind, ByteString body) {
    this.index = index;
    this.term = term;
    this.kind = kind;
    this.size = body.size();
    this.body = body;
    noteCheck(body);
  }

  StoredEntry(LogRecord record, Place place) {
    this.index = record.index();
    this.term = record.term();
    this.kind = requireNonNull(EntryKind.forNumber(record.type()));
    this.size = place.bodyLength();
    this.body = kind == EntryKind.ENTRY_KIND_COMMAND ? null : record.body();
    this.place = place;
  }

  public static StoredEntry of(Membership membership) {
    return new StoredEntry(
        membership.getIndex(),
        membership.getTerm(),
        EntryKind.ENTRY_KIND_MEMBERSHIP,
        membership.toByteString());
  }

  public long index() {
    return index;
  }

  public int term() {
    return term;
  }

  public EntryKind kind() {
    return kind;
  }

  /** What it takes on disk. */
  public int bytes() {
    return LogRecord.OVERHEAD_BYTES + size;
  }

  /** The membership that this entry sets, if it sets one. */
  public @Nullable Membership membership() {
    try {
      return kind == EntryKind.ENTRY_KIND_MEMBERSHIP
          ? Membership.parseFrom(requireNonNull(body))
          : null;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("entry " + index + " is no membership", e);
    }
  }

  /** Null unless it is a leader's first. */
  public @Nullable TermStart termStart() {
    return body == null ? null : termStart(kind, body);
  }

  /** The same, for an entry that is on its way. */
  public static @Nullable TermStart termStart(EntryKind kind, ByteString body) {
    try {
      return kind == EntryKind.ENTRY_KIND_EMPTY && !body.isEmpty()
          ? TermStart.parseFrom(body)
          : null;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("an empty entry is no start of a term", e);
    }
  }

  ByteString body() throws IOException {
    ByteString whole = body != null ? body : requireNonNull(place).readBody();
    noteCheck(whole);
    return whole;
  }

  /** A hash of its command that takes two bytes. It is 0 until this process has had the body. */
  int check() {
    return check;
  }

  private void noteCheck(ByteString whole) {
    if (check == 0 && kind == EntryKind.ENTRY_KIND_COMMAND) {
      check = 1 + (int) (Checksums.of(whole) % CHECKS);
    }
  }

  /** The body, if it is still on the heap. */
  @Nullable ByteString cachedBody() {
    return body;
  }

  void evictBody() {
    if (kind == EntryKind.ENTRY_KIND_COMMAND) {
      body = null;
    }
  }
}
