package squall.simulation.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import squall.api.FileSet;
import squall.api.Input;
import squall.api.Job;
import squall.core.model.ObjectName;
import squall.platform.sim.SimBucket;
import squall.server.store.Claims;

/**
 * Holds the store against what jobs show to their users, and not against the records that the
 * collector goes by.
 */
public final class ObjectRules {
  /** The store's own machines may differ by this much. */
  private static final int MARK_MARGIN_MS = 5_000;

  private final Trace trace;
  private final Truth truth;
  private final SimBucket bucket;
  private final List<String> jobs = new ArrayList<>();

  /** For dependants and backups, which need more than their own jobs show. */
  private final List<Set<String>> held = new ArrayList<>();

  public ObjectRules(Trace trace, Truth truth, SimBucket bucket) {
    this.trace = trace;
    this.truth = truth;
    this.bucket = bucket;
    bucket.beforeDelete(
        name -> {
          trace.count("objects collected", 1);
          trace.require(!needed().contains(name), Check.OBJECTS, "%s is needed, but went.", name);
        });
  }

  public void watch(Collection<String> ids) {
    jobs.addAll(ids);
  }

  /** Until the action that it gives is run. */
  public Runnable hold(Set<String> names) {
    held.add(names);
    return () -> held.remove(names);
  }

  /** What the watched jobs name just now. */
  public Set<String> named() {
    Set<String> names = new TreeSet<>();
    for (String id : jobs) {
      Job job = truth.job(id);
      names.add(job.getCheckpoint().getObject().getName());
      names.addAll(outputs(id));
      job.getSpec().getInputsList().stream()
          .map(Input::getFiles)
          .map(ObjectName::in)
          .forEach(names::addAll);
    }
    names.remove("");
    return names;
  }

  public List<String> outputs(String id) {
    return ObjectName.in(
        FileSet.newBuilder().addAllFiles(truth.job(id).getResult().getFilesList()).build());
  }

  private Set<String> needed() {
    Set<String> names = named();
    held.forEach(names::addAll);
    return names;
  }

  public void requireWhole() {
    needed().forEach(this::requireStored);
  }

  public void requireStored(String name) {
    trace.require(bucket.has(name), Check.OBJECTS, "%s is named, but is not in the store.", name);
  }

  /** When the store was last marked for a new branch, before which it may keep garbage. */
  public long lastBranchMs() {
    return bucket.names().stream()
        .filter(it -> it.contains("/branches/"))
        .mapToLong(it -> bucket.writtenMs(it) + MARK_MARGIN_MS)
        .max()
        .orElse(0);
  }

  /** Those of some objects on which no server that died has left a claim. */
  public List<String> unclaimed(List<String> names) {
    Set<String> stems = new TreeSet<>();
    for (String file : bucket.names()) {
      if (file.contains("/claims/") && bucket.hasOutlivedItsWriter(file)) {
        stems.addAll(bucket.text(file).lines().toList());
      }
    }
    return names.stream()
        .filter(it -> ObjectName.parse(it).map(Claims::stem).filter(stems::contains).isEmpty())
        .toList();
  }

  /** What was written after a time, with all uploads that were never finished. */
  public List<String> garbage(long afterMs) {
    Set<String> needed = needed();
    return Stream.concat(
            bucket.names().stream()
                .filter(it -> ObjectName.parse(it).isPresent() && !needed.contains(it))
                .filter(it -> bucket.writtenMs(it) > afterMs),
            bucket.unfinished().stream().map(it -> it.name() + ", unfinished"))
        .toList();
  }
}
