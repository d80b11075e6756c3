package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Lease;
import squall.api.Row;
import squall.api.Verb;
import squall.core.model.EncodedLeases;
import squall.core.model.Lengths;
import squall.core.proto.Act;
import squall.core.proto.Commands;
import squall.core.proto.Grant;
import squall.core.proto.Order;
import squall.core.proto.StagePages;
import squall.core.proto.SweepDefinition;

/** A grant may begin with a sweep's shortest jobs. Every replica must pick the same. */
final class ProbesTest {
  private static final int JOBS = 640;

  private final TestPartition partition = new TestPartition();
  private final RandomGenerator random = new SplittableRandom(1);
  private final int[] lengths = random.ints(JOBS + 1, 130, 170).toArray();

  @Test
  void probesAreTheShortestThatHaveNeverStartedWhateverIsRequeuedOrHeld() {
    long sweep = submit();
    Set<Integer> fresh = new HashSet<>(IntStream.rangeClosed(1, JOBS).boxed().toList());
    int probes = 0;

    while (!fresh.isEmpty()) {
      for (Lease lease : grant(random.nextInt(1, 6), random.nextInt(3))) {
        int length = lengths[lease.getIndex()];
        IntSummaryStatistics left = fresh.stream().mapToInt(it -> lengths[it]).summaryStatistics();
        if (fresh.remove(lease.getIndex())) {
          assertThat(length).isEqualTo(lease.getProbe() ? left.getMin() : left.getMax());
          assertThat(Lengths.of(lease.getEstimateMs())).isEqualTo(length);
        } else {
          assertThat(lease.getProbe()).isFalse();
        }
        probes += lease.getProbe() ? 1 : 0;
        var _ =
            random.nextInt(4) == 0 ? partition.release(lease) : partition.complete(lease, 0, "");
      }
      if (random.nextInt(10) == 0) {
        partition.act(sweep, Act.newBuilder().setVerb(Verb.VERB_HOLD));
        partition.act(sweep, Act.newBuilder().setVerb(Verb.VERB_RELEASE));
      }
    }

    assertThat(probes).isGreaterThan(JOBS / 8);
  }

  private long submit() {
    ByteString rows = ByteString.copyFromUtf8("0123456789abcdef");
    StagePages.Builder stage = StagePages.newBuilder().setRowsId(rows);
    stage.addAllPages(TestPartition.pages(Collections.nCopies(JOBS, Row.getDefaultInstance())));
    IntStream.range(0, JOBS / 64).forEach(stage::addNumbers);
    Arrays.stream(lengths).skip(1).forEach(stage::addLengths);
    partition.order(Order.newBuilder().setStage(stage));
    var sweep =
        SweepDefinition.newBuilder().setIndexes("1-" + JOBS).setSpread(true).setRowsId(rows);
    sweep.getOptionsBuilder().setRowEstimates(true);
    return partition.submit(TestPartition.sweep(spec(), sweep));
  }

  private List<Lease> grant(int jobs, int probes) {
    Grant.Builder grant = Grant.newBuilder().setLane(partition.hints().getLanes(0).getId());
    grant.setCount(jobs).setProbes(probes).setWorker("w");
    return EncodedLeases.decode(
        partition.apply(Commands.newBuilder().addGrants(grant)).getGrants(0).getLeasesList());
  }
}
