package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.model.JobId;
import squall.core.proto.Act;

class AgeTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void aJobThatIsReleasedStartsBeforeYoungerOnes() {
    JobId old = partition.submitOne(spec());
    JobId young = partition.submitOne(spec());
    JobId youngest = partition.submitOne(spec());
    partition.act(old, Verb.VERB_HOLD);
    assertThat(partition.id(partition.lease())).isEqualTo(young);

    partition.act(old, Verb.VERB_RELEASE);

    assertThat(leaseAll()).containsExactly(old, youngest);
  }

  @Test
  void soDoesOneThatWaitedForAnother() {
    JobId first = partition.submitOne(spec());
    JobId dependant = partition.submitOne(spec().setAfter(first.toString()));
    List<JobId> younger = submit(40, () -> 0);

    partition.complete(partition.lease(), 0, "");
    for (int round = 0; round < 3; round++) {
      partition.advance(1_000);
      var _ = partition.deliverParcel(partition);
    }

    assertThat(leaseAll()).startsWith(dependant).endsWith(younger.toArray(JobId[]::new));
  }

  @Test
  void aRequeuedJobStillComesFirst() {
    List<JobId> jobs = submit(3, () -> 0);
    partition.act(jobs.get(0), Verb.VERB_HOLD);
    Lease lease = partition.lease();
    partition.act(jobs.get(0), Verb.VERB_RELEASE);

    partition.release(lease);

    assertThat(leaseAll()).containsExactly(jobs.get(1), jobs.get(0), jobs.get(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void jobsStartByAgeAfterAnyHoldsAndChangesOfPriority(int seed) {
    Random random = new Random(seed);
    List<JobId> jobs = submit(200, () -> random.nextInt(3));
    for (int i = 0; i < 300; i++) {
      Verb verb = random.nextBoolean() ? Verb.VERB_PRIORITIZE : Verb.VERB_HOLD;
      partition.act(jobs.get(random.nextInt(jobs.size())).batch(), act(verb, random.nextInt(3)));
    }
    List<JobId> shuffled = new ArrayList<>(jobs);
    Collections.shuffle(shuffled, random);
    shuffled.forEach(job -> partition.act(job.batch(), act(Verb.VERB_RELEASE, 0)));

    partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE, 1), 0);
    partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE, 7), 0);

    assertThat(leaseAll()).isEqualTo(jobs);
  }

  @Test
  void noJobIsLostAmongMoreLinesThanALaneMerges() {
    Random random = new Random(1);
    List<JobId> jobs = submit(400, () -> random.nextInt(40));
    jobs.forEach(job -> partition.act(job.batch(), act(Verb.VERB_PRIORITIZE, random.nextInt(40))));

    partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE, 1), 0);

    assertThat(leaseAll()).containsExactlyInAnyOrderElementsOf(jobs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void singleJobsKeepTheirAgeThoughOthersWithTheirSettingsRun(int seed) {
    Random random = new Random(seed);
    List<JobId> waiting = new ArrayList<>();
    for (int round = 0; round < 4; round++) {
      for (int i = 0; i < 30; i++) {
        var settings = spec().setRetries(random.nextInt(3)).setPriority(random.nextInt(2));
        waiting.add(i % 5 == 0 ? partition.submitOne(settings) : partition.submitSingle(settings));
      }
      partition.lease(3).forEach(lease -> waiting.remove(partition.id(lease)));
      partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE, random.nextInt(3)), 0);
    }

    assertThat(leaseAll()).isEqualTo(waiting);
  }

  @Test
  void aSingleJobThatMovedAndCameBackTakesNoOlderOnesPlace() {
    JobId gone = partition.submitSingle(spec());
    List<JobId> older = submit(5, () -> 0);
    JobId young = partition.submitSingle(spec());
    partition.act(gone.batch(), act(Verb.VERB_PRIORITIZE, 1));
    partition.act(gone, Verb.VERB_CANCEL);

    partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE, 1), 0);

    assertThat(leaseAll()).startsWith(older.toArray(JobId[]::new)).endsWith(young);
  }

  @Test
  void aRequeuedJobHoldsUpNoOlderOnesWhenItsQueueGetsAPriority() {
    JobId old = partition.submitOne(spec());
    JobId middle = partition.submitOne(spec().setPriority(1));
    JobId young = partition.submitOne(spec().setPriority(2));
    Lease lease = partition.lease();
    partition.act(young.batch(), act(Verb.VERB_PRIORITIZE, 0));
    partition.release(lease);

    partition.actAtOnce("default", act(Verb.VERB_PRIORITIZE, 1), 0);

    assertThat(leaseAll()).containsExactly(young, old, middle);
  }

  private static Act.Builder act(Verb verb, int priority) {
    return Act.newBuilder().setVerb(verb).setPriority(priority);
  }

  private List<JobId> submit(int count, IntSupplier priority) {
    return IntStream.range(0, count)
        .mapToObj(_ -> partition.submitOne(spec().setPriority(priority.getAsInt())))
        .toList();
  }

  private List<JobId> leaseAll() {
    return partition.lease(1_000).stream().map(partition::id).toList();
  }
}
