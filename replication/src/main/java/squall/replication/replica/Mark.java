package squall.replication.replica;

import com.google.protobuf.InvalidProtocolBufferException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.random.RandomGenerator;
import squall.replication.log.GroupLog;
import squall.replication.log.Rank;
import squall.replication.wire.Tickets;

/**
 * What a replica keeps in memory that outlives its process but not the boot, so that its next start
 * can tell that the disk is not an old copy. It belongs to the replica's loop.
 *
 * <p>The mark has the term and the log that are synced, and is written before any vote or
 * acknowledgement that rests on them. So a disk that reaches the mark holds all that was promised
 * <i>on this machine</i>. Tickets show that nothing was promised on another: each member issues
 * each other one a random number, and withdraws it when that one polls without a mark, as it must
 * on a machine that it has moved to. {@link RestartPoll} has the whole argument.
 *
 * <p>The memory has two copies and a byte that names the valid one, so a kill leaves no half mark.
 */
final class Mark {
  private static final int COPY_BYTES = 1280;
  private static final int MAX_TICKET_BYTES = COPY_BYTES - 4 * Integer.BYTES - 2 * Long.BYTES;
  static final int BYTES = 1 + 2 * COPY_BYTES;

  private final ByteBuffer memory;
  private int term;
  private Rank rank;
  private long continuity;
  private Tickets tickets;
  private byte[] ticketBytes;

  /** The memory is all zeroes after a boot. */
  Mark(ByteBuffer memory) {
    this.memory = memory;
    seek(memory.get(0) & 1);
    term = memory.getInt();
    rank = new Rank(memory.getInt(), memory.getInt(), memory.getLong());
    continuity = memory.getLong();
    ticketBytes = new byte[Math.clamp(memory.getInt(), 0, MAX_TICKET_BYTES)];
    memory.get(ticketBytes);
    tickets = parse(ticketBytes);
  }

  /** Whether the disk lacks something that it once had, and so is certainly old or damaged. */
  boolean isAheadOf(GroupLog log) {
    return log.syncedTerm() < term || log.syncedRank().below(rank);
  }

  /** Without any, there is no mark to resume from. */
  boolean holdsTickets() {
    return tickets.getHeldCount() > 0;
  }

  Tickets tickets() {
    return tickets;
  }

  /** See {@link squall.replication.Machine.Leadership#watchContinuity}. */
  long continuity() {
    return continuity;
  }

  /** Draws a continuity ID, unless the last one still holds. */
  void beginContinuity(RandomGenerator random) {
    if (continuity == 0) {
      continuity = random.nextLong();
      write();
    }
  }

  void endContinuity() {
    continuity = 0;
    write();
  }

  void follow(GroupLog log) {
    term = log.syncedTerm();
    rank = log.syncedRank();
    write();
  }

  /** Issues a ticket to each of the other members that has none, and forgets all other servers. */
  void issueTickets(List<String> members, RandomGenerator random) {
    Tickets.Builder next = Tickets.newBuilder();
    for (String member : members) {
      long issued = tickets.getIssuedOrDefault(member, 0);
      next.putIssued(member, issued == 0 ? random.nextLong() : issued);
      if (tickets.containsHeld(member)) {
        next.putHeld(member, tickets.getHeldOrThrow(member));
      }
    }
    setTickets(next.build());
  }

  /** A ticket of 0 is none, and changes nothing. */
  void holdTicket(String issuer, long ticket) {
    if (ticket != 0 && ticket != tickets.getHeldOrDefault(issuer, 0)) {
      setTickets(tickets.toBuilder().putHeld(issuer, ticket).build());
    }
  }

  void withdrawTicketOf(String member) {
    setTickets(tickets.toBuilder().removeIssued(member).build());
  }

  /** Those that it issued go too: while it ran elsewhere, it may have withdrawn them. */
  void dropTickets() {
    setTickets(Tickets.getDefaultInstance());
  }

  /** The replica is about to delete its copy. */
  void erase() {
    term = 0;
    rank = Rank.NONE;
    continuity = 0;
    dropTickets();
    write();
  }

  private void setTickets(Tickets next) {
    if (!next.equals(tickets)) {
      tickets = next;
      ticketBytes = next.getSerializedSize() <= MAX_TICKET_BYTES ? next.toByteArray() : new byte[0];
      write();
    }
  }

  private void write() {
    int spare = ~memory.get(0) & 1;
    seek(spare);
    memory.putInt(term).putInt(rank.era()).putInt(rank.term()).putLong(rank.index());
    memory.putLong(continuity).putInt(ticketBytes.length).put(ticketBytes);
    VarHandle.storeStoreFence();
    memory.put(0, (byte) spare);
    VarHandle.storeStoreFence();
  }

  private void seek(int copy) {
    memory.position(1 + copy * COPY_BYTES);
  }

  private static Tickets parse(byte[] bytes) {
    try {
      return Tickets.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return Tickets.getDefaultInstance();
    }
  }
}
