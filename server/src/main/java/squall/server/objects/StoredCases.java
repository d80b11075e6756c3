package squall.server.objects;

import static squall.server.call.Refusal.Kind.CONFLICT;

import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import squall.api.Case;
import squall.api.CaseCounts;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.Job;
import squall.api.ObjectRef;
import squall.server.FrontParts;
import squall.server.store.BucketLink;
import squall.server.store.ObjectStore;

/** Reads all of a result's test cases, from the store if they are there. For the front's loop. */
public record StoredCases(FrontParts parts) {
  public CompletableFuture<List<Case>> of(Job job) {
    CaseReport report = job.getResult().getReport();
    if (!report.hasList()) {
      return CaseReports.isWhole(report)
          ? CompletableFuture.completedFuture(report.getCasesList())
          : CompletableFuture.failedFuture(CONFLICT.because(CaseReports.whyNotKept(job)));
    }
    ObjectRef list = report.getList();
    BucketLink.Request<Optional<List<Case>>> read =
        bucket -> parse(report, bucket.read(list.getName(), 0, (int) list.getBytes()));
    ObjectStore store = parts.store();
    return store
        .read(list.getName(), read)
        .thenCompose(
            cases ->
                cases.isPresent()
                    ? CompletableFuture.completedFuture(cases)
                    : store.read(list.getName(), /* afterDamage= */ true, read))
        .thenApply(
            cases ->
                cases.orElseThrow(
                    () ->
                        CONFLICT.because(
                            "The list of the cases of %s is damaged in the store: %s."
                                .formatted(job.getId(), list.getName()))));
  }

  /** Empty unless they are what the result counted. */
  private static Optional<List<Case>> parse(CaseReport report, byte[] list) {
    if (!Hashing.sha256().hashBytes(list).toString().equals(report.getList().getSha256())) {
      return Optional.empty();
    }
    try {
      List<Case> cases = CaseReport.parseFrom(list).getCasesList();
      CaseCounts.Builder counts = CaseCounts.newBuilder();
      cases.forEach(one -> CaseReports.count(counts, one));
      return counts.build().equals(report.getCounts()) ? Optional.of(cases) : Optional.empty();
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
  }
}
