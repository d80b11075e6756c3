package squall.core.state;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.model.EntryLayout;
import squall.core.model.JobId;
import squall.core.proto.Ended;
import squall.core.proto.JournalBlock;
import squall.core.proto.JournalRun;
import squall.core.proto.StateCheck;
import squall.core.proto.Totals;
import squall.core.proto.Verdict;
import squall.core.state.batch.Batch;
import squall.core.state.running.Started;

/**
 * Lets replicas find out that they differ. At an entry with a {@link StateCheck} each hashes its
 * totals, every lease that has moved since the last check, and a few ended jobs as it has stored
 * them. The next check carries the leader's hash. Nothing that depends on when a replica saved,
 * restarted or was upgraded may go in.
 */
public final class StateHashes {
  /** Whether this replica's state after an entry was that of the leader named. */
  public record Comparison(String leader, long index, boolean equal) {}

  private static final int JOBS_IN_SAMPLE = 32;
  private static final int BYTES_IN_SAMPLE = 256 << 10;

  /** Each costs several reads of the store, which every replica makes at the same moment. */
  private static final int BATCHES_IN_SAMPLE = 4;

  /** Every other sample is from this many of the jobs that ended last. */
  private static final int RECENT_JOBS = 10_000;

  private final State state;

  /** It has seen every move since the last check, which a replica that has just opened has not. */
  private boolean sawAllMoves;

  /** The entry at which the hash was taken, or 0. */
  private long index;

  private long hash;

  public StateHashes(State state) {
    this.state = state;
  }

  /** What a job adds to the sum of moves. It is on the path of every renewal. */
  static long ofMove(Started job) {
    long hash = HashCommon.murmurHash3(job.batchId() + job.index);
    hash = hash * 31 + job.index;
    hash = hash * 31 + job.epoch();
    hash = hash * 31 + job.priority();
    hash = hash * 31 + job.losses();
    hash = hash * 31 + job.failures();
    hash = hash * 31 + job.excuses();
    hash = hash * 31 + job.heldBeforeMs();
    hash = hash * 31 + job.startedClockMs();
    hash = hash * 31 + job.checkpointSequence();
    hash = hash * 31 + job.checkpointCrc();
    return HashCommon.murmurHash3(hash);
  }

  /** For a leader to propose. */
  public StateCheck.Builder nextCheck() {
    return StateCheck.newBuilder().setHashedAt(index).setHash(hash);
  }

  /** Null if this replica has no hash of the entry that the leader's is of. */
  public @Nullable Comparison check(StateCheck check) {
    Comparison comparison =
        index != 0 && index == check.getHashedAt()
            ? new Comparison(check.getLeader(), index, hash == check.getHash())
            : null;
    Hasher hasher = Hashing.murmur3_128().newHasher().putLong(state.transitions.takeMoves());
    addTotals(hasher);
    addSample(hasher, check.getSeed());
    hash = hasher.hash().asLong();
    index = sawAllMoves ? state.now.index : 0;
    sawAllMoves = true;
    return comparison;
  }

  private void addTotals(Hasher hasher) {
    Totals totals = state.queues.totals();
    hasher
        .putLong(totals.getSubmitted())
        .putLong(totals.getEnded())
        .putLong(totals.getRequeued())
        .putBoolean(totals.getBraked())
        .putInt(state.transitions.started())
        .putLong(state.now.clockMs)
        .putLong(state.now.branch.getSeed())
        .putLong(state.lastBatch)
        .putLong(state.actions)
        .putLong(state.outbox.nextSequence())
        .putLong(state.completions.end());
  }

  /** The journal picks them, as a scan of batches could meet any number of deleted ones. */
  private void addSample(Hasher hasher, long seed) {
    long end = state.completions.end();
    if (end == 0) {
      return;
    }
    long among = seed < 0 ? end : Math.min(end, RECENT_JOBS);
    long from = Math.max(0, end - 1 - Math.floorMod(seed, among));
    List<JobId> jobs = new ArrayList<>();
    state.completions.read(from, block -> list(block, from, jobs));
    Set<Long> batches = new HashSet<>();
    long bytes = 0;
    for (int i = 0; i < jobs.size() && bytes < BYTES_IN_SAMPLE; i++) {
      JobId job = jobs.get(i);
      Batch batch = state.batches.find(job.batch());
      if (batch != null && !batch.hasDeleted(job.index())) {
        if (batches.add(batch.id) && batches.size() > BATCHES_IN_SAMPLE && state.now.format >= 9) {
          return;
        }
        hasher.putLong(job.batch()).putInt(job.index());
        bytes += addEnded(hasher, batch, job.index());
      }
    }
  }

  /** Adds the block's jobs from a position on, and returns whether the sample has room for more. */
  private static boolean list(JournalBlock block, long from, List<JobId> jobs) {
    long position = block.getFirstPosition();
    for (JournalRun run : block.getRunsList()) {
      RoaringBitmap many = run.getBitmap().isEmpty() ? null : Codecs.bitmap(run.getBitmap());
      int size = many == null ? run.getIndexesCount() : many.getCardinality();
      int first = Math.clamp(from - position, 0, size);
      for (int place = first; place < size && jobs.size() < JOBS_IN_SAMPLE; place++) {
        int index = many == null ? run.getIndexes(place) : many.select(place);
        jobs.add(new JobId(run.getBatch(), index));
      }
      position += size;
      if (jobs.size() == JOBS_IN_SAMPLE) {
        return false;
      }
    }
    return true;
  }

  /** Returns about how many bytes it read. */
  private long addEnded(Hasher hasher, Batch batch, int index) {
    hasher
        .putInt(batch.total)
        .putInt(batch.ended)
        .putInt(batch.running)
        .putBoolean(batch.succeeded.contains(index))
        .putBoolean(batch.failed.contains(index));
    long bytes = add(hasher, batch.spec().toByteString());
    for (String value : state.rows.of(batch, index)) {
      bytes += add(hasher, ByteString.copyFromUtf8(value));
    }
    Ended record = state.records.find(batch.id, index);
    if (record == null) {
      return bytes;
    }
    Verdict verdict = record.getVerdict();
    hasher
        .putInt(record.getEpoch())
        .putInt(record.getEarlierCount())
        .putLong(record.getStartedMs())
        .putLong(record.getTookMs())
        .putInt(verdict.getOutcomeValue())
        .putInt(verdict.getExitCode());
    return bytes
        + add(hasher, record.getWorkerBytes())
        + add(hasher, verdict.getOutput())
        + add(hasher, verdict.getData());
  }

  private static int add(Hasher hasher, ByteString bytes) {
    hasher.putInt(EntryLayout.checksum(bytes));
    return bytes.size();
  }
}
