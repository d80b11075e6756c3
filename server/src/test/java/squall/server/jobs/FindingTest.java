package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.Verb.VERB_CANCEL;
import static squall.api.Verb.VERB_HOLD;
import static squall.api.Verb.VERB_RELEASE;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.ListJobsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.SubmitSweepRequest;
import squall.api.SweepOptions;

/** Finding sweeps and jobs among many. */
class FindingTest {
  private static final long HOUR_MS = 3_600_000;

  private final Desk desk = new Desk();

  private String submit(SubmitSweepRequest.Builder sweep) {
    desk.cluster.advance(5);
    return desk.submit(sweep);
  }

  private SubmitSweepRequest.Builder due(String indexes, long inMs) {
    long nowMs = desk.cluster.world().newLoop("clock").wallMs();
    return array(indexes).setOptions(SweepOptions.newBuilder().setDeadlineMs(nowMs + inMs));
  }

  private List<String> all(ListSweepsRequest.Builder request) {
    List<String> ids = new ArrayList<>();
    do {
      ListSweepsReply page = desk.call(JobsService::listSweeps, request.build());
      assertThat(page.getSweepsCount()).isLessThanOrEqualTo(request.getPageSize());
      page.getSweepsList().forEach(sweep -> ids.add(sweep.getId()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return ids;
  }

  private static ListSweepsRequest.Builder inPagesOf(int size) {
    return ListSweepsRequest.newBuilder().setPageSize(size);
  }

  private int queries() {
    return IntStream.range(0, 4).map(p -> desk.cluster.partition(p).queries()).sum();
  }

  @Test
  void aSearchFindsEachMatchOnceNewestFirst() {
    List<String> nightly = new ArrayList<>();
    for (int i = 0; i < 1_500; i++) {
      String name = i % 97 == 0 ? "Nightly USB " + i : "smoke " + i;
      String id = submit(array("1").setJob(job("run.sh").setName(name).setQueue("q" + i % 2)));
      if (i % 97 == 0) {
        nightly.addFirst(id);
      }
    }

    assertThat(all(inPagesOf(3).setSearch(" usb  NIGHT"))).isEqualTo(nightly);
    assertThat(all(inPagesOf(3).setSearch("usb").setQueue("q1"))).hasSize(8);
    assertThat(all(inPagesOf(3).setSearch("usb q1 tester run.sh"))).hasSizeBetween(8, 15);
    assertThat(all(inPagesOf(3).setSearch(nightly.get(5)))).containsExactly(nightly.get(5));
    int before = queries();
    assertThat(all(inPagesOf(3).setSearch("absent"))).isEmpty();
    assertThat(queries() - before).isLessThan(20);
  }

  @Test
  void lateSweepsAreFoundBehindAnyNumberOfOthers() {
    String behind = submit(due("1-100000", HOUR_MS));
    var leases = desk.lease(200);
    desk.cluster.advance(20_000);
    desk.end(leases, _ -> "");
    String small = submit(due("1-1000", 600_000).setJob(job("test").setPriority(1)));
    leases = desk.lease(20);
    desk.cluster.advance(20_000);
    desk.end(leases, _ -> "");
    desk.lease(20);
    desk.act(VERB_HOLD, id(small));
    desk.lease(200);
    desk.act(VERB_RELEASE, id(small));
    List<String> late = new ArrayList<>(List.of(small, behind));
    for (int i = 0; i < 600; i++) {
      var sweep = i % 2 == 0 ? array("1") : due("1", i % 50 == 1 ? 1_000 : HOUR_MS);
      String id = submit(sweep.setJob(job("next").setAfter(behind)));
      if (i % 50 == 1) {
        late.addFirst(id);
      }
    }
    desk.act(VERB_CANCEL, id(submit(due("1", 1_000))));
    desk.cluster.advance(2_000);

    assertThat(all(inPagesOf(2).setLateOnly(true))).isEqualTo(late);
  }

  @Test
  void largeSweepsThatHaveEndedAreNeverListedAsUnfinished() {
    String open = submit(array("1"));
    for (int i = 0; i < 30; i++) {
      desk.act(VERB_CANCEL, id(submit(array("1-2000"))));
    }
    for (int server = 0; server < 6; server++) {
      assertThat(all(inPagesOf(5).setUnfinishedOnly(true))).containsExactly(open);
    }
  }

  @Test
  void jobsOutsideSweepsAreListedAlone() {
    submit(array("1-5000"));
    List<String> plain = desk.submit(jobs(3, "default"));
    submit(array("1-5"));
    var request = ListJobsRequest.newBuilder().setOutsideSweeps(true);

    assertThat(desk.call(JobsService::listJobs, request.build()).getJobsList())
        .extracting(Job::getId)
        .isEqualTo(plain);
    desk.lease(5_008);
    assertThat(
            desk.call(JobsService::listJobs, request.setOldestRunning(true).build()).getJobsList())
        .extracting(Job::getId)
        .hasSameElementsAs(plain);
  }
}
