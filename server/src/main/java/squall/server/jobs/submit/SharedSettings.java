package squall.server.jobs.submit;

import static java.util.Comparator.comparingLong;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import squall.api.JobSpec;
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

  /** {@code own} has been checked, but for its command. */
  record Split(Settings settings, JobSpec own) {}

  /** Jobs that differ only in what may be their own. */
  private record Key(String token, ByteString rest) {}

  /**
   * What is known of such jobs. Both lists have the newest first.
   *
   * @param bare shares no variables, and so suits them all
   * @param misfits the variables of jobs that shared too little
   */
  private record Known(Settings bare, List<Settings> richer, List<Map<String, String>> misfits) {
    int weigh(Key key) {
      long bytes = (2L + richer.size()) * (key.rest.size() + HEAP_FOR_SETTINGS / HEAP_FOR_A_BYTE);
      for (Map<String, String> variables : candidates()) {
        bytes += Settings.bytes(variables);
      }
      return Ints.saturatedCast(HEAP_FOR_A_BYTE * bytes);
    }

    /** Settings come first, so that a variable which changes now and then soon drops out. */
    Iterable<Map<String, String>> candidates() {
      return Iterables.concat(Lists.transform(richer, settings -> settings.env), misfits);
    }
  }

  private final Cache<Key, Known> cache =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHE_BYTES)
          .<Key, Known>weigher((key, known) -> known.weigh(key))
          .build();

  /** Refuses a job that is not valid, or that the token may not submit. */
  Split split(JobSpec job, Token token) {
    Map<String, String> env = job.getEnvMap();
    JobSpec rest = job.toBuilder().clearCommand().clearName().clearTags().clearEnv().build();
    Key key = new Key(token.getName(), rest.toByteString());
    Known known = cache.getIfPresent(key);
    if (known == null) {
      known = new Known(new Settings(rest, Map.of(), token), List.of(), List.of());
      cache.put(key, known);
    }
    Settings settings =
        known.richer.stream()
            .filter(it -> it.suit(env))
            .max(comparingLong(it -> it.envBytes))
            .orElse(known.bare);
    Specs.checkRights(settings.header.getSpec(), token);
    if (Settings.bytes(env) - settings.envBytes > WORTHWHILE_BYTES) {
      settings = improve(key, known, settings, rest, env, token);
    }
    JobSpec.Builder own =
        JobSpec.newBuilder()
            .addAllCommand(job.getCommandList())
            .setName(job.getName())
            .putAllTags(job.getTagsMap());
    for (var variable : env.entrySet()) {
      if (!settings.env.containsKey(variable.getKey())) {
        own.putEnv(variable.getKey(), variable.getValue());
      }
    }
    Split split = new Split(settings, own.build());
    Specs.checkOwn(split.own, settings.header.getSpec().getSecretsList());
    return split;
  }

  /** New settings must share half as much again, or each run of like jobs would get its own. */
  private Settings improve(
      Key key, Known known, Settings best, JobSpec rest, Map<String, String> env, Token token) {
    for (Map<String, String> other : known.candidates()) {
      Map<String, String> common =
          Maps.filterEntries(env, it -> it.getValue().equals(other.get(it.getKey())));
      if (Settings.bytes(common) >= best.envBytes * 3 / 2 + WORTHWHILE_BYTES) {
        Settings better = new Settings(rest, common, token);
        cache.put(key, new Known(known.bare, withFirst(better, known.richer), List.of()));
        return better;
      }
    }
    Map<String, String> misfit = new LinkedHashMap<>(env);
    cache.put(key, new Known(known.bare, known.richer, withFirst(misfit, known.misfits)));
    return best;
  }

  private static <T> List<T> withFirst(T newest, List<T> others) {
    return Stream.concat(Stream.of(newest), others.stream()).limit(KEPT).toList();
  }
}
