package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.simulation.Lab.LEASE_MS;
import static squall.simulation.Lab.PROMISED_MS;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.api.JobState;
import squall.platform.sim.Host.Crash;
import squall.simulation.client.Fate;
import squall.simulation.client.SimWorker;

/** What a worker says reaches the servers late, while their lease clock runs. */
final class LateRenewalsTest {
  private static final int WORKERS = 300;
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aDeadServersWorkersKeepTheirLeasesIfTheyGetInElsewhereSoon() {
    assertThat(leasesLostAtAServersDeath(100)).isZero();
  }

  /** All are in after about 32 s. */
  @Test
  void aDeadServersWorkersKeepTheirLeasesThoughTheyWaitForOverALease() {
    assertThat(leasesLostAtAServersDeath(600)).isZero();
  }

  @Test
  void aVanishedMachinesJobIsRequeuedInTimeThoughWorkersWaitForEver() {
    Lab lab = new Lab(3);
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    lab.servers().forEach(server -> server.setHandshakeMs(3_000));
    IntStream.range(0, WORKERS).forEach(_ -> lab.worker(1));
    dead.getFirst().vanish();

    assertThat(lab.msUntil(() -> lab.stillHeldBy(dead) == 0)).isBetween(LEASE_MS + 2_000L, 45_000L);
  }

  /** See journal/bugs/workers-wait-to-get-in.md. All would be in after about 40 s. */
  @Test
  @Tag("known-issue")
  void aDeadServersWorkersKeepTheirLeasesWhileTheyWaitForHandshakes() {
    assertThatThrownBy(() -> assertThat(leasesLostAtAServersDeath(800)).isZero())
        .hasMessageContainingAll("LEASE_LASTS", "A healthy machine lost one");
  }

  /** See journal/bugs/held-renewals-count-as-new.md. */
  @Test
  @Tag("known-issue")
  void aVanishedMachinesJobIsRequeuedInTimeThoughAProxyHeldItsRenewals() {
    Lab lab = new Lab(1);
    List<SimWorker> dead = lab.busyWorkers(1, 1);
    SimWorker worker = dead.getFirst();
    worker.trickle(25_000);
    int before = worker.link().renewals();
    lab.sim.await("two renewals", () -> worker.link().renewals() >= before + 2);
    worker.vanish();

    long ms = lab.msUntil(() -> lab.stillHeldBy(dead) == 0);

    assertThatThrownBy(() -> assertThat(ms).as("the requeue").isLessThan(PROMISED_MS))
        .hasMessageContaining("the requeue");
  }

  /** See journal/bugs/failure-of-a-lost-lease.md. */
  @Test
  @Tag("known-issue")
  void aFailureOnAMachineThatWasCutOffForALeaseLeavesATrace() {
    Lab lab = new Lab(1);
    SimWorker worker = lab.worker(1);
    worker.decideFates(lease -> new Fate(5_000, lease.getAttempt() == 1 ? 1 : 0));
    String id = lab.submit(Lab.ENDLESS);
    lab.sim.await("its start", () -> worker.running() == 1);
    worker.cutOff(LEASE_MS + 10_000);
    lab.sim.awaitEnd();

    Job job = lab.job(id);
    boolean showsIt = job.getState() == JobState.JOB_STATE_FAILED || job.getFlaky();

    assertThatThrownBy(() -> assertThat(showsIt).as("failed or flaky").isTrue())
        .hasMessageContaining("failed or flaky");
  }

  private static long leasesLostAtAServersDeath(int handshakeMs) {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.busyWorkers(WORKERS, 1);
    var leases = workers.stream().flatMap(worker -> worker.started().stream()).toList();
    lab.servers().forEach(server -> server.setHandshakeMs(handshakeMs));

    lab.servers().getLast().crash(Crash.KILL, HOUR_MS);
    lab.sim.runFor(2 * LEASE_MS);

    return leases.stream().filter(lease -> !lab.isLive(lease)).count();
  }
}
