package squall.core.state.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Axis;
import squall.api.Lease;
import squall.core.MemoryStore;
import squall.core.TestPartition;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.SweepDefinition;
import squall.core.state.TableKeys;

class ProductsTest {
  private final TestPartition partition = new TestPartition();

  @Test
  void aLongProductGivesTheSameJobsAndHeaderAsUnderTheLastFormat() {
    TestPartition old = new TestPartition();
    old.format = 9;
    SweepDefinition.Builder sweep = product(axis("a", 3), axis("b", 150), axis("c", 2));
    long id = partition.submit(TestPartition.sweep(spec().addCommand("{a} {b} {c}"), sweep));
    old.submit(TestPartition.sweep(spec().addCommand("{a} {b} {c}"), sweep));

    assertThat(partition.lease(900).stream().map(Lease::getCommandList))
        .hasSize(900)
        .containsExactlyElementsOf(old.lease(900).stream().map(Lease::getCommandList).toList());
    var whole = PartsQuery.newBuilder().addBatches(id).setHeader(true).setProduct(true);
    assertThat(
            partition.query(Query.newBuilder().setParts(whole)).getParts(0).getHeader().getSweep())
        .isEqualTo(sweep.build());
  }

  @Test
  void resultsOfManyLongProductsInAnyOrderReadNoHeaderAgain() {
    partition.fidgets = false;
    List<Lease> leases = new ArrayList<>();
    for (int sweep = 0; sweep < 4; sweep++) {
      var job = spec().addCommand("{test}").setPriority(sweep);
      partition.submit(TestPartition.sweep(job, product(axis("test", 60_000))));
      leases.addAll(partition.lease(25));
    }
    Collections.shuffle(leases, new Random(1));
    MemoryStore store = partition.steady.store;
    long before = store.bytesRead;

    leases.forEach(lease -> partition.complete(lease, 0, ""));

    assertThat(store.bytesRead - before).isLessThan(500_000);
  }

  @Test
  void aLongProductIsNotPutTogetherForEachWhoAsks() {
    partition.fidgets = false;
    long id = partition.submit(TestPartition.sweep(spec(), product(axis("test", 1_000))));
    var whole = PartsQuery.newBuilder().addBatches(id).setHeader(true).setProduct(true);
    partition.query(Query.newBuilder().setParts(whole));
    byte[] page = TableKeys.axisPage(id, 0, 0);
    List.of(partition.steady, partition.restless).forEach(replica -> replica.store.delete(page));

    var header = partition.query(Query.newBuilder().setParts(whole)).getParts(0).getHeader();

    assertThat(header.getSweep().getProduct(0).getValuesCount()).isEqualTo(1_000);
  }

  private static SweepDefinition.Builder product(Axis... axes) {
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setTotal(1);
    for (Axis axis : axes) {
      sweep.addProduct(axis).addColumns(axis.getName());
      sweep.setTotal(sweep.getTotal() * axis.getValuesCount());
    }
    return sweep.setIndexes("1-" + sweep.getTotal());
  }

  private static Axis axis(String name, int count) {
    List<String> values = IntStream.range(0, count).mapToObj(i -> name + "_value_" + i).toList();
    return Axis.newBuilder().setName(name).addAllValues(values).build();
  }
}
