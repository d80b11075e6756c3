package squall.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import squall.api.JobState;
import squall.api.WorkerMessage;

class ResourcesTest {
  private static final String VARIABLE = "SQUALL_RESOURCE_GPU";

  private final FakeServers cluster = new FakeServers(1);
  private final FakeMachine machine =
      new FakeMachine(
          cluster,
          new WorkerConfig(
              "gpus",
              8,
              0,
              Map.of(),
              List.of(),
              Map.of("gpu", List.of("0", "1", "2")),
              false,
              Duration.ZERO));

  @Test
  void eachJobGetsItsOwnDevicesAndItsSetupScriptNone() {
    submit(2, 5_000);
    submit(1, 60_000);
    cluster.time.advance(1_000);

    assertThat(devices()).containsExactly("0,1", "2");
    assertThat(machine.copies)
        .allMatch(copy -> copy.lease.getSpec().getPerJobEnvList().contains(VARIABLE));
    assertThat(machine.session().status.getBusyResourcesMap()).containsEntry("gpu", 3);
    assertThat(offered()).isEqualTo(3);

    cluster.time.advance(6_000);
    assertThat(offered()).isEqualTo(5);
  }

  /** These servers ignore what is offered, so only the worker keeps the two jobs apart. */
  @Test
  void aDeviceIsNeitherOfferedNorGivenWhileAnOldCopyStillRuns() {
    machine.stopMs = 20_000;
    FakeJob old = submit(3, 3_600_000);
    cluster.time.advance(1_000);
    old.state = JobState.JOB_STATE_CANCELLED;
    cluster.time.advance(6_000);
    FakeJob next = submit(1, 1_000);
    cluster.time.advance(10_000);

    assertThat(devices()).containsExactly("0,1,2");
    assertThat(offered()).as("beyond those granted").isLessThanOrEqualTo(3 + next.epoch);

    cluster.time.advance(15_000);
    assertThat(devices()).containsExactly("0,1,2", "0");
    assertThat(next.state).isEqualTo(JobState.JOB_STATE_SUCCEEDED);
  }

  private FakeJob submit(int gpus, long runMs) {
    FakeJob job = cluster.submit(runMs);
    job.spec.putUse("gpu", gpus);
    return job;
  }

  private List<String> devices() {
    return machine.copies.stream()
        .map(copy -> copy.lease.getSpec().getEnvOrThrow(VARIABLE))
        .toList();
  }

  private long offered() {
    return machine.messages().stream()
        .filter(WorkerMessage::hasOffer)
        .toList()
        .getLast()
        .getOffer()
        .getResourcesOrThrow("gpu");
  }
}
