package squall.server.jobs.submit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.After;
import squall.api.JobSpec;
import squall.api.StoreNeeds;
import squall.api.Token;
import squall.server.jobs.input.Specs;

/**
 * Splits single jobs into settings that they share and what is each one's own: its command, name,
 * tags and some variables. It learns which variables are shared from the jobs that it sees. Any
 * split gives the same job, so servers need not agree. Any thread may use it.
 */
final class SharedSettings {
  private static final int CACHE_BYTES = 16 << 20;

  /** What text takes in the heap for each of its bytes, in all the forms that are kept. */
  private static final int HEAP_FOR_A_BYTE = 5;

  private static final int HEAP_FOR_SETTINGS = 1_000;

  /** Variables are not worth sharing for less. */
  private static final int WORTHWHILE_BYTES = 256;

  /** How many harnesses can take turns in one queue, with one token. */
  private static final int KEPT = 4;

  /** The settings have been checked, and what is the job's own has not. */
  record Split(Settings settings, JobSpec own) {}

  /** Jobs that differ only in what may be their own. */
  private record Key(String token, ByteString rest) {}

  /**
   * What is known of such jobs. Both lists have the newest first.
   *
   * @param bare shares no variables, and so suits them all
   * @param misfits the variables of jobs that shared too little
   */
  private record Known(Settings bare, List<Settings> richer, List<Variables> misfits) {
    int weigh(Key key) {
      long bytes = (2L + richer.size()) * (key.rest.size() + HEAP_FOR_SETTINGS / HEAP_FOR_A_BYTE);
      for (Variables variables : candidates()) {
        bytes += variables.size();
      }
      return Ints.saturatedCast(HEAP_FOR_A_BYTE * bytes);
    }

    /** Settings come first, so that a variable which changes now and then soon drops out. */
    Iterable<Variables> candidates() {
      return Iterables.concat(Lists.transform(richer, settings -> settings.variables), misfits);
    }
  }

  private final Cache<Key, Known> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHE_BYTES)
          .<Key, Known>weigher((key, known) -> known.weigh(key))
          .build();

  /**
   * Null for a job that needs a batch to itself. Refuses settings that are not valid, or that the
   * token may not use.
   */
  @Nullable Split split(JobParts job, Token token) {
    Key key = new Key(token.getName(), job.rest());
    Known known = cache.getIfPresent(key);
    if (known == null) {
      JobSpec rest = JobParts.parse(job.rest());
      if (needsOwnBatch(rest)) {
        return null;
      }
      JobSpec complete = PlainJobs.settings(rest, "", token).build();
      known = new Known(new Settings(complete, Variables.NONE, token), List.of(), List.of());
      cache.put(key, known);
    }
    Specs.checkRights(known.bare.header.getSpec(), token);
    Variables all = job.variables();
    Settings best = known.bare;
    Variables own = all;
    for (Settings settings : known.richer) {
      int left = all.size() - settings.variables.size();
      Variables others = left >= 0 && left < own.size() ? all.without(settings.variables) : own;
      if (left < own.size() && others.size() == left) {
        best = settings;
        own = others;
      }
    }
    if (own.size() > WORTHWHILE_BYTES) {
      best = improve(key, known, best, all, token);
      own = all.without(best.variables);
    }
    return new Split(best, JobParts.parse(job.ownWith(own)));
  }

  /**
   * A partition frees dependants, checkpoints and objects by the batch. A single job also skips the
   * look-ups of the {@link Intake}, so it must name nothing that needs one.
   */
  private static boolean needsOwnBatch(JobSpec job) {
    return !After.of(job).isEmpty()
        || !job.getAfterEach().isEmpty()
        || job.getKeepCheckpoint()
        || StoreNeeds.any(job)
        || StoreNeeds.forResult(job)
        || !job.getNotify().isEmpty();
  }

  /** New settings must share half as much again, or each run of like jobs would get its own. */
  private Settings improve(Key key, Known known, Settings best, Variables all, Token token) {
    for (Variables other : known.candidates()) {
      Variables common = all.inCommonWith(other);
      if (common.size() >= best.variables.size() * 3L / 2 + WORTHWHILE_BYTES) {
        Settings better = new Settings(best.header.getSpec(), common, token);
        cache.put(key, new Known(known.bare, withFirst(better, known.richer), List.of()));
        return better;
      }
    }
    cache.put(key, new Known(known.bare, known.richer, withFirst(all, known.misfits)));
    return best;
  }

  private static <T> List<T> withFirst(T newest, List<T> others) {
    return Stream.concat(Stream.of(newest), others.stream()).limit(KEPT).toList();
  }
}
