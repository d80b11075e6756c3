package squall.rig.check;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import squall.rig.scenario.Seeds;

/**
 * Every job's history, by a 64-bit hash of its ID. A packed job takes 21 to 43 bytes. The table is
 * in shards so that growing it never stalls the checker or doubles its memory.
 */
final class JobTable {
  private static final int SHARD_BITS = 8;

  private static final class Shard {
    final Long2ObjectOpenHashMap<JobHistory> whole = new Long2ObjectOpenHashMap<>();
    final Long2LongOpenHashMap packed = new Long2LongOpenHashMap();
  }

  private final Shard[] shards =
      Stream.generate(Shard::new).limit(1 << SHARD_BITS).toArray(Shard[]::new);

  /** Keeps the compiler from dropping the reads of {@link #fetch}. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  /**
   * Brings a few jobs into the processor's cache. A job is four dependent reads away, and in a
   * large run each misses. Taken a step at a time for many jobs, those waits overlap.
   */
  void fetch(List<String> ids) {
    long[] keys = new long[ids.size()];
    Arrays.setAll(keys, i -> Seeds.of(ids.get(i)));
    JobHistory[] found = new JobHistory[keys.length];
    for (int i = 0; i < keys.length; i++) {
      found[i] = shard(keys[i]).whole.get(keys[i]);
    }
    long sum = 0;
    for (int i = 0; i < keys.length; i++) {
      if (found[i] == null) {
        sum += shard(keys[i]).packed.get(keys[i]);
      } else {
        sum += found[i].stage;
      }
    }
    for (JobHistory job : found) {
      sum +=
          job == null || job.attempts == null ? 0 : job.attempts.epoch + job.attempts.savedSequence;
    }
    fetched = sum;
  }

  /** Lets an action read and change a job's history, which is blank if the job is new. */
  void update(String id, Consumer<JobHistory> action) {
    long key = Seeds.of(id);
    Shard shard = shard(key);
    JobHistory whole = shard.whole.get(key);
    long word = whole == null ? shard.packed.get(key) : 0;
    JobHistory job =
        whole != null ? whole : word != 0 ? JobHistory.unpack(id, word) : new JobHistory(id);
    action.accept(job);
    if (job.packs()) {
      shard.packed.put(key, job.pack());
      if (whole != null) {
        shard.whole.remove(key);
      }
    } else if (whole == null) {
      // A packed word may stay behind. It is hidden now, and replaced when the job packs again.
      shard.whole.put(key, job);
    }
  }

  private Shard shard(long key) {
    return shards[(int) (key >>> (Long.SIZE - SHARD_BITS))];
  }

  /** Visits the jobs that are not packed, which include all that are in any way odd. */
  void forEachWhole(Consumer<JobHistory> action) {
    for (Shard shard : shards) {
      shard.whole.values().forEach(action);
    }
  }
}
