package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;
import static squall.server.jobs.Desk.job;

import com.google.protobuf.util.Structs;
import com.google.protobuf.util.Values;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.CompleteRequest;
import squall.api.FailuresRequest;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.ReleaseRequest;
import squall.api.RerunRequest;
import squall.api.Verb;

class FailuresTest {
  private final Desk desk = new Desk();

  private static FailuresRequest.Builder of(String sweep) {
    return FailuresRequest.newBuilder().setSelector(id(sweep));
  }

  private List<String> groups(FailuresRequest.Builder request) {
    return desk.call(JobsService::failures, request.build()).getGroupsList().stream()
        .map(group -> group.getCount() + " " + group.getMessage())
        .toList();
  }

  @Test
  void aPatternPicksTheCauseAndOtherJobsAreGroupedAsUsual() {
    String sweep = desk.submit(array("1-6"));
    desk.end(
        desk.lease(6),
        lease ->
            lease.getIndex() == 6
                ? "disk error 5"
                : "code E7\n\033[31mcode E%d\033[0m at %d\nfatal: giving up\n"
                    .formatted(lease.getIndex() % 2, lease.getIndex()));

    assertThat(groups(of(sweep))).containsExactly("5 fatal: giving up", "1 disk error <n>");
    assertThat(groups(of(sweep).setPattern("^code (E\\d+) at")))
        .containsExactly("3 E1", "2 E0", "1 disk error <n>");
    assertThat(groups(of(sweep).setPattern("giving \\w+"))).startsWith("5 giving up");
  }

  @Test
  void aFieldOfTheResultPicksTheCause() {
    String sweep = desk.submit(array("1-4"));
    for (Lease lease : desk.lease(4)) {
      var result = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      var kind = lease.getIndex() < 3 ? Values.of("usb 3") : Values.of(40);
      if (lease.getIndex() < 4) {
        result.setData(Structs.of("error", Values.of(Structs.of("kind", kind))));
      }
      desk.cluster.call(
          desk.cluster.front(0).leases()::complete,
          result.setExitCode(1).setOutput("it broke").build());
    }

    assertThat(groups(of(sweep).setField("error.kind")))
        .containsExactly("2 usb 3", "1 40", "1 it broke");
  }

  @Test
  void aPatternThatIsBadOrCostlyIsRefused() {
    String sweep = desk.submit(array("1"));

    assertRefused(400, () -> groups(of(sweep).setPattern("(a"))).contains("missing closing )");
    List<String> tooLarge =
        List.of(
            "a{900}",
            "(((a{1000}){1000}){1000}){1000}",
            "((a{1000})\\Q\\E{1000})\\Q\\E{1000}",
            "((" + "a".repeat(950) + "){220}){220}");
    for (String costly : tooLarge) {
      assertRefused(400, () -> groups(of(sweep).setPattern(costly))).contains("too large");
    }
    assertThat(groups(of(sweep).setPattern("\\p{L}{1,50} \\p{L}{1,50} \\p{N}{1,50}"))).isEmpty();
    assertThat(groups(of(sweep).setPattern("\\w{8}-\\w{4}-\\w{4}-\\w{4}-\\w{12} \\d{10}")))
        .isEmpty();
  }

  @Test
  void flakyJobsAreGroupedByTheFailureThatTheyGotOver() {
    String sweep = desk.submit(array("1-4").setJob(job("test").setRetries(1)));
    desk.end(desk.lease(4), lease -> lease.getIndex() == 4 ? "" : "no reply");
    desk.cluster.advance(10_000);
    desk.end(desk.lease(3), lease -> lease.getIndex() == 3 ? "bad checksum" : "");
    var flaky = FailuresRequest.newBuilder().setSelector(id(sweep).putWhere("state", "flaky"));
    assertThat(groups(flaky)).containsExactly("2 no reply");

    desk.call(JobsService::rerun, RerunRequest.newBuilder().setSelector(id(sweep)).build());
    desk.end(desk.lease(1), _ -> "");
    flaky.getSelectorBuilder().setWithReruns(true);

    assertThat(groups(flaky)).containsExactly("2 no reply", "1 bad checksum");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlakyJobIsCountedThoughItsFailureIsNoLongerKept(boolean withRerun) {
    String sweep = desk.submit(array("1").setJob(job("test").setRetries(1)));
    desk.end(desk.lease(1), _ -> "no reply");
    desk.cluster.advance(10_000);
    for (int slice = 0; slice < 25; slice++) {
      Lease lease = desk.lease(1).getFirst();
      desk.cluster.call(
          desk.cluster.front(0).leases()::release,
          ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch()).build());
    }
    desk.end(desk.lease(1), _ -> "");
    if (withRerun) {
      desk.act(Verb.VERB_CANCEL, id(desk.rerun(id(sweep).putWhere("state", "succeeded"))));
    }

    var flaky = id(sweep).putWhere("state", "flaky").setWithReruns(withRerun);
    assertThat(groups(FailuresRequest.newBuilder().setSelector(flaky)))
        .containsExactly("1 (the attempt that failed is no longer kept)");
  }

  @Test
  void aFailureThatWasHandedBackInDoubtIsGroupedByItsOutput() {
    String sweep = desk.submit(array("1"));
    Lease lease = desk.lease(1).getFirst();
    desk.cluster.call(
        desk.cluster.front(0).leases()::release,
        ReleaseRequest.newBuilder()
            .setId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setOutcome(Outcome.OUTCOME_MACHINE_IN_DOUBT)
            .setExitCode(1)
            .setDetail("no reply")
            .build());
    desk.end(desk.lease(1), _ -> "");

    var flaky = id(sweep).putWhere("state", "flaky");
    assertThat(groups(FailuresRequest.newBuilder().setSelector(flaky)))
        .containsExactly("1 no reply");
  }

  @Test
  void aJobThatFailedPastItsLimitOfExcusesIsFlaky() {
    desk.submit(job("test").setQueue("q").setRetries(1).addRetryOn(1).setRetryOnLimit(1));
    for (String failure : List.of("board is busy", "board is gone", "")) {
      desk.end(desk.lease(1), _ -> failure);
      desk.cluster.advance(10_000);
    }

    var flaky = Desk.queue("q").putWhere("state", "flaky");
    assertThat(groups(FailuresRequest.newBuilder().setSelector(flaky)))
        .containsExactly("1 board is gone");
  }
}
