package squall.server.jobs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.SetPoolRequest;
import squall.api.SetQueueRequest;
import squall.core.model.JobId;
import squall.server.jobs.input.IdempotencyKeys;

/** One partition of four starts no job, since most of its disks are short. */
final class ShortDisksTest {
  private static final int PARTITIONS = 4;

  private final Desk desk = new Desk();

  @Test
  void jobsWithNoKeyGoToTheOthers() {
    setCramped(1, true);

    Stream.generate(() -> job("true")).limit(40).forEach(desk::submit);

    assertThat(desk.lease(40)).hasSize(40);
  }

  @Test
  void aKeyOfThatPartitionIsRefusedWithTheCauseUnlessItIsARepeat() {
    List<String> keys =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "k" + i)
            .filter(
                key -> IdempotencyKeys.home(IdempotencyKeys.hash("submit", key), PARTITIONS) == 1)
            .limit(2)
            .toList();
    List<String> ids = desk.submit(jobs(1, "q").setKey(keys.getFirst()));
    setCramped(1, true);

    assertThat(desk.submit(jobs(1, "q").setKey(keys.getFirst()))).isEqualTo(ids);
    assertRefused(429, () -> desk.submit(jobs(1, "q").setKey(keys.getLast())))
        .contains("half its reserve at s0, s1", "1 of 4 partitions", "Repeat it in");

    setCramped(1, false);
    assertThat(desk.submit(jobs(1, "q").setKey(keys.getLast()))).hasSize(1);
  }

  @Test
  void aSweepThatWouldHaveAPartThereIsRefused() {
    setCramped(1, true);

    assertRefused(429, () -> desk.submit(array("1-1100"))).contains("half its reserve");
    desk.submit(array("1-5"));

    assertThat(desk.lease(5)).hasSize(5);
  }

  @ParameterizedTest
  @CsvSource({"none, 5", "cap, 0", "cap, 5", "pool, 0", "pool, 5"})
  void itsOlderOrMoreUrgentJobsHoldUpNoOthers(String limit, int priority) {
    var fleets = desk.cluster.front(0).fleets();
    JobSpec.Builder job = job("true").setQueue("q");
    if (limit.equals("cap")) {
      desk.cluster.call(
          fleets::setQueue, SetQueueRequest.newBuilder().setName("q").setMaxRunning(1).build());
    } else if (limit.equals("pool")) {
      desk.cluster.call(
          fleets::setPool, SetPoolRequest.newBuilder().setName("rigs").setSize(1).build());
      job.setPool("rigs");
    }
    String stuck = desk.submit(job.clone().setPriority(priority));
    int stopped = requireNonNull(JobId.parse(stuck, PARTITIONS)).partition(PARTITIONS);
    desk.cluster.advance(5_000);
    setCramped(stopped, true);
    desk.cluster.partition(stopped).setDown(true);
    desk.cluster.advance(10_000);
    String other = desk.submit(job);
    desk.cluster.partition(stopped).setDown(false);
    desk.cluster.advance(10_000);

    List<Lease> leases = desk.lease(1);

    assertThat(leases).map(Lease::getJobId).containsExactly(other);
    desk.end(leases, _ -> "");
    setCramped(stopped, false);
    assertThat(desk.lease(2)).map(Lease::getJobId).containsExactly(stuck);
  }

  private void setCramped(int partition, boolean cramped) {
    desk.cluster.setCramped(partition, cramped);
    desk.cluster.advance(1_000);
  }
}
