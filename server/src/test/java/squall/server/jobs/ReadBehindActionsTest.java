package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.request;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.GetSweepRequest;
import squall.api.SubmitSweepRequest;
import squall.server.TestCluster;
import squall.server.config.FrontConfig;

/** To read a sweep that some partitions have yet to hear of, a server must first tell them. */
class ReadBehindActionsTest {
  private static final int SERVERS = 3;
  private static final int ENTRY_MS = 1_000;
  private static final SubmitSweepRequest.Builder SWEEP = array("1-2000").setKey("nightly");

  @Test
  void withNoRoomForThatTheReadIsRefusedWithAHintAndItsRepeatIsRight() {
    Desk twin = smallBuffers();
    singleJobs(twin);
    GetSweepRequest read = GetSweepRequest.newBuilder().setId(twin.submit(SWEEP)).build();
    Desk desk = smallBuffers();
    List<String> others = singleJobs(desk);
    JobsService crowded = desk.cluster.front(0).jobs();

    IntStream.range(0, SERVERS).forEach(server -> desk.cluster.setEntryDelayMs(server, ENTRY_MS));
    var _ = desk.cluster.start(desk.cluster.front(1).jobs()::submitSweep, SWEEP.build());
    desk.cluster.advance(ENTRY_MS + 100);
    for (String other : others) {
      var _ = desk.cluster.start(crowded::cancelJob, request(other));
      desk.cluster.advance(1);
    }

    assertRefused(429, () -> desk.cluster.call(crowded::getSweep, read))
        .contains("too many actions waiting", "Repeat it in");
    desk.cluster.advance(10 * ENTRY_MS);
    assertThat(desk.cluster.call(crowded::getSweep, read).getQueued()).isEqualTo(2_000);
  }

  private static Desk smallBuffers() {
    return new Desk(new TestCluster(1, SERVERS, 4, new FrontConfig(30_000, 0, 64 << 10)));
  }

  private static List<String> singleJobs(Desk desk) {
    return IntStream.range(0, 200).mapToObj(_ -> desk.submit(job("true"))).toList();
  }
}
