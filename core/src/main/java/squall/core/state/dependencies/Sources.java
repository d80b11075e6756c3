package squall.core.state.dependencies;

import static squall.core.model.InputRuns.EACH;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;
import squall.core.model.Codecs;
import squall.core.model.Footprints;
import squall.core.proto.SourceRuns;

/**
 * Which runs one batch's {@code job:} inputs mean. That is settled once, when a job is freed, so
 * each of its attempts gets the files on which its prerequisite was judged.
 */
public final class Sources {
  private record Key(long sweep, int event, long through) {}

  /** With {@code EACH}, the jobs that have those runs. Otherwise all have, and the set is empty. */
  private final Map<Key, RoaringBitmap> runs = new LinkedHashMap<>();

  public Sources(List<SourceRuns> stored) {
    stored.forEach(this::add);
  }

  /** What is settled stays as it is. */
  void add(SourceRuns given) {
    add(
        new Key(given.getSweep(), given.getEvent(), given.getThrough()),
        Codecs.bitmap(given.getJobs()));
  }

  /** A run of the same tests goes by the same runs as the ones before it. */
  void inherit(Sources from, long sweep, int event, RoaringBitmap jobs) {
    from.runs.forEach(
        (key, theirs) -> {
          if (key.sweep == sweep && key.event == event) {
            add(key, RoaringBitmap.and(jobs, theirs));
          }
        });
  }

  private void add(Key key, RoaringBitmap jobs) {
    for (var known : runs.entrySet()) {
      if (known.getKey().sweep == key.sweep && known.getKey().event == key.event) {
        if (key.event != EACH) {
          return;
        }
        jobs.andNot(known.getValue());
      }
    }
    if (key.event != EACH || !jobs.isEmpty()) {
      runs.computeIfAbsent(key, _ -> new RoaringBitmap()).or(jobs);
    }
  }

  public List<SourceRuns> encode() {
    return runs.entrySet().stream()
        .map(it -> encode(it.getKey()).setJobs(Codecs.encode(it.getValue().clone())).build())
        .toList();
  }

  /** Those of one job, with its index in place of {@code EACH}. */
  public List<SourceRuns> of(int index) {
    return runs.entrySet().stream()
        .filter(it -> it.getKey().event != EACH || it.getValue().contains(index))
        .map(Map.Entry::getKey)
        .map(key -> encode(key).setEvent(key.event == EACH ? index : key.event).build())
        .toList();
  }

  public long footprint() {
    return runs.values().stream()
        .mapToLong(jobs -> Footprints.INDEX_SET + Footprints.of(jobs))
        .sum();
  }

  private static SourceRuns.Builder encode(Key key) {
    return SourceRuns.newBuilder().setSweep(key.sweep).setEvent(key.event).setThrough(key.through);
  }
}
