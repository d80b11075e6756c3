package squall.replication;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.wire.CommitPosition;

/**
 * The whole cluster as one server reaches it. Any thread may call, and no call blocks. Each
 * callback runs exactly once, on the executor given, and at the latest when its time is up.
 */
public interface Cluster {
  /** The key of the setting that names the region in which leaders belong. */
  String HOME_REGION = "home-region";

  /** This server's name. */
  String self();

  /** Fixed when the cluster was made. Partitions are numbered from 0. */
  int partitions();

  /** A guess, good for choosing where to send work. */
  boolean leadsHere(int partition);

  /** How long a command from here takes by distance alone. It is 0 within one region. */
  default int distanceMs(int partition) {
    return 0;
  }

  /** The partitions of which this server has a replica. */
  List<Integer> heldHere();

  /**
   * Appends a command at the partition's leader, at most once, and answers when it is applied there
   * and synced on a majority. While there is no leader it waits for one. If the leader changes with
   * the command in flight, the answer is {@link Answer.Unknown} at once.
   */
  void propose(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback);

  /**
   * The same, but its time limit ends only a command that has found no leader, or that may be lost.
   * One that a slow leader is still at work on is waited for, up to half a minute longer.
   */
  void proposePatiently(
      int partition, ByteString command, long timeoutMs, Executor on, Consumer<Answer> callback);

  /** A linearizable read at the partition's leader, sent again if the leader changes. */
  void query(
      int partition, ByteString query, long timeoutMs, Executor on, Consumer<Answer> callback);

  /** The same, but its answer may be a few seconds out of date, which spares a round trip. */
  default void peek(
      int partition, ByteString query, long timeoutMs, Executor on, Consumer<Answer> callback) {
    query(partition, query, timeoutMs, on, callback);
  }

  /**
   * Says whether calls now come together, every few milliseconds. Leaders here then wait a moment
   * for the rest of each wave, which shares one entry, one round trip and one sync.
   */
  default void setCallsComeInWaves(boolean inWaves) {}

  /** Whether a position is of this history. The answer is empty if it is not. */
  default void findPosition(
      CommitPosition position, long timeoutMs, Executor on, Consumer<Answer> callback) {
    on.execute(() -> callback.accept(new Answer.Value(ByteString.EMPTY)));
  }

  /** The servers of the cluster, this one included, but for those that are lost or replaced. */
  List<Member> members();

  /** Whether this server is far slower than the others, which should do its work. */
  boolean isSlow();

  /** Whether a server has yet to catch up since it started. */
  default boolean isStarting(String server) {
    return false;
  }

  /** Of the time that a front's loop shows. */
  default TimeStanding timeStanding() {
    return TimeStanding.AGREED;
  }

  /** By how much that time may be ahead of the true one. Take it off any age that expires. */
  default long timeDoubtMs() {
    return 0;
  }

  /** Whether this server was shown to lack acknowledged work, and waits for an operator. */
  boolean hasGoneBack();

  /** Whether the servers may be running on copies of the real cluster's disks. */
  default boolean mayBeCopy() {
    return false;
  }

  /** Takes an operator's word that they are not, and passes it to the others. */
  default void confirmNoCopy(Executor on, Runnable done) {
    on.execute(done);
  }

  /** Whether it hears most of the directory's voters, so that no setting can change unheard. */
  boolean hearsMostOfTheDirectory();

  /**
   * The voters that are down to half their reserve of disk, if the partition has no majority within
   * reach without them. Otherwise none.
   */
  List<String> crampedDisks(int partition);

  /** Sends a request, at most once, to a service of one server, which may be this one. */
  void call(
      String server,
      String service,
      ByteString request,
      long timeoutMs,
      Executor on,
      Consumer<Answer> callback);

  /** Answers calls to a service. The handler is given each request and a way to answer it. */
  void serve(String service, Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler);

  /** Small cluster-wide values, such as tokens, as last heard. They outlast a restart. */
  Map<String, ByteString> settings();

  /** Answers once {@link #settings} holds every change that was answered before this call. */
  void refreshSettings(long timeoutMs, Executor on, Consumer<Answer> callback);

  /**
   * Sets a value, or with null removes it, if it is still {@code expected} (null for absent).
   * Answers once every server within reach has the change. If the directory has the receipt
   * already, nothing changes, and the answer is the same.
   */
  void changeSetting(
      String key,
      @Nullable ByteString expected,
      @Nullable ByteString value,
      Receipt receipt,
      Executor on,
      Consumer<Answer> callback);

  /** The receipt of the change that had this key. It is heard together with that change. */
  Optional<Receipt> receipt(long key);

  /**
   * One server.
   *
   * @param reachable whether it was heard from in the last seconds, and is not slow
   * @param diskFull whether it had no room to write, when it was last heard
   */
  record Member(
      String name,
      String url,
      String peerAddress,
      String zone,
      boolean reachable,
      boolean diskFull) {}
}
