package squall.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.platform.Loop;

/**
 * The deterministic state behind one replica of a partition. Every call is made on the replica's
 * loop. An exception from any of them halts the server.
 */
public interface ReplicatedStateMachine {
  /**
   * Applies a committed entry, and gives an answer to each command in it. Indexes rise, with gaps.
   * The answers are dropped unless {@code wantsAnswer}, which must change nothing else.
   */
  List<ByteString> apply(long index, ByteString command, boolean wantsAnswer);

  /**
   * Whether anyone could miss the entry that it applied last. What a machine writes by itself, and
   * would write again, is no work, so a history that lacks only that has lost nothing.
   */
  default boolean didWork() {
    return true;
  }

  /** The same, but not for what only the passing of time did, such as a lease's end. */
  default boolean didAskedWork() {
    return didWork();
  }

  /** The same, as far as an entry shows before it is applied. */
  default boolean looksLikeWork(ByteString command) {
    return true;
  }

  /**
   * Whether it can tell apart commands that are laid end to end. If so, those that wait together at
   * a leader share an entry. What it proposes itself always has one of its own.
   */
  default boolean joinsCommands() {
    return false;
  }

  /**
   * Answers a query, from a state that holds every command answered before the query was sent. The
   * answer may be given later, from a later state, or never.
   */
  void query(ByteString query, Consumer<ByteString> answer);

  /** Whether enough has changed in memory that a {@link #save} is due. */
  boolean wantsSave();

  /** About what a save writes, however little has changed. As much may gather between saves. */
  default long imageBytes() {
    return 0;
  }

  /**
   * Does a little of what a {@link #save} that releases these commands would, so that the save is
   * quick. It is called again, between commands, until it returns true.
   */
  default boolean prepareSave(long through) {
    return true;
  }

  /**
   * Puts into the keyspace whatever a new machine needs to carry on from the last command applied.
   * Afterwards neither this machine nor the saved state may refer to commands up to {@code
   * releaseThrough}, which the log may then drop.
   */
  void save(long releaseThrough);

  /**
   * Called right after a {@link #save}. Gives the keys that a copy of the saved ones must add or
   * replace to stand without any command, and changes nothing here. Their values are asked for
   * later, on another loop.
   */
  default void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {}

  /**
   * This replica now leads, and has applied all that earlier leaders committed. What it proposes in
   * this call is never refused, not even on a full disk, and precedes all else in the term.
   */
  void lead(Leadership leadership);

  /**
   * It leads, and others' commands are about to be appended. What it proposes now precedes them.
   */
  default void beforeAppend() {}

  /**
   * The latest hash that it has taken of its state, if any. A replica is outvoted if most voters
   * agree on another for the same entry.
   */
  default @Nullable Fingerprint fingerprint() {
    return null;
  }

  /** It no longer leads. Also called before a leading machine is discarded. */
  void follow();

  /** A hash of the state after a command, the same on every sound replica. */
  record Fingerprint(long index, long hash) {}

  /**
   * Opens a machine on the state that was last saved or received, which may be empty. It may be
   * called on another loop than the one that it is given.
   */
  interface Factory {
    ReplicatedStateMachine open(int partition, Loop loop, Keyspace state, CommandLog log);
  }

  /** Commands that were applied and are not yet released, so that their bytes need no copy. */
  interface CommandLog {
    /**
     * Part of a command, which any loop may read later. If it does not have this checksum then, the
     * server stops.
     */
    Supplier<byte[]> excerpt(long index, int offset, int length, int crc32c);
  }

  /** One term of leadership. */
  interface Leadership {
    /** Rises with each leader of the partition. */
    long term();

    /** What was committed in terms before this one may have been given up since. 0 at first. */
    long lossTerm();

    /** The term of the last change of members in its log. */
    long membersTerm();

    /**
     * Whether the group may have gone on from a disk that only an operator has vouched for, since
     * the leader of an earlier term added to this one's log.
     */
    boolean trustedSince(long earlierTerm);

    /**
     * For how long since its election the leader has run, and heard from a majority that follows it
     * and can write, however slowly they commit. Each silence, or pause of its own, adds under a
     * second.
     */
    long majorityMs();

    /**
     * For how long the group has had a majority since the last command reached this replica. Before
     * the term's first command, that is what the election has cost.
     */
    long unledMs();

    /**
     * Tells the listener, now and on each change, each voter's continuity ID: a random number that
     * is new whenever its replica may have forgotten something, as after a reboot or on an old
     * disk. It is 0 for a voter that has not followed in this term.
     */
    void watchContinuity(Consumer<Map<String, Long>> listener);

    /**
     * Appends a command ahead of those that wait, in this term or never. The callback runs on the
     * replica's loop.
     */
    void propose(ByteString command, Consumer<Answer> callback);
  }
}
