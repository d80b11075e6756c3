package squall.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.api.JobState.JOB_STATE_QUEUED;
import static squall.server.ToyFleet.job;
import static squall.server.ToyMachine.hello;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.SetTeamRequest;
import squall.server.TestCluster;
import squall.server.ToyFleet;

/** A machine that keeps its room for a wide job is reviewed if that leads to no start. */
final class ReservationsTest {
  private static final long FOR_EVER_MS = 36_000_000;

  private final ToyFleet fleet = new ToyFleet();
  private final TestCluster cluster = fleet.cluster;

  /** What a machine has four parts of. */
  enum Room {
    SLOTS,
    MEMORY,
    DEVICES;

    JobSpec.Builder take(JobSpec.Builder job, int parts) {
      return switch (this) {
        case SLOTS -> job.setSlots(parts);
        case MEMORY -> job.setMemoryMib(1_000 * parts);
        case DEVICES -> job.putUse("gpu", parts);
      };
    }
  }

  /** The first machines each hold one long job, and the others give up no room for 15 s. */
  private void fill(Room room, int machines, int withLongJobs, int shortMs) {
    for (int i = 0; i < machines; i++) {
      fleet.add(
          hello("m" + i, room == Room.SLOTS ? 4 : 8)
              .setMemoryMib(4_000)
              .putResources("gpu", 4)
              .putLabels("host", "" + i));
      for (int part = 0; part < (i < withLongJobs ? 1 : 4); part++) {
        long runMs = i < withLongJobs ? FOR_EVER_MS : 15_000 + 1_000 * part;
        fleet.submit(room.take(job("q", runMs), 1).putRequire("host", "" + i), 1);
      }
    }
    cluster.advance(1_000);
    fleet.submit(
        new SplittableRandom(1)
            .ints(5_000, shortMs, shortMs * 4 / 3)
            .mapToObj(ms -> room.take(job("q", ms), 1).build())
            .toList());
    cluster.advance(1_000);
  }

  private String submitWide(Room room) {
    return fleet.submit(room.take(job("q", 100), 4).setPriority(10), 1).getFirst();
  }

  @ParameterizedTest
  @EnumSource
  void aWideJobIsNotTiedToAMachineWithALongJob(Room room) {
    fill(room, 6, 3, 3_000);
    String wide = submitWide(room);
    var request = JobRequest.newBuilder().setId(wide).build();
    assertThat(cluster.call(cluster.front(0).jobs()::explain, request).getText())
        .doesNotContain("prioritize");
    cluster.advance(20_000);

    assertThat(fleet.job(wide).getState()).isNotEqualTo(JOB_STATE_QUEUED);
  }

  @Test
  void itFindsTheOneMachineInTwelveThatHasNone() {
    fill(Room.SLOTS, 12, 11, 3_000);
    String wide = submitWide(Room.SLOTS);
    cluster.advance(45_000);

    assertThat(fleet.job(wide).getState()).isNotEqualTo(JOB_STATE_QUEUED);
  }

  @Test
  void itWaitsLongEnoughAtLastWhereEvenShortJobsTakeMinutes() {
    fill(Room.SLOTS, 6, 3, 90_000);
    cluster.advance(60_000);
    String wide = submitWide(Room.SLOTS);
    cluster.advance(600_000);

    assertThat(fleet.job(wide).getState()).isNotEqualTo(JOB_STATE_QUEUED);
  }

  @Test
  void fewMachinesStandIdleForAJobThatNoneCanMakeRoomFor() {
    fill(Room.SLOTS, 30, 30, 3_000);
    submitWide(Room.SLOTS);

    for (int look = 0; look < 20; look++) {
      cluster.advance(5_050);
      assertThat(fleet.machines).filteredOn(it -> it.busySlots() < 3).hasSizeLessThanOrEqualTo(6);
    }
  }

  /** See journal/reservations.md. */
  @Test
  @Tag("known-issue")
  void onlyOneServerKeepsMachinesForOneJob() {
    fill(Room.SLOTS, 30, 30, 3_000);
    submitWide(Room.SLOTS);
    cluster.advance(30_000);

    long kept = fleet.machines.stream().filter(it -> it.busySlots() < 3).count();
    assertThatThrownBy(() -> assertThat(kept).as("machines kept").isLessThanOrEqualTo(2))
        .hasMessageContaining("machines kept");
  }

  @Test
  void theSameHoldsForAJobThatAlsoWaitsForItsTeamsLimit() {
    var team = SetTeamRequest.newBuilder().setName("a").setQueuePrefix("a-").setMaxSlots(4);
    cluster.call(cluster.front(0).fleets()::setTeam, team.build());
    fill(Room.SLOTS, 6, 3, 3_000);
    String wide = fleet.submit(job("a-wide", 100).setSlots(4), 1).getFirst();
    fleet.sweep(job("a-narrow", 2_000), 1_000);
    cluster.advance(40_000);

    assertThat(fleet.job(wide).getState()).isNotEqualTo(JOB_STATE_QUEUED);
  }
}
