package squall.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import squall.api.Case;
import squall.api.CaseReport;
import squall.api.CaseReports;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.Job;
import squall.api.ListCasesRequest;
import squall.api.SuitesGrpc;

/** Joins the pages of the calls about test cases. */
record SuitePages(SquallClient client) {
  CompletableFuture<List<Case>> cases(Job job) {
    CaseReport report = job.getResult().getReport();
    return CaseReports.isWhole(report) && !report.hasList()
        ? CompletableFuture.completedFuture(report.getCasesList())
        : cases(
            ListCasesRequest.newBuilder().setId(job.getId()).setEpoch(report.getEpoch()),
            new ArrayList<>());
  }

  private CompletableFuture<List<Case>> cases(ListCasesRequest.Builder request, List<Case> soFar) {
    return client
        .callAsync(SuitesGrpc.getListCasesMethod(), request.build())
        .thenCompose(
            page -> {
              soFar.addAll(page.getCasesList());
              return page.getNextPageToken().isEmpty()
                  ? CompletableFuture.completedFuture(soFar)
                  : cases(request.setPageToken(page.getNextPageToken()), soFar);
            });
  }

  CompareReply compare(CompareRequest question) {
    CompareRequest.Builder request = question.toBuilder();
    CompareReply.Builder whole = CompareReply.newBuilder();
    do {
      CompareReply page = client.call(SuitesGrpc.getCompareMethod(), request.build());
      whole.clearMatch().mergeFrom(page);
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return whole.clearNextPageToken().build();
  }
}
