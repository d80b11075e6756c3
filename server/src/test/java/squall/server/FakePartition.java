package squall.server;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.core.model.EarlierEntries;
import squall.core.model.EntryLayout;
import squall.core.proto.Commands;
import squall.core.proto.Finish;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Keyspace;
import squall.replication.ReplicatedStateMachine;

/** A real state machine as a partition's only replica, with the faults that a test can give it. */
public final class FakePartition {
  private final Loop loop;
  private final Supplier<ReplicatedStateMachine> opener;
  private final List<Runnable> heldEntries = new ArrayList<>();
  private Log log = new Log();
  private Memory memory = new Memory();
  private ReplicatedStateMachine machine;
  private long boots = 1;
  private long term = 1;
  private boolean down;
  private boolean holdsOwnEntries;
  private boolean releasesAtNextEntry;
  private int answersToLose;
  private long commitMs;
  private long ownCommitMs = 1;
  private byte entryFormat = EntryLayout.FORMAT;
  private long orderMs;
  private long busyUntilMs;
  private int queries;

  FakePartition(int number, Loop loop, ReplicatedStateMachine.Factory factory) {
    this.loop = loop;
    opener = () -> factory.open(number, loop, memory, log);
    machine = opener.get();
    loop.execute(() -> machine.lead(log));
  }

  /** Gives what makes it go on from its log as that is now, as after the loss of its servers. */
  public Runnable copy() {
    List<ByteString> entries = List.copyOf(log.entries);
    return () ->
        loop.execute(
            () -> {
              machine.follow();
              boots++;
              log = new Log();
              memory = new Memory();
              machine = opener.get();
              entries.forEach(this::apply);
              machine.lead(log);
            });
  }

  /** The same, but its leader knows of the loss, as after {@code cluster remove --lost}. */
  public Runnable survivingCopy() {
    Runnable back = copy();
    return () -> {
      loop.execute(() -> term++);
      back.run();
    };
  }

  boolean isDown() {
    return down;
  }

  /** While down it drops whatever reaches it, as if it had no leader. */
  public void setDown(boolean down) {
    this.down = down;
  }

  /** Its leader's roll calls and ticks do not commit. */
  public void holdOwnEntries() {
    holdsOwnEntries = true;
  }

  /** Those commit after all, just ahead of the next entry of a server. */
  public void releaseOwnEntries() {
    releasesAtNextEntry = true;
  }

  /** Writes what it holds in memory to its store. */
  public void save() {
    machine.save(log.entries.size());
  }

  /** The next entries of servers are applied, but their senders are told "unknown". */
  public void loseAnswers(int entries) {
    answersToLose = entries;
  }

  /** Later entries are as a release with that format would have logged them. */
  public void setEntryFormat(int format) {
    entryFormat = (byte) format;
  }

  /** How long each entry of a server takes to commit. */
  public void setCommitMs(long commitMs) {
    this.commitMs = commitMs;
  }

  /** The same for its leader's roll calls and ticks. */
  public void setOwnCommitMs(long ownCommitMs) {
    this.ownCommitMs = ownCommitMs;
  }

  /** How long each order takes to apply, while later entries wait. */
  public void setOrderMs(long orderMs) {
    this.orderMs = orderMs;
  }

  /** Makes all the values now in one table of its store unreadable. */
  public void spoilTable(char table) {
    memory.values.replaceAll((key, value) -> key[0] == table ? new byte[] {-1} : value);
  }

  /** Saves, and goes on from its store, with nothing cached. */
  public void reopen() {
    save();
    machine.follow();
    machine = opener.get();
    machine.lead(log);
  }

  /** The ends of attempts in its log. */
  public List<Finish> finishes() {
    return log.entries.stream()
        .flatMap(entry -> commandsOf(entry).getFinishesList().stream())
        .toList();
  }

  public int queries() {
    return queries;
  }

  /** How many values have been asked of its store, or passed in a scan. */
  public long storeReads() {
    return memory.reads;
  }

  void propose(ByteString command, Consumer<Answer> answer) {
    Consumer<Answer> lossy =
        value -> {
          boolean lost = answersToLose > 0;
          answersToLose -= lost ? 1 : 0;
          answer.accept(lost ? new Answer.Unknown("its leader changed") : value);
        };
    if (releasesAtNextEntry) {
      releasesAtNextEntry = false;
      holdsOwnEntries = false;
      heldEntries.forEach(loop::execute);
      heldEntries.clear();
    }
    if (!down) {
      loop.execute(() -> loop.schedule(delayMs(command), () -> lossy.accept(apply(command))));
    }
  }

  private long delayMs(ByteString command) {
    long workMs = orderMs * commandsOf(command).getOrdersCount();
    busyUntilMs = Math.max(busyUntilMs, loop.nowMs()) + workMs;
    return commitMs + busyUntilMs - loop.nowMs();
  }

  void query(ByteString query, Consumer<Answer> answer) {
    queries++;
    if (!down) {
      loop.execute(() -> machine.query(query, reply -> answer.accept(new Answer.Value(reply))));
    }
  }

  private Answer apply(ByteString proposed) {
    ByteString command = withFormat(proposed);
    log.entries.add(command);
    ByteString reply = machine.apply(log.entries.size(), command, true).getFirst();
    if (machine.wantsSave()) {
      save();
    }
    return new Answer.Value(reply);
  }

  /** An entry that is replayed keeps an earlier format. */
  private ByteString withFormat(ByteString entry) {
    return entryFormat < entry.byteAt(0) ? EarlierEntries.backdate(entry, entryFormat) : entry;
  }

  private static Commands commandsOf(ByteString entry) {
    return EntryLayout.decode(entry).shipments().getFirst().commands();
  }

  private final class Log
      implements ReplicatedStateMachine.CommandLog, ReplicatedStateMachine.Leadership {
    final List<ByteString> entries = new ArrayList<>();

    @Override
    public Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c) {
      ByteString part = entries.get((int) index - 1).substring(offset, offset + length);
      checkState(EntryLayout.checksum(part) == crc32c, "Entry %s was read wrongly", index);
      return part::toByteArray;
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public long lossTerm() {
      return term > 1 ? term : 0;
    }

    @Override
    public long membersTerm() {
      return 1;
    }

    @Override
    public boolean trustedSince(long earlierTerm) {
      return false;
    }

    @Override
    public long unledMs() {
      return 0;
    }

    @Override
    public long majorityMs() {
      return loop.nowMs();
    }

    @Override
    public void watchContinuity(Consumer<Map<String, Long>> listener) {
      listener.accept(Map.of("only", boots));
    }

    @Override
    public void propose(ByteString command, Consumer<Answer> callback) {
      Runnable commit = () -> callback.accept(down ? new Answer.Refused("down") : apply(command));
      if (holdsOwnEntries) {
        heldEntries.add(commit);
      } else {
        loop.schedule(ownCommitMs, commit);
      }
    }
  }

  private static final class Memory implements Keyspace {
    private final TreeMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    private long reads;

    @Override
    public byte @Nullable [] get(byte[] key) {
      reads++;
      return values.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      for (var entry : values.tailMap(from).entrySet()) {
        reads++;
        if (Arrays.compareUnsigned(entry.getKey(), to) >= 0
            || !visitor.test(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    }

    @Override
    public void put(byte[] key, byte[] value) {
      values.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      values.remove(key);
    }

    @Override
    public void deleteRange(byte[] from, byte[] to) {
      values.subMap(from, to).clear();
    }
  }
}
