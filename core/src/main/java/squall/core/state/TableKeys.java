package squall.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import squall.core.proto.LaneEntry;
import squall.core.proto.WebhookEvent;
import squall.core.state.batch.Products;
import squall.core.state.dependencies.MixedWaits;
import squall.core.state.files.ObjectRecords;

/** The keys of a partition's store. Each starts with its table's letter; numbers are big-endian. */
// Every buffer here is allocated to fit, and no caller changes a key.
@SuppressWarnings({"ByteBufferBackingArray", "MutablePublicArray"})
public final class TableKeys {
  public static final byte[] IMAGE = {'I'};
  public static final byte[] BATCHES = {'P'};
  public static final byte[] DEPENDANTS = {'D'};
  public static final byte[] WATCHES = {'W'};
  static final byte[] ACTIONS = {'A'};
  static final byte[] LATE_ACTIONS = {'a'};
  public static final byte[] JOURNAL = {'J'};
  public static final byte[] UNCLAIMED_ROWS = {'T'};
  public static final byte[] REVIEWS = {'V'};
  public static final byte[] BROKEN_MACHINES = {'b'};
  public static final byte[] DELETED_KEYS = {'d'};
  public static final byte[] CLOSED_BATCHES = {'s'};
  public static final byte[] WEBHOOK_EVENTS = {'@'};
  public static final byte[] DOUBTFUL_PASSES = {'?'};

  /** The start of the keys of {@link ObjectRecords}. */
  public static final byte[] OBJECTS = {'f'};

  /** In a snapshot: the store has every checkpoint that the image places in the log. */
  public static final byte[] CHECKPOINTS_COPIED = {'I', 'c'};

  private TableKeys() {}

  public static byte[] startedPart(int chunk, int part) {
    return table('I', 5).putInt(chunk).put((byte) part).array();
  }

  public static byte[] oldStartedChunk(int number) {
    return table('I', 4).putInt(number).array();
  }

  public static byte[] header(long batch) {
    return numbered('H', batch);
  }

  /** Every batch has this key, whose value also holds a small header. */
  public static byte[] progress(long batch) {
    return numbered('P', batch);
  }

  /** The value is the batch's queue. */
  public static byte[] doubtfulPasses(long batch) {
    return numbered('?', batch);
  }

  /** A spread sweep's indexes in all partitions, if its header does not have them as text. */
  public static byte[] sweepIndexes(long sweep) {
    return numbered('i', sweep);
  }

  /** A page of the values on one axis of a sweep's {@link Products product}. */
  public static byte[] axisPage(long sweep, int axis, int page) {
    return table('p', 16).putLong(sweep).putInt(axis).putInt(page).array();
  }

  /** The last batch of single jobs with some settings. */
  public static byte[] latestBatch(ByteString settingsId) {
    return named('s', settingsId);
  }

  public static byte[] allCommands(long batch) {
    return numbered('C', batch);
  }

  /** A page of commands, or the record of the single job with that index. */
  public static byte[] commands(long batch, int page) {
    return table('C', 12).putLong(batch).putInt(page).array();
  }

  /** The records of jobs that ended, in pieces that are named by their lowest index. */
  public static byte[] ended(long batch, long index) {
    return table('E', 12).putLong(batch).putInt((int) index).array();
  }

  public static byte[] checkpoint(long batch, int index) {
    return table('X', 12).putLong(batch).putInt(index).array();
  }

  /** The earlier attempts of a job that has not ended, if they are too large for memory. */
  public static byte[] attempts(long batch, int index) {
    return table('Y', 12).putLong(batch).putInt(index).array();
  }

  public static byte[] endOrder(long batch, int index) {
    return table('e', 12).putLong(batch).putInt(index).array();
  }

  public static byte[] provisionalResult(long batch, int index) {
    return table('v', 12).putLong(batch).putInt(index).array();
  }

  public static byte[] brokenMachine(String worker) {
    return named('b', ByteString.copyFromUtf8(worker));
  }

  public static byte[] review(long batch, int index) {
    return table('V', 12).putLong(batch).putInt(index).array();
  }

  public static byte[] reviewedVerdict(long batch, int index, int epoch) {
    return table('v', 16).putLong(batch).putInt(index).putInt(epoch).array();
  }

  /** It lies after all of the batch's records, and goes with them. No index starts with 0xff. */
  public static byte[] lastWords(long batch, int index) {
    return table('E', 13).putLong(batch).put((byte) 0xff).putInt(index).array();
  }

  /** Likewise. */
  public static byte[] owed(long batch, int index) {
    return Bytes.concat(lastWords(batch, index), new byte[] {'o'});
  }

  /** Beside its last words. */
  public static byte[] leftAtCancel(long batch, int index) {
    return table('E', 14).putLong(batch).put((byte) 0xff).putInt(index).put((byte) 1).array();
  }

  /**
   * The job's index, for a key among a batch's last words. It is empty for one of {@link #owed}.
   */
  public static OptionalInt indexOfLateWords(byte[] key) {
    int wordsBytes = lastWords(0, 0).length;
    return key.length > wordsBytes && key[wordsBytes] == 'o'
        ? OptionalInt.empty()
        : OptionalInt.of(ByteBuffer.wrap(key).getInt(wordsBytes - Integer.BYTES));
  }

  /** The start of the keys of a batch's records. */
  public static byte[] allEnded(long batch) {
    return numbered('E', batch);
  }

  /** The start of the keys of its checkpoints. */
  public static byte[] allCheckpoints(long batch) {
    return numbered('X', batch);
  }

  /** Lists a batch under its queue. The value says whether all its jobs have ended. */
  public static byte[] inQueue(ByteString queue, long batch) {
    return ByteBuffer.allocate(queue.size() + 11).put(queue(queue)).putLong(batch).array();
  }

  public static byte[] queue(ByteString name) {
    return table('Q', 2 + name.size())
        .putShort((short) name.size())
        .put(name.toByteArray())
        .array();
  }

  /** The counts of a queue's batches, or with an empty name of all. */
  public static byte[] tally(ByteString queue) {
    return named('N', queue);
  }

  /** The start of one of the {@code SweepLists}: a queue's, or with an empty name that of all. */
  public static byte[] sweeps(ByteString queue, int kind) {
    if (queue.isEmpty() && kind == 0) {
      return new byte[] {'S'};
    }
    return table('B', 3 + queue.size())
        .put((byte) kind)
        .putShort((short) queue.size())
        .put(queue.toByteArray())
        .array();
  }

  /** A sweep's place in such a list, newest first. */
  public static byte[] sweep(byte[] list, long batch) {
    return ByteBuffer.allocate(list.length + 8).put(list).putLong(~batch).array();
  }

  /** The start of the keys of a webhook's events. */
  public static byte[] webhookEvents(String webhook) {
    return named('@', ByteString.copyFromUtf8(webhook + " "));
  }

  public static byte[] webhookEvent(WebhookEvent event) {
    byte[] subject = (event.getId() + " " + event.getKindValue()).getBytes(UTF_8);
    return Bytes.concat(
        webhookEvents(event.getWebhook()), Longs.toByteArray(event.getDueMs()), subject);
  }

  public static byte[] watch(long batch) {
    return numbered('W', batch);
  }

  /** Lists a batch under the event of another that it waits for. */
  public static byte[] dependant(long prerequisite, int event, long batch) {
    return table('D', 20).putLong(prerequisite).putInt(event).putLong(batch).array();
  }

  /** The prerequisite in such a key. */
  public static long dependantsPrerequisite(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  /** The event in such a key. */
  public static int dependantsEvent(byte[] key) {
    return ByteBuffer.wrap(key).getInt(1 + Long.BYTES);
  }

  /** How many prerequisites a batch still waits for, if that is more than one. */
  public static byte[] unmet(long batch) {
    return numbered('u', batch);
  }

  /** See {@link MixedWaits}. */
  public static byte[] mixedWait(long part) {
    return numbered('x', part);
  }

  /** The round of questions about a spread sweep that is under way. */
  public static byte[] round(long sweep) {
    return numbered('r', sweep);
  }

  /** How a deleted batch had ended. */
  public static byte[] deleted(long batch) {
    return numbered('G', batch);
  }

  /** The number of the branch whose loss has been waived for a sweep. */
  public static byte[] sweepActs(long sweep) {
    return numbered('t', sweep);
  }

  public static byte[] sweepAct(long sweep, long number) {
    return table('t', 16).putLong(sweep).putLong(number).array();
  }

  public static byte[] waivedLoss(long sweep) {
    return numbered('o', sweep);
  }

  public static byte[] waiver(long batch, int number) {
    return table('w', 12).putLong(batch).putInt(number).array();
  }

  /** The usage of an hour or a day since 1970. */
  public static byte[] usage(char unit, long number) {
    return table('m', 9).put((byte) unit).putLong(number).array();
  }

  public static byte[] failureCounts(long sweep) {
    return numbered('M', sweep);
  }

  public static byte[] laneBlock(long lane, long position) {
    return table('L', 16).putLong(lane).putLong(position).array();
  }

  public static byte[] entriesByAge(long lane) {
    return numbered('j', lane);
  }

  public static byte[] entryByAge(long lane, LaneEntry entry) {
    return table('j', 28)
        .putLong(lane)
        .putLong(entry.getSubmittedMs())
        .putLong(entry.getBatch())
        .putInt(entry.getBefore())
        .array();
  }

  /** A block of the journal, named by the position after its last job. */
  public static byte[] journal(long endPosition) {
    return numbered('J', endPosition);
  }

  static byte[] notice(long sequence) {
    return numbered('O', sequence);
  }

  /** What a notice changed in the partitions that have had it. */
  static byte[] noticeChanged(long sequence) {
    return numbered('Z', sequence);
  }

  /** The last notice heard from a partition in one of its earlier branches. */
  static byte[] heard(int from, long branch) {
    return table('h', 12).putInt(from).putLong(branch).array();
  }

  static byte[] action(long position) {
    return numbered('A', position);
  }

  /** An action of partition 0's record that came out of turn, after the batches below an ID. */
  static byte[] lateAction(long nextBatch, long position) {
    return table('a', 16).putLong(nextBatch).putLong(position).array();
  }

  public static byte[] orderKey(ByteString hash) {
    return named('K', hash);
  }

  /** Lists the record of a deleted submission's key by the time of the delete. */
  public static byte[] freedKey(long wallMs, ByteString hash) {
    return table('k', 8 + hash.size()).putLong(wallMs).put(hash.toByteArray()).array();
  }

  /** A list of deleted single jobs' keys, which starts with that job's. */
  public static byte[] deletedKeys(long batch, int index) {
    return table('d', 12).putLong(batch).putInt(index).array();
  }

  public static ByteString hashInFreedKey(byte[] key) {
    return ByteString.copyFrom(key, 9, key.length - 9);
  }

  public static byte[] files(ByteString digest) {
    return named('F', digest);
  }

  public static byte[] filesUsers(ByteString digest) {
    return named('U', digest);
  }

  /** The record of a set of rows, and the start of the keys of its pages. */
  public static byte[] rows(ByteString id) {
    return named('R', id);
  }

  public static byte[] rowsPage(ByteString id, int page) {
    return ByteBuffer.allocate(id.size() + 5).put(rows(id)).putInt(page).array();
  }

  /** No page's number starts with this letter. */
  public static byte[] lengthBlock(ByteString id, int number) {
    return ByteBuffer.allocate(id.size() + 6).put(rows(id)).put((byte) 'l').putInt(number).array();
  }

  /** Nor with this one. The number is that of the first page whose rows it lists. */
  public static byte[] rowGroups(ByteString id, int page) {
    return ByteBuffer.allocate(id.size() + 6).put(rows(id)).put((byte) 'g').putInt(page).array();
  }

  public static byte[] combinations(ByteString id) {
    return ByteBuffer.allocate(id.size() + 2).put(rows(id)).put((byte) 'c').array();
  }

  public static byte[] unclaimedRows(ByteString id) {
    return named('T', id);
  }

  /** The first key after all that start with a prefix. */
  public static byte[] after(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xff) {
      length--;
    }
    byte[] next = Arrays.copyOf(prefix, length);
    next[length - 1]++;
    return next;
  }

  /** The number that a key ends with. */
  public static long lastNumber(byte[] key) {
    return Longs.fromByteArray(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }

  /** The index that a key ends with. */
  public static int lastIndex(byte[] key) {
    return ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
  }

  private static byte[] numbered(char table, long number) {
    return table(table, 8).putLong(number).array();
  }

  private static byte[] named(char table, ByteString name) {
    return table(table, name.size()).put(name.toByteArray()).array();
  }

  private static ByteBuffer table(char table, int more) {
    return ByteBuffer.allocate(1 + more).put((byte) table);
  }
}
