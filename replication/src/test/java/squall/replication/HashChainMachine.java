package squall.replication;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A machine that numbers its commands and chains their hashes. Like a partition's, it leaves the
 * newest commands in the log until it is told to release them, and keeps older ones in its keys.
 */
final class HashChainMachine implements ReplicatedStateMachine {
  /** A command of this size stands for those that a cluster writes though nobody calls it. */
  static final int UPKEEP_BYTES = 9;

  private static final byte[] HEAD = {0};
  private static final int DROP_EVERY = 32;

  /** How many commands a ledger has applied, and the hash of them all. */
  record Head(long count, long hash) {
    static Head parse(ByteString bytes) {
      ByteBuffer in = bytes.asReadOnlyByteBuffer();
      return new Head(in.getLong(), in.getLong());
    }

    Head after(byte[] command) {
      return new Head(count + 1, hash * 1_000_003 + Arrays.hashCode(command));
    }

    ByteString bytes() {
      return ByteString.copyFrom(ByteBuffer.allocate(16).putLong(count).putLong(hash).flip());
    }
  }

  /** Is told what the machine does. */
  interface Witness {
    Witness NONE = new Witness() {};

    default void applied(long index, ByteString command, Head head) {}

    default void leads(long term, Head head) {}

    default void opens(Leadership leadership) {}

    default void toldOfLoss(long lossTerm) {}

    default void toldOfTrust(boolean sinceTheFirstTerm) {}
  }

  private record InLog(long count, long index, int length, int hash) {}

  private final Keyspace state;
  private final CommandLog log;
  private final Witness witness;
  private final long kept;
  private final Queue<InLog> inLog = new ArrayDeque<>();
  private Head head = new Head(0, 0);
  private long fault;
  private boolean didWork;

  /** It keeps about the last {@code kept} commands. */
  HashChainMachine(Keyspace state, CommandLog log, long kept, Witness witness) {
    this.state = state;
    this.log = log;
    this.kept = kept;
    this.witness = witness;
    byte[] saved = state.get(HEAD);
    if (saved != null) {
      ByteBuffer in = ByteBuffer.wrap(saved);
      head = new Head(in.getLong(), in.getLong());
      while (in.hasRemaining()) {
        inLog.add(new InLog(in.getLong(), in.getLong(), in.getInt(), in.getInt()));
      }
    }
  }

  Head head() {
    return head;
  }

  /** The count and hash of the commands that it keeps, wherever they are. */
  Head contents() {
    Head[] sum = {new Head(0, 0)};
    state.scan(
        key(0),
        key(Long.MAX_VALUE),
        (_, command) -> {
          sum[0] = sum[0].after(command);
          return true;
        });
    inLog.forEach(entry -> sum[0] = sum[0].after(excerpt(entry).get()));
    return sum[0];
  }

  @Override
  public boolean didWork() {
    return didWork;
  }

  @Override
  public boolean looksLikeWork(ByteString command) {
    return command.size() != UPKEEP_BYTES;
  }

  @Override
  public List<ByteString> apply(long index, ByteString command, boolean wantsAnswer) {
    didWork = looksLikeWork(command);
    byte[] bytes = command.toByteArray();
    head = head.after(bytes);
    inLog.add(
        new InLog(head.count(), index, bytes.length, Hashing.crc32c().hashBytes(bytes).asInt()));
    if (head.count() % DROP_EVERY == 0 && head.count() > kept) {
      state.deleteRange(key(0), key(head.count() - kept));
      inLog.removeIf(entry -> entry.count() < head.count() - kept);
    }
    witness.applied(index, command, head);
    return wantsAnswer ? List.of(head.bytes()) : List.of();
  }

  @Override
  public void query(ByteString query, Consumer<ByteString> answer) {
    answer.accept(head.bytes());
  }

  @Override
  public Fingerprint fingerprint() {
    return new Fingerprint(head.count(), head.hash() + fault);
  }

  /** Its state is from now on unlike that of the others, as far as hashes show. */
  void spoil() {
    fault++;
  }

  @Override
  public boolean wantsSave() {
    return false;
  }

  @Override
  public void save(long releaseThrough) {
    while (!inLog.isEmpty() && inLog.element().index() <= releaseThrough) {
      InLog entry = inLog.remove();
      state.putLater(key(entry.count()), excerpt(entry));
    }
    ByteBuffer out = ByteBuffer.allocate(16 + 24 * inLog.size());
    out.putLong(head.count()).putLong(head.hash());
    for (InLog entry : inLog) {
      out.putLong(entry.count()).putLong(entry.index()).putInt(entry.length()).putInt(entry.hash());
    }
    state.put(HEAD, out.array());
  }

  @Override
  public void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    inLog.forEach(entry -> put.accept(key(entry.count()), excerpt(entry)));
    put.accept(HEAD, head.bytes()::toByteArray);
  }

  @Override
  public void lead(Leadership leadership) {
    witness.leads(leadership.term(), head);
    witness.opens(leadership);
    witness.toldOfLoss(leadership.lossTerm());
    witness.toldOfTrust(leadership.trustedSince(1));
  }

  @Override
  public void follow() {}

  private Supplier<byte[]> excerpt(InLog entry) {
    return log.excerpt(entry.index(), 0, entry.length(), entry.hash());
  }

  private static byte[] key(long count) {
    return ByteBuffer.allocate(9).put((byte) 1).put(Longs.toByteArray(count)).array();
  }
}
