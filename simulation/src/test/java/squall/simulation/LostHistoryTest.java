package squall.simulation;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.NOT_FOUND;
import static io.grpc.Status.Code.OK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Counts;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.Lease;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.platform.sim.Host.Crash;
import squall.platform.sim.SimDisk;
import squall.platform.sim.SimNetwork;
import squall.replication.Answer;
import squall.replication.Waiver;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;

/** After a loss that no promise covers, nothing of what was lost is taken for something new. */
final class LostHistoryTest {
  private static final int FOR_GOOD = Integer.MAX_VALUE;

  /** What a history gave out: a lease of a job from before it began, and one of a new job. */
  private record Given(Lease ofOldJob, Lease ofNewJob) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSurvivorThatWasBehindGivesOutNothingAgain(long seed) {
    Lab lab = unwatched(seed, 1);
    String old = submit(lab);
    SimServer survivor = lab.anyBut(lab.leaderOf(0));
    lab.sim.runFor(1_000);
    survivor.crash(Crash.KILL, FOR_GOOD);
    Given lost = carryOn(lab, old);

    List<SimServer> others = lab.servers().stream().filter(s -> !s.equals(survivor)).toList();
    others.forEach(server -> server.crash(Crash.KILL, FOR_GOOD));
    survivor.startSoon();
    lab.sim.runFor(15_000);
    for (SimServer other : others) {
      var _ =
          lab.sim.<Answer>awaitAnswer(
              done -> Lab.node(survivor).removeServer(other.name(), true, Runnable::run, done));
    }

    assertSharesNothing(lab, carryOn(lab, old), lost);
  }

  @ParameterizedTest
  @EnumSource(Crash.class)
  void twoRestoresOfTheSameDisksShareNothingWithTheOriginalOrEachOther(Crash how) {
    Lab lab = unwatched(1, 1);
    String old = submit(lab);
    List<SimDisk.Backup> images = images(lab);
    Given original = carryOn(lab, old);

    restoreAll(lab, images, how);
    Given first = carryOn(lab, old);
    restoreAll(lab, images, how);

    assertThat(first.ofOldJob.getEpoch()).isNotEqualTo(original.ofOldJob.getEpoch());
    assertSharesNothing(lab, carryOn(lab, old), original, first);
  }

  /** The third server runs throughout, and is the only one that does. */
  @Test
  void aRestoredMajorityBesideAServerThatWasBehindGivesOutNothingAgain() {
    Lab lab = unwatched(1, 1);
    String old = submit(lab);
    List<SimDisk.Backup> images = images(lab);
    SimServer behind = lab.servers().getLast();
    lab.stage.world().network().isolate(behind.host());
    Given lost = carryOn(lab, old);

    restore(lab.servers().subList(0, 2), images, Crash.POWER_LOSS);
    lab.sim.runFor(1_000);
    lab.stage.world().network().heal();

    assertSharesNothing(lab, carryOn(lab, old), lost);
  }

  /** Two of the three run throughout. Slow disks let the absent one be heard in the roll call. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void norDoesAnOldDiskThatIsTrustedJustBeforeTheAbsentServerReturns(long seed) {
    assertThat(trustRepeatsAnId(seed, false)).isFalse();
  }

  @Test
  void norIfTheElectorsProcessesRestartJustThen() {
    assertThat(LongStream.rangeClosed(1, 20).filter(seed -> trustRepeatsAnId(seed, true)))
        .isEmpty();
  }

  private static boolean trustRepeatsAnId(long seed, boolean restart) {
    Lab lab = unwatched(seed, 1);
    SimNetwork network = lab.stage.world().network();
    submit(lab);
    lab.sim.runFor(1_000);
    SimServer restored = lab.leaderOf(0);
    List<SimServer> others = lab.servers().stream().filter(s -> !s.equals(restored)).toList();
    SimServer behind = others.getFirst();
    SimServer absent = others.getLast();
    SimDisk.Backup image = restored.disk().backup();

    network.setDelay(20, 20);
    network.isolate(behind.host());
    String lost = lab.callAt(restored, lab.submission(1, Lab.ENDLESS).call()).value().getIds(0);
    network.heal();
    network.isolate(absent.host());
    network.setDelay(1, 1);
    restore(List.of(restored), List.of(image), Crash.POWER_LOSS);
    lab.sim.runFor(8_000);
    List.of(restored, behind).forEach(server -> server.disk().setLatency(100, 100));
    Lab.node(restored).trustServer(restored.name(), Set.of(), Runnable::run, _ -> {});
    assertThat(lab.sim.runUntil(() -> restored.leads(0) || behind.leads(0), 10_000)).isTrue();
    if (restart) {
      lab.sim.runFor(lab.stage.between(0, 300));
      List.of(restored, behind).forEach(server -> server.crash(Crash.KILL, 100));
      lab.sim.runFor(50);
      assertThat(lab.sim.runUntil(() -> restored.leads(0) || behind.leads(0), 20_000)).isTrue();
    }
    network.heal();
    lab.sim.runFor(5_000);

    if (submit(lab).equals(lost)) {
      return true;
    }
    assertThat(lab.sim.ask(Lab.getJob(lost)).code()).isEqualTo(NOT_FOUND);
    return false;
  }

  @Test
  void aTrustCostsNoLaterSkipThoughWritesWereUnderWayAtTheReboot() {
    assertThat(LongStream.rangeClosed(1, 20).filter(LostHistoryTest::skipsLongAfterATrust))
        .isEmpty();
  }

  private static boolean skipsLongAfterATrust(long seed) {
    Lab lab = unwatched(seed, 12);
    SimServer survivor = lab.servers().get(0);
    SimServer rebooted = lab.servers().get(1);
    SimServer absent = lab.servers().get(2);
    absent.crash(Crash.KILL, FOR_GOOD);
    lab.sim.runFor(4_000);
    lab.servers().forEach(server -> server.disk().setLatency(1, 100));
    rebooted.disk().setStalled(true);
    for (int i = 0; i < 50; i++) {
      lab.sim.wire().call(survivor, lab.submission(1, Lab.ENDLESS).call(), _ -> {});
    }
    lab.sim.runFor(500);
    rebooted.crash(Crash.POWER_LOSS, 500);
    rebooted.disk().setStalled(false);
    lab.sim.runFor(4_000);
    Lab.node(rebooted).trustServer(rebooted.name(), Set.of(), Runnable::run, _ -> {});
    lab.sim.runFor(8_000);
    absent.startSoon();
    lab.sim.runFor(10_000);
    lab.sim.awaitHealthy();
    Set<String> later = new HashSet<>();
    for (int i = 0; i < 40; i++) {
      later.add(submit(lab));
    }

    survivor.crash(Crash.KILL, FOR_GOOD);
    lab.sim.runFor(5_000);

    return lab.lease(200).stream()
        .anyMatch(lease -> later.contains(lease.getJobId()) && lease.getEpoch() > 1);
  }

  @Test
  void aTrustCostsNoSkipInLaterElections() {
    Lab lab = new Lab(1);
    SimServer absent = lab.servers().getFirst();
    SimServer rebooted = lab.servers().getLast();
    absent.crash(Crash.KILL, FOR_GOOD);
    rebooted.crash(Crash.POWER_LOSS, 500);
    lab.sim.runFor(8_000);
    Lab.node(rebooted).trustServer(rebooted.name(), Set.of(), Runnable::run, _ -> {});
    lab.submit(Lab.ENDLESS);
    absent.startSoon();
    lab.sim.runFor(10_000);

    for (SimServer server : lab.servers()) {
      server.crash(Crash.KILL, 3_000);
      lab.sim.runFor(4_000);
      lab.sim.awaitHealthy();
    }

    assertThat(lab.lease(1).getFirst().getEpoch()).isEqualTo(1);
  }

  @Test
  void epochsCountFromOneThroughTheRebootOfEachServerInTurn() {
    Lab lab = new Lab(1);
    lab.submit(3, Lab.ENDLESS);
    for (SimServer server : lab.servers()) {
      server.crash(Crash.POWER_LOSS, 3_000);
      lab.sim.runFor(4_000);
      lab.sim.awaitHealthy();
      lab.sim.runFor(1_000);
      assertThat(lab.lease(1).getFirst().getEpoch()).isEqualTo(1);
    }
  }

  @Test
  void epochsCountFromOneThroughARestartOfEveryProcess() {
    Lab lab = new Lab(1);
    lab.submit(Lab.ENDLESS);
    lab.sim.runFor(1_000);

    lab.servers().forEach(server -> server.crash(Crash.KILL, 3_000));
    lab.sim.runFor(4_000);
    lab.sim.awaitHealthy();

    assertThat(lab.lease(1).getFirst().getEpoch()).isEqualTo(1);
  }

  @Test
  void anotherClustersIdIsNotFound() {
    Lab one = unwatched(1, 1);
    Lab other = unwatched(2, 1);
    String id = submit(one);

    assertThat(submit(other)).isNotEqualTo(id).matches("[a-z0-9-]{1,19}");
    assertThat(other.sim.ask(Lab.getJob(id)).code()).isEqualTo(NOT_FOUND);
  }

  @Test
  void aSweepIsWholeAfterARestore() {
    Lab lab = unwatched(1, 4);
    List<SimDisk.Backup> images = images(lab);
    String lost = sweep(lab);
    restoreAll(lab, images, Crash.KILL);

    Selector again = Selector.newBuilder().setId(sweep(lab)).build();

    assertThat(again.getId()).isNotEqualTo(lost);
    assertThat(lab.sim.<Counts>ask((front, to) -> front.jobs().count(again, to)).value().getTotal())
        .isEqualTo(5_000);
  }

  @Test
  void aFollowerOfALostHistoryMissesNoNewResult() {
    Lab lab = unwatched(1, 1);
    endJobs(lab, 1);
    List<SimDisk.Backup> images = images(lab);
    endJobs(lab, 2);
    String cursor = follow(lab, "").getCursor();
    restoreAll(lab, images, Crash.KILL);
    List<String> ended = endJobs(lab, 3);

    FollowReply reply = follow(lab, cursor);

    assertThat(reply.getJobsList()).extracting(Job::getId).isEqualTo(ended);
    assertThat(follow(lab, reply.getCursor()).getJobsList()).isEmpty();
  }

  private static List<String> endJobs(Lab lab, int count) {
    List<String> ids = lab.sim.ask(lab.submission(count, Lab.ENDLESS).call()).value().getIdsList();
    lab.sim.runFor(2_000);
    lab.lease(count).forEach(lease -> assertThat(lab.code(Lab.complete(lease, 0))).isEqualTo(OK));
    return ids;
  }

  private static FollowReply follow(Lab lab, String cursor) {
    FollowRequest request = FollowRequest.newBuilder().setCursor(cursor).build();
    return lab.sim.<FollowReply>ask((front, to) -> front.jobs().follow(request, to)).value();
  }

  private static void assertSharesNothing(Lab lab, Given now, Given... earlier) {
    for (Given lost : earlier) {
      assertThat(lab.code(Lab.complete(lost.ofNewJob, 0))).isEqualTo(NOT_FOUND);
      assertThat(lab.code(Lab.save(lost.ofOldJob, 1, "lost"))).isEqualTo(FAILED_PRECONDITION);
      assertThat(lab.code(Lab.complete(lost.ofOldJob, 0))).isEqualTo(FAILED_PRECONDITION);
      assertThat(lab.sim.ask(Lab.renew(lost.ofOldJob)).value().getLostList()).hasSize(1);
    }
    assertThat(now.ofOldJob.getAttempt()).isEqualTo(1);
    assertThat(now.ofNewJob.getEpoch()).isEqualTo(1);
    assertThat(lab.code(Lab.complete(now.ofOldJob, 0))).isEqualTo(OK);
    assertThat(lab.code(Lab.complete(now.ofNewJob, 0))).isEqualTo(OK);
  }

  /** The simulation's own checks would rightly report the loss. */
  private static Lab unwatched(long seed, int partitions) {
    Simulation sim = new Simulation(seed, Setup.standard(partitions), null);
    sim.stage().audit().lookAway();
    return new Lab(sim);
  }

  private static Given carryOn(Lab lab, String old) {
    String fresh = submit(lab);
    lab.sim.runFor(2_000);
    List<Lease> leases = lab.lease(2);
    assertThat(leases).extracting(Lease::getJobId).containsExactly(old, fresh);
    return new Given(leases.getFirst(), leases.getLast());
  }

  private static String submit(Lab lab) {
    return lab.sim.ask(lab.submission(1, Lab.ENDLESS).call()).value().getIds(0);
  }

  private static String sweep(Lab lab) {
    var request =
        SubmitSweepRequest.newBuilder()
            .setKey("sweep")
            .setIndexes("1-5000")
            .setJob(Lab.ENDLESS.job(1, "{index}"));
    return lab.sim
        .<SubmitSweepReply>ask((front, to) -> front.jobs().submitSweep(request.build(), to))
        .value()
        .getId();
  }

  private static List<SimDisk.Backup> images(Lab lab) {
    lab.sim.runFor(1_000);
    return lab.servers().stream().map(server -> server.disk().backup()).toList();
  }

  /** With no reboot the servers know that their disks are old, and wait for an operator. */
  private static void restoreAll(Lab lab, List<SimDisk.Backup> images, Crash how) {
    restore(lab.servers(), images, how);
    if (how != Crash.POWER_LOSS) {
      lab.sim.runFor(5_000);
      for (SimServer server : lab.servers()) {
        var _ =
            lab.sim.<Answer>awaitAnswer(
                done ->
                    Lab.node(server)
                        .trustServer(server.name(), Set.of(Waiver.LOSS), Runnable::run, done));
      }
    }
  }

  private static void restore(List<SimServer> servers, List<SimDisk.Backup> images, Crash how) {
    for (int i = 0; i < servers.size(); i++) {
      servers.get(i).crash(how, 500);
      servers.get(i).disk().restore(images.get(i));
    }
  }
}
