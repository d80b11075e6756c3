package squall.server.objects;

import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.NOT_FOUND;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;
import static squall.server.jobs.input.Checks.quote;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import squall.api.ResolveInputReply;
import squall.api.ResolveInputRequest;
import squall.core.model.BatchIds;
import squall.core.model.InputRuns;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.OutputsQuery;
import squall.server.jobs.find.Target;
import squall.server.store.PartitionRecords;

/** Finds the outputs that a running job takes as an input, one partition after another. */
record JobInputs(PartitionRecords records) {
  /** A place among the source's partitions, and an index there. */
  private static final Pattern CURSOR = Pattern.compile("(\\d{1,4}):(\\d{1,10})");

  private static final long END = 1L << 31;

  /** Checks the request, on any thread, and returns what the loop is to do. */
  Supplier<CompletableFuture<ResolveInputReply>> resolve(ResolveInputRequest request) {
    Target source = Target.of(request.getSource(), records.count());
    JobId job = source.job();
    List<Integer> partitions = source.partitions();
    Matcher cursor = CURSOR.matcher(request.getCursor().isEmpty() ? "0:0" : request.getCursor());
    if (!cursor.matches()
        || Integer.parseInt(cursor.group(1)) >= partitions.size()
        || Long.parseLong(cursor.group(2)) >= END) {
      throw INVALID.because("That is not the `cursor` of a page. Give none to begin.");
    }
    int place = Integer.parseInt(cursor.group(1));
    OutputsQuery.Builder outputs =
        OutputsQuery.newBuilder()
            .setBatch(source.batch())
            .setFrom(job == null ? Long.parseLong(cursor.group(2)) : job.index())
            .setTo(job == null ? END : job.index() + 1L);
    return () ->
        Downloads.readable(records, request.getJobId(), request.getEpoch())
            .thenCompose(
                allowed -> {
                  if (!allowed.getSourcesList().contains(ObjectName.outputsOf(source.batch()))) {
                    throw FORBIDDEN.because(
                        "No input of this job comes from " + quote(source.id()) + ".");
                  }
                  int event = job == null ? InputRuns.ALL : job.index();
                  outputs.setThrough(
                      InputRuns.through(allowed.getSourceRunsList(), source.batch(), event));
                  outputs.setUnsettled(
                      allowed.getSourceRunsList().stream()
                          .noneMatch(it -> it.getSweep() == source.batch()));
                  outputs.setPassed(
                      allowed.getPassedList().contains(source.id())
                          || allowed.getPassedList().contains(BatchIds.sweepText(source.batch())));
                  return records.ask(
                      partitions.get(place), ObjectsQuery.newBuilder().setOutputs(outputs));
                })
            .thenApply(found -> page(source, place, found));
  }

  /** A part of a source is never given as if it were the whole. */
  private static ResolveInputReply page(Target source, int place, ObjectsReply found) {
    if (found.getMissing()) {
      throw NOT_FOUND.because("The outputs of " + source.id() + " are gone, or it never had any.");
    }
    if (found.getUnfinished()) {
      throw UNAVAILABLE.because(source.id() + " has not ended. Ask again.");
    }
    if (found.getLostRuns()) {
      throw NOT_FOUND.because(
          ("The runs of %s that this job waited for no longer stand, as after a loss, so some of"
                  + " its outputs would be missing. Make it pass again, and submit this job anew.")
              .formatted(source.id()));
    }
    ResolveInputReply.Builder page =
        ResolveInputReply.newBuilder().setMayBeEmpty(found.getMayBeEmpty());
    new TreeMap<>(found.getFilesMap())
        .forEach(
            (index, files) ->
                page.addSourcesBuilder()
                    .setFolder(source.job() == null ? index.toString() : "")
                    .setFiles(files));
    if (found.getNext() != 0) {
      page.setCursor(place + ":" + found.getNext());
    } else if (place + 1 < source.partitions().size()) {
      page.setCursor((place + 1) + ":0");
    }
    return page.build();
  }
}
