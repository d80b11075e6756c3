package squall.server.jobs.submit;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.After;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.IndexRanges;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.Submit;
import squall.core.proto.SweepDefinition;
import squall.server.call.Calls;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.Indexes;
import squall.server.jobs.find.Outcomes;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.FileSettings;

/** Checks what a submission is to wait for. It runs on the front's loop. */
record Dependencies(Finder finder) {
  /**
   * Refuses what does not exist. All that it accepts has been seen in all its partitions. What a
   * rerun inherits was seen before, and may have been deleted since, which leaves its verdict.
   */
  CompletableFuture<Submit> check(Submit submit) {
    List<String> ids = new ArrayList<>();
    for (NewBatch batch : submit.getBatchesList()) {
      checkEach(batch.getHeader());
      ids.addAll(ids(batch.getHeader().getSpec()));
    }
    if (ids.isEmpty()) {
      return completedFuture(submit);
    }
    Checks.atMost("Dependencies in a submission", ids.size(), Limits.DEPENDENCIES);
    BatchHeader first = submit.getBatches(0).getHeader();
    CompletableFuture<?> found =
        first.getSweep().getRerunOf() != 0
            ? completedFuture(true)
            : checkExist(ids).thenCompose(_ -> checkIndexes(first));
    return found.thenCompose(_ -> checkSources(submit)).thenApply(_ -> submit);
  }

  private CompletableFuture<?> checkExist(List<String> ids) {
    return Outcomes.read(finder, ids.stream().distinct().toList())
        .thenAccept(
            outcomes -> {
              for (String id : ids) {
                if (!outcomes.containsKey(id)) {
                  throw INVALID.because(
                      "It is to run after %s, but no job or sweep has that ID."
                          .formatted(quote(id)));
                }
              }
            });
  }

  /** It only spares the wait for an input that would be found missing, so a few are enough. */
  private CompletableFuture<?> checkSources(Submit submit) {
    return Calls.all(
        submit.getBatchesList().stream()
            .flatMap(batch -> batch.getHeader().getSpec().getInputsList().stream())
            .map(Input::getJob)
            .filter(source -> !source.isEmpty())
            .distinct()
            .limit(Limits.INPUTS)
            .map(this::checkSource)
            .toList());
  }

  private CompletableFuture<Boolean> checkSource(String id) {
    return finder
        .spec(Target.of(id, finder.partitionCount()))
        .handle(
            (source, deleted) -> {
              if (deleted == null
                  && source.getOutputsCount() + source.getOutputsOnFailureCount() == 0) {
                throw INVALID.because(
                    "An input is to come from %s, which stores no files. Submit that with --output."
                        .formatted(id));
              }
              return true;
            });
  }

  private static List<String> ids(JobSpec job) {
    List<String> ids = new ArrayList<>(0);
    After.of(job).forEach(after -> ids.add(after.id()));
    if (!job.getAfterEach().isEmpty()) {
      ids.add(job.getAfterEach());
    }
    return ids;
  }

  private void checkEach(BatchHeader header) {
    String other = header.getSpec().getAfterEach();
    if (!other.isEmpty() && !header.hasSweep()) {
      throw INVALID.because(
          "`after_each` pairs jobs by index, so it is only for a sweep. Give it indexes or rows, or"
              + " use `after`.");
    }
    if (!other.isEmpty() && BatchIds.parseSweep(other, finder.partitionCount()).isEmpty()) {
      throw INVALID.because(
          "`after_each` is %s, but no sweep has that ID. To wait for one job, use `after`."
              .formatted(quote(other)));
    }
  }

  /** A sweep's indexes never change, which makes a read enough. */
  private CompletableFuture<?> checkIndexes(BatchHeader header) {
    String other = header.getSpec().getAfterEach();
    if (other.isEmpty()) {
      return completedFuture(true);
    }
    SweepDefinition sweep = header.getSweep();
    RoaringBitmap own =
        sweep.getIndexes().isEmpty()
            ? Codecs.bitmap(sweep.getIndexBitmap())
            : IndexRanges.parse(sweep.getIndexes());
    return checkIndexes(other, own);
  }

  private CompletableFuture<?> checkIndexes(String other, RoaringBitmap own) {
    return Indexes.select(finder, Target.of(other, finder.partitionCount()))
        .thenAccept(
            theirs -> {
              RoaringBitmap lacking = RoaringBitmap.andNot(own, theirs);
              if (!lacking.isEmpty()) {
                throw INVALID.because(
                    ("Each job is to run after the one with its index in %s, which lacks %d of"
                            + " those indexes. The first is %d. Leave them out.")
                        .formatted(other, lacking.getCardinality(), lacking.first()));
              }
            });
  }

  /**
   * A rerun's settings. It waits for all that its original did, so that it starts only if that has
   * passed by now, but for the sources of inputs that it has replaced.
   */
  CompletableFuture<JobSpec> forRerun(JobSpec original, JobSpec rerun, RoaringBitmap indexes) {
    Set<String> replaced = Sets.difference(sources(original), sources(rerun));
    JobSpec.Builder job =
        rerun.toBuilder().clearAfter().clearAfterAny().clearAfterAll().clearAfterEnded();
    for (After after : After.of(original)) {
      if (replaced.contains(after.id())) {
        replacementsOf(after.id(), original, rerun)
            .map(Input::getJob)
            .filter(source -> after.anyEnd() && !source.isEmpty())
            .forEach(job::addAfterEnded);
      } else if (after.anyEnd()) {
        job.addAfterEnded(after.id());
      } else {
        job.addAfterAll(after.id());
      }
    }
    if (replaced.contains(original.getAfterEach())) {
      job.setAfterEach(newPartner(original, rerun));
    }
    String partner = job.getAfterEach();
    return checkExist(List.copyOf(Sets.difference(sources(rerun), sources(original))))
        .thenCompose(
            _ ->
                partner.isEmpty() || partner.equals(original.getAfterEach())
                    ? completedFuture(true)
                    : checkIndexes(partner, indexes).thenApply(_ -> true))
        .thenApply(_ -> FileSettings.awaitSources(job, rerun.getInputsList()).build());
  }

  /** The sweep that is read index by index in place of the original's {@code after_each}, or "". */
  private String newPartner(JobSpec original, JobSpec rerun) {
    return replacementsOf(original.getAfterEach(), original, rerun)
        .filter(FileSettings::isByIndex)
        .map(Input::getJob)
        .filter(source -> BatchIds.parseSweep(source, finder.partitionCount()).isPresent())
        .findFirst()
        .orElse("");
  }

  private static Stream<Input> replacementsOf(String source, JobSpec original, JobSpec rerun) {
    return IntStream.range(0, original.getInputsCount())
        .filter(place -> original.getInputs(place).getJob().equals(source))
        .mapToObj(rerun::getInputs);
  }

  private static Set<String> sources(JobSpec job) {
    return job.getInputsList().stream()
        .map(Input::getJob)
        .filter(source -> !source.isEmpty())
        .collect(toImmutableSet());
  }
}
