package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.queue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.CompleteRequest;
import squall.api.Job;
import squall.api.Lease;
import squall.api.Selector;
import squall.api.Usage;

/** What workers say of a result, beside its verdict, can be summed up and selected by. */
final class ReportedResultsTest {
  private final Desk desk = new Desk();

  @Test
  void aSweepsRunTimesAreItsWorkersFigures() {
    String sweep = desk.submit(array("1").setJob(job("test").setRetries(1)));
    complete(desk.lease(1).getFirst(), CompleteRequest.newBuilder().setExitCode(1).setRanMs(70));
    desk.cluster.advance(3_000);
    complete(desk.lease(1).getFirst(), CompleteRequest.newBuilder().setRanMs(30));

    Usage usage = desk.sweep(sweep).getUsage();
    assertThat(usage.getRunMs().getP50()).isEqualTo(30);
    assertThat(usage.getHeldMs().getP50()).isBetween(100.0, 104.0);
    assertThat(usage.getRoughTimes()).isFalse();
  }

  @Test
  void withoutThoseTheyAreMarkedAsRough() {
    String sweep = desk.submit(array("1"));
    desk.run(_ -> 0);

    assertThat(desk.sweep(sweep).getUsage().getRoughTimes()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void jobsWhoseFinallyScriptFailedCanBeRerun(int formatOfResults) {
    String sweep = desk.submit(array("1-1100").setJob(job("test").setFinallyScript("upload")));
    String single = desk.submit(job("test").setFinallyScript("upload"));
    useFormat(formatOfResults);
    List<String> unlucky = List.of(sweep + ":2", sweep + ":65", single);
    for (Lease lease : desk.lease(2_000)) {
      boolean lost = unlucky.contains(lease.getJobId());
      if (lost || lease.getIndex() < 70) {
        complete(
            lease,
            CompleteRequest.newBuilder().setExitCode(lease.getIndex() % 2).setFinallyFailed(lost));
      }
    }
    useFormat(8);

    assertThat(desk.list(lostUploads(queue("default")), 10))
        .extracting(Job::getId)
        .containsExactlyInAnyOrderElementsOf(unlucky);
    String rerun = desk.rerun(lostUploads(id(sweep)));
    assertThat(desk.run(_ -> 0)).containsExactlyInAnyOrder(rerun + ":2", rerun + ":65");
    assertThat(desk.count(lostUploads(id(sweep)))).isEqualTo(2);
    assertThat(desk.count(lostUploads(id(sweep).setWithReruns(true)))).isZero();
  }

  private static Selector.Builder lostUploads(Selector.Builder among) {
    return among.putWhere("state", "finally_failed");
  }

  private void useFormat(int format) {
    IntStream.range(0, 4).forEach(number -> desk.cluster.partition(number).setEntryFormat(format));
  }

  private void complete(Lease lease, CompleteRequest.Builder result) {
    desk.cluster.call(
        desk.cluster.front(0).leases()::complete,
        result.setId(lease.getJobId()).setEpoch(lease.getEpoch()).build());
  }
}
