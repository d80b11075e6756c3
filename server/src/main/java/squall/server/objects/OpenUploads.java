package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.FORBIDDEN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import squall.api.Input;
import squall.api.StoreNeeds;
import squall.core.model.BatchIds;
import squall.core.model.ObjectName;
import squall.core.proto.BatchHeader;
import squall.core.proto.NewBatch;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.Ruling;
import squall.core.proto.Submit;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.jobs.input.References;
import squall.server.store.PartitionRecords;

/**
 * Keeps uploads of inputs from lapsing, until a submission has named them. It runs on the front's
 * loop.
 */
public record OpenUploads(FrontParts parts) {
  /**
   * Refuses a submission that needs a store if there is none, and one whose inputs may have been
   * collected. Otherwise they stay for minutes, which is far longer than it may wait for the log.
   */
  public <T> CompletableFuture<T> around(
      Submit submit, String by, Supplier<CompletableFuture<T>> save) {
    List<BatchHeader> headers = new ArrayList<>(0);
    for (NewBatch batch : submit.getBatchesList()) {
      if (StoreNeeds.any(batch.getHeader().getSpec())) {
        headers.add(batch.getHeader());
      }
    }
    if (headers.isEmpty()) {
      return save.get();
    }
    List<ObjectName.Uploaded> objects = headers.stream().flatMap(OpenUploads::uploadedIn).toList();
    long rerunOf = headers.getFirst().getSweep().getRerunOf();
    return parts
        .store()
        .current()
        .thenCompose(_ -> parts.store().places(objects.stream().map(ObjectName::cluster).toList()))
        .thenCompose(
            _ ->
                Calls.all(
                    objects.stream()
                        .map(ObjectName.Uploaded::upload)
                        .distinct()
                        .map(
                            upload ->
                                rerunOf == 0 ? keep(upload, by) : keepForRerun(upload, by, rerunOf))
                        .toList()))
        .thenCompose(
            kept ->
                kept.contains(true)
                    ? parts
                        .store()
                        .claims()
                        .around(objects, new PartitionRecords(parts.partitions()), save, _ -> true)
                    : save.get());
  }

  CompletableFuture<Boolean> keep(String upload, String by) {
    PartitionRecords records = new PartitionRecords(parts.partitions());
    return records
        .order(records.homeOf(upload), ObjectsOrder.newBuilder().setKeepUpload(upload), by)
        .thenCompose(
            ruling -> {
              if (ruling == Ruling.RULING_ACCEPTED) {
                return completedFuture(true);
              }
              return failedFuture(
                  ruling == Ruling.RULING_FORBIDDEN
                      ? FORBIDDEN.because("That upload of inputs is another token's.")
                      : CONFLICT.because(
                          "That upload of inputs has lapsed, since no call named it for minutes."
                              + " Upload the files again."));
            });
  }

  /**
   * Gives false if its original has it, and so keeps it. The partition refuses a rerun once that
   * has gone.
   */
  private CompletableFuture<Boolean> keepForRerun(String upload, String by, long original) {
    PartsQuery.Builder header = PartsQuery.newBuilder().addBatches(original).setHeader(true);
    return parts
        .partitions()
        .query(BatchIds.home(original), Query.newBuilder().setParts(header).build())
        .thenCompose(
            reply ->
                uploadedIn(reply.getParts(0).getHeader()).anyMatch(it -> it.upload().equals(upload))
                    ? completedFuture(false)
                    : keep(upload, by));
  }

  private static Stream<ObjectName.Uploaded> uploadedIn(BatchHeader header) {
    return header.getSpec().getInputsList().stream()
        .map(Input::getFiles)
        .flatMap(files -> ObjectName.in(files).stream())
        .map(name -> (ObjectName.Uploaded) References.parse(name));
  }
}
