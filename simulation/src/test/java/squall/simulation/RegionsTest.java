package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.node;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.JobSpec;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.platform.sim.SimNetwork.BadLink;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.Receipt;
import squall.simulation.client.Script;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** Five servers in three regions, 30, 60 and 80 ms apart. Callers are beside the leaders. */
final class RegionsTest {
  private static final List<String> ZONES = List.of("eu/a", "eu/b", "uk/a", "uk/b", "us/a");
  private static final int PARTITIONS = 6;

  private static Lab found(long seed, List<String> zones) {
    var sim = new Simulation(seed, Setup.standard(PARTITIONS).withServersIn(zones, 5), null);
    List<SimServer> all = sim.servers().all();
    for (int one = 0; one < all.size(); one++) {
      for (int other = 0; other < one; other++) {
        var link = new BadLink(0, 100_000_000, roundTripMs(other / 2, one / 2) / 2);
        sim.stage().world().network().setBadLink(all.get(one).host(), all.get(other).host(), link);
      }
    }
    return new Lab(sim);
  }

  private static int roundTripMs(int region, int later) {
    return region == later ? 0 : later == 1 ? 30 : region == 0 ? 60 : 80;
  }

  private static Lab atHome(long seed) {
    Lab lab = found(seed, ZONES);
    SimServer first = lab.servers().getFirst();
    ByteString home = ByteString.copyFromUtf8("eu");
    var _ =
        lab.sim.<Answer>awaitAnswer(
            done ->
                node(first)
                    .changeSetting(
                        Cluster.HOME_REGION, null, home, Receipt.NONE, Runnable::run, done));
    lab.sim.await("leaders at home", () -> ledBy(in(lab, "eu")));
    return lab;
  }

  private static List<SimServer> in(Lab lab, String region) {
    return IntStream.range(0, ZONES.size())
        .filter(server -> ZONES.get(server).startsWith(region))
        .mapToObj(lab.servers()::get)
        .toList();
  }

  private static boolean ledBy(List<SimServer> servers) {
    return IntStream.range(0, PARTITIONS)
        .allMatch(partition -> servers.stream().anyMatch(server -> server.leads(partition)));
  }

  private static long elections(Lab lab) {
    return lab.servers().stream().mapToLong(it -> node(it).counters().elections()).sum();
  }

  /** Makes 200 submissions a second at these servers, and returns their times in order. */
  private static List<Long> submitMs(Lab lab, List<SimServer> at, int forMs) {
    List<Long> tookMs = new ArrayList<>();
    long untilMs = lab.stage.nowMs() + forMs;
    List<Long> sent = new ArrayList<>();
    lab.stage.repeat(
        5,
        () -> lab.stage.nowMs() < untilMs,
        () -> {
          long sentMs = lab.stage.nowMs();
          sent.add(sentMs);
          int number = lab.sim.submitter().nextNumber();
          JobSpec job = Script.lasting(100).job(number, "0").build();
          var request = SubmitRequest.newBuilder().setKey("key-" + number).addJobs(job).build();
          lab.sim
              .wire()
              .<SubmitReply>call(
                  lab.stage.any(at),
                  (front, caller) -> front.jobs().submit(request, caller),
                  reply -> tookMs.add(reply.isOk() ? lab.stage.nowMs() - sentMs : Long.MAX_VALUE));
        });
    lab.sim.runFor(forMs);
    lab.sim.await("all answers", () -> tookMs.size() == sent.size());
    Collections.sort(tookMs);
    return tookMs;
  }

  private static long p99(List<Long> sorted) {
    return sorted.get(sorted.size() * 99 / 100);
  }

  @Test
  void distanceAloneMakesNoServerSlowAndStartsNoElectionThoughNoRegionIsNamed() {
    Lab lab = found(1, Collections.nCopies(5, ""));
    lab.sim.runFor(60_000);
    long before = elections(lab);

    boolean anySlow =
        lab.sim.runUntil(() -> lab.servers().stream().anyMatch(it -> node(it).isSlow()), 60_000);

    assertThat(anySlow).isFalse();
    assertThat(elections(lab)).isEqualTo(before);
    assertThat(lab.servers()).allMatch(server -> node(server).healthy());
  }

  @Test
  void aFarServerThatLosesPacketsIsStillNamed() {
    Lab lab = atHome(1);
    SimServer far = in(lab, "us").getFirst();
    lab.stage.world().network().setBadLink(far.host(), new BadLink(0.1, 100_000_000, 35));

    assertThat(lab.msUntil(() -> node(far).isSlow())).isLessThan(15_000);
  }

  @Test
  void aLongerRouteBetweenRegionsSoonBecomesTheUsualOne() {
    Lab lab = atHome(1);
    SimServer far = in(lab, "us").getFirst();
    lab.stage.world().network().setBadLink(far.host(), new BadLink(0, 100_000_000, 70));
    lab.sim.runFor(45_000);

    assertThat(lab.sim.runUntil(() -> node(far).isSlow(), 30_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, uk, eu, 130", "2, us, eu, 70", "3, eu, uk, 200"})
  void theRestServeSoonAfterARegionIsLostAndNoLeaseIsLost(
      long seed, String lost, String leading, long p99Ms) {
    Lab lab = atHome(seed);
    var workers = lab.busyWorkers(50, 2);
    lab.sim.runFor(5_000);
    assertThat(p99(submitMs(lab, in(lab, "eu"), 3_000))).isLessThan(70);
    assertThat(lab.servers())
        .filteredOn(server -> node(server).isFarFromLeaders())
        .hasSize(3)
        .doesNotContainAnyElementsOf(in(lab, "eu"));

    in(lab, lost).forEach(server -> server.host().pause());

    assertThat(submitMs(lab, in(lab, leading), 100).getLast()).as("the first").isLessThan(2_000);
    assertThat(lab.msUntil(() -> ledBy(in(lab, leading)))).isLessThan(4_000);
    assertThat(p99(submitMs(lab, in(lab, leading), 3_000))).isLessThan(p99Ms);
    lab.sim.runFor(Lab.LEASE_MS);
    assertThat(lab.stillHeldBy(workers)).isEqualTo(100);

    in(lab, lost).forEach(server -> server.host().resume());
    lab.sim.await("leaders at home", () -> ledBy(in(lab, "eu")));
  }

  @Test
  void theOtherServerAtHomeIsElectedInPlaceOfOneThatDies() {
    Lab lab = atHome(1);
    lab.sim.runFor(35_000);
    List<SimServer> home = in(lab, "eu");
    home.getFirst().host().pause();

    assertThat(lab.msUntil(() -> ledBy(home.subList(1, 2)))).isLessThan(1_000);
  }
}
