package squall.server.jobs.submit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Input;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.InputRuns;
import squall.core.model.JobId;
import squall.core.proto.BatchHeader;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.SourceRuns;
import squall.core.proto.SuccessorQuery;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Target;

/**
 * A rerun's {@code job:} inputs have the files that its tests had before, or a pass on one build
 * would clear a failure on another. If their source has been rerun since, the caller may mean the
 * new files, and must say which. It runs on the front's loop.
 *
 * @param indexes the rerun's
 * @param reuse the caller means the old files
 */
record KeptSources(Finder finder, BatchHeader rerun, RoaringBitmap indexes, boolean reuse) {
  private static final String SUPERSEDED =
      "These tests had their input %s from %s before that was rerun as %s, and a pass on one build"
          + " clears no failure on another. To test the new files, submit the jobs anew, or name"
          + " the new ones with --input. To test the old ones again, add --reuse (in the API,"
          + " `reuse`).";

  private static final String UNCERTAIN =
      "These tests had their input %s from %s, which was rerun as %s. Squall cannot tell which runs"
          + " to give them again, as they had different ones or ran before an upgrade, and a pass"
          + " on one build clears no failure on another. Rerun each build's tests apart, submit the"
          + " jobs anew, or name the files with --input.";

  /** Gives the rerun's header, which then names all whose files it is to get. */
  CompletableFuture<BatchHeader> check() {
    List<Input> inputs =
        rerun.getSpec().getInputsList().stream().filter(it -> !it.getJob().isEmpty()).toList();
    if (inputs.isEmpty()) {
      return completedFuture(rerun);
    }
    long original = rerun.getSweep().getRerunOf();
    BatchHeader.Builder tests = BatchHeader.newBuilder().setSpec(rerun.getSpec());
    tests
        .getSweepBuilder()
        .setRerunOf(original)
        .setIndexBitmap(Codecs.encode(indexes))
        .putAllOverrides(rerun.getSweep().getOverridesMap());
    return askAll(original, ObjectsQuery.newBuilder().setInherited(tests))
        .thenApply(Stream::toList)
        .thenCompose(
            parts ->
                Calls.all(inputs.stream().flatMap(it -> check(it, parts).stream()).toList())
                    .thenApply(_ -> withRelatives(parts)));
  }

  private BatchHeader withRelatives(List<ObjectsReply> parts) {
    BatchHeader.Builder header = rerun.toBuilder();
    parts.stream()
        .flatMap(it -> it.getSharesTestsWithList().stream())
        .distinct()
        .forEach(header.getSweepBuilder()::addSharesTestsWith);
    return header.build();
  }

  private List<CompletableFuture<Boolean>> check(Input input, List<ObjectsReply> parts) {
    Target source = Target.of(input.getJob(), finder.partitionCount());
    long sweep = source.batch();
    RoaringBitmap read = read(input, source);
    Map<Long, RoaringBitmap> byLastRun = new TreeMap<>();
    parts.stream()
        .flatMap(it -> it.getSourceRunsList().stream())
        .filter(runs -> runs.getSweep() == sweep && runs.getThrough() != 0)
        .forEach(
            runs ->
                byLastRun
                    .computeIfAbsent(runs.getThrough(), _ -> new RoaringBitmap())
                    .or(covered(runs, read)));
    List<CompletableFuture<Boolean>> checks = new ArrayList<>();
    RoaringBitmap hadNewer = new RoaringBitmap();
    for (var runs : List.copyOf(byLastRun.entrySet()).reversed()) {
      var query = SuccessorQuery.newBuilder().setSweep(sweep).setThrough(runs.getKey());
      checks.add(
          reuse
              ? refuseSuccessor(
                  input, query, RoaringBitmap.and(runs.getValue(), hadNewer), /* uncertain= */ true)
              : refuseSuccessor(input, query, runs.getValue(), /* uncertain= */ false));
      hadNewer.or(runs.getValue());
    }
    parts.stream()
        .flatMap(it -> Stream.ofNullable(it.getUnrecordedSinceMsMap().get(sweep)))
        .min(Long::compare)
        .map(
            sinceMs ->
                SuccessorQuery.newBuilder().setSweep(sweep).setThrough(sweep).setSinceMs(sinceMs))
        .ifPresent(query -> checks.add(refuseSuccessor(input, query, read, /* uncertain= */ true)));
    return checks;
  }

  private CompletableFuture<Boolean> refuseSuccessor(
      Input input, SuccessorQuery.Builder query, RoaringBitmap jobs, boolean uncertain) {
    if (jobs.isEmpty()) {
      return completedFuture(true);
    }
    query.setJobs(Codecs.encode(jobs));
    return askAll(query.getSweep(), ObjectsQuery.newBuilder().setSuccessor(query))
        .thenApply(
            replies -> {
              long newer = replies.mapToLong(ObjectsReply::getSuccessor).max().orElse(0);
              if (newer != 0) {
                throw INVALID.because(
                    (uncertain ? UNCERTAIN : SUPERSEDED)
                        .formatted(
                            quote(input.getName()), input.getJob(), BatchIds.sweepText(newer)));
              }
              return true;
            });
  }

  /** The jobs of its source that an input reads, or ALL. A path in a sweep begins with an index. */
  private RoaringBitmap read(Input input, Target source) {
    JobId job = source.job();
    String folder = Splitter.on('/').splitToList(input.getPath()).getFirst();
    Integer index = job == null ? Ints.tryParse(folder) : Integer.valueOf(job.index());
    if (index != null) {
      return RoaringBitmap.bitmapOf(index);
    }
    return folder.equals("{index}") ? indexes : RoaringBitmap.bitmapOf(InputRuns.ALL);
  }

  /** Those of them whose runs are these. */
  private static RoaringBitmap covered(SourceRuns runs, RoaringBitmap read) {
    return switch (runs.getEvent()) {
      case InputRuns.ALL -> read;
      case InputRuns.EACH -> RoaringBitmap.and(read, Codecs.bitmap(runs.getJobs()));
      default -> RoaringBitmap.and(read, RoaringBitmap.bitmapOf(runs.getEvent()));
    };
  }

  private CompletableFuture<Stream<ObjectsReply>> askAll(long sweep, ObjectsQuery.Builder query) {
    Query sent = Query.newBuilder().setObjects(query).build();
    return Calls.all(
            Target.holders(sweep, finder.partitionCount()).stream()
                .map(partition -> finder.partitions().query(partition, sent))
                .toList())
        .thenApply(replies -> replies.stream().map(QueryReply::getObjects));
  }
}
