package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Attempt;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Job;
import squall.simulation.client.SimWorker;

/** No sound job fails because of the machine that it was given. */
final class BrokenMachinesTest {
  private final JudgedFleet fleet = new JudgedFleet(1);

  @ParameterizedTest
  @CsvSource({"19, 1, 0, 10", "1, 1, 2, 10", "1, 2, 2, 10", "1, 4, 0, 10", "1, 1, 0, 8000"})
  void theirVictimsPassElsewhere(int sound, int broken, int cap, int failMs) {
    fleet.failMs = failMs;
    IntStream.range(0, broken).forEach(_ -> fleet.broken(4));
    IntStream.range(0, sound).forEach(_ -> fleet.sound(cap == 0 ? 2 : 1));
    fleet.submit(20 + 2 * sound, sweep -> sweep.getOptionsBuilder().setMaxRunning(cap));

    awaitRightVerdicts();
    assertThat(fleet.jobs()).noneMatch(Job::getFlaky);
    assertThat(fleet.quarantined()).isEqualTo(broken);
  }

  @Test
  void aBlockOfTrueFailuresExcusesNone() {
    fleet.fails = lease -> lease.getIndex() <= 60;
    fleet.broken(4);
    fleet.sound(4);
    fleet.submit(90);

    awaitRightVerdicts();
  }

  @Test
  void aLoneJobGoesToAndFroUntilItsMachineIsShownBroken() {
    fleet.broken(1);
    fleet.submit(1);
    fleet.lab.sim.await("a start", () -> fleet.jobs().getFirst().getEpoch() > 0);
    fleet.sound(1);

    awaitRightVerdicts();
    assertThat(fleet.jobs().getFirst().getAttemptsList()).filteredOn(Attempt::getErased).hasSize(8);
  }

  @Test
  void failuresWaitForAsLongAsTheirSweepFillsTheSoundMachines() {
    fleet.passMs = 50_000;
    SimWorker sound = fleet.sound(8);
    fleet.submit(16);
    fleet.lab.sim.await("a full machine", () -> sound.running() == 8);
    IntStream.range(0, 3).forEach(_ -> fleet.broken(2));

    awaitRightVerdicts();
  }

  @Test
  void oneThatHasPassedNothingWaitsForAMachineThatOtherWorkFills() {
    fleet.full(60_000);
    fleet.broken(4);
    fleet.submit(12);

    awaitRightVerdicts();
  }

  @Test
  void passesOfJobsThatBeganBeforeAMachineBrokeVouchForNothing() {
    SimWorker machine = fleet.sound(4);
    fleet.sound(4);
    fleet.submit(60);
    fleet.lab.sim.runFor(7_000);
    fleet.spoil(machine);

    awaitRightVerdicts();
  }

  @Test
  void aMendedMachineWorksAgainAfterATrial() {
    SimWorker machine = fleet.broken(4);
    fleet.sound(4);
    fleet.submit(80);
    fleet.lab.sim.await("a quarantine", () -> fleet.quarantined() == 1);
    fleet.mend(machine);

    awaitRightVerdicts();
    assertThat(fleet.quarantined()).isZero();
  }

  @Test
  void theFirstLongFailuresStandAndAreNamedOnceTheMachineIsFoundBroken() {
    fleet.failMs = 61_000;
    SimWorker machine = fleet.broken(12);
    fleet.submit(12);
    fleet.lab.sim.await("a full machine", () -> machine.running() == 12);
    fleet.sound(8);
    var _ = fleet.awaitVerdicts(300_000);

    FailuresRequest all = FailuresRequest.getDefaultInstance();
    FailuresReply reply =
        fleet.lab.sim.<FailuresReply>ask((front, to) -> front.jobs().failures(all, to)).value();
    assertThat(fleet.misjudged()).hasSize(4);
    assertThat(reply.getBrokenMachines(0).getWorker()).isEqualTo(machine.name());
    assertThat(reply.getBrokenMachines(0).getJobsList())
        .containsExactlyInAnyOrderElementsOf(fleet.misjudged().stream().map(Job::getId).toList());
  }

  private void awaitRightVerdicts() {
    var _ = fleet.awaitVerdicts(600_000);
    assertThat(fleet.misjudged()).isEmpty();
  }
}
