package squall.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.core.TestPartition.spec;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Verb;
import squall.core.MemoryStore;
import squall.core.Partition;
import squall.core.TestPartition;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.ActOnQueue;
import squall.core.proto.BatchProgress;
import squall.core.proto.Image;
import squall.core.proto.LaneBlock;
import squall.core.proto.LaneEntry;
import squall.core.proto.Order;
import squall.core.proto.Part;
import squall.core.proto.Query;
import squall.core.proto.StoredLane;
import squall.core.proto.SweepDefinition;
import squall.core.proto.SweepsQuery;

/** How batches and lanes lie in the store, now and in format 1. */
class StoredFormatsTest {
  private final TestPartition partition = new TestPartition();
  private final MemoryStore store = partition.restless.store;

  @Test
  void aLongLaneKeepsItsOrderAndTakesFarFewerKeysThanBatches() {
    List<Long> batches = submit(spec(), 100);
    partition.restless.restart(0);
    assertThat(keysIn('L')).isBetween(1L, 10L);

    List<Long> leased = new ArrayList<>(runAndListBatches(40));
    batches.addAll(submit(spec(), 30));
    leased.addAll(runAndListBatches(1_000));

    assertThat(leased).isEqualTo(batches);
    assertThat(keysIn('L')).isZero();
  }

  @Test
  void onlyALargeHeaderTakesAKeyOfItsOwnAndItGoesWithItsBatch() {
    JobSpec.Builder large = spec().putEnv("LONG", "x".repeat(2_000));
    submit(spec(), 3);
    long batch = submit(large, 1).getFirst();
    partition.restless.restart(0);

    assertThat(keysIn('H')).isEqualTo(1);
    assertThat(partition.job(new JobId(batch, 0)).getSpec().getEnvMap())
        .isEqualTo(large.getEnvMap());
    assertThat(partition.countByScan("").getTotal()).isEqualTo(4);
    assertThat(actOnAll(Verb.VERB_CANCEL)).isEqualTo(4);
    assertThat(actOnAll(Verb.VERB_DELETE)).isEqualTo(4);
    assertThat(keysIn('H') + keysIn('P')).isZero();
  }

  @Test
  void aReplicaThatOpensFormat1CarriesOnLikeTheOthers() {
    List<Long> batches = submit(spec(), 50);
    partition.restless.restart(0);
    rewriteInFormat1();
    partition.restless.reopen();
    assertThat(keysIn('H')).isEqualTo(50);
    assertThat(keysIn('L')).isEqualTo(49);

    batches.addAll(submit(spec(), 40));
    assertThat(partition.countByScan("").getQueued()).isEqualTo(90);
    assertThat(runAndListBatches(1_000)).isEqualTo(batches);
    assertThat(partition.countByScan("default").getSucceeded()).isEqualTo(90);
    assertThat(actOnAll(Verb.VERB_DELETE)).isEqualTo(90);
    assertThat(keysIn('H') + keysIn('P') + keysIn('L')).isZero();
  }

  @Test
  void sweepsOfAnEarlierFormatAreListedByQueue() {
    SweepDefinition.Builder one = SweepDefinition.newBuilder().setIndexes("1");
    long ended = partition.submit(TestPartition.sweep(spec(), one));
    actOnAll(Verb.VERB_CANCEL);
    long open = partition.submit(TestPartition.sweep(spec(), one));
    partition.submit(TestPartition.sweep(spec().setQueue("other"), one));
    partition.restless.restart(0);
    store.keys.keySet().removeIf(key -> key[0] == 'B');
    Image image = Codecs.parse(Image.parser(), stored(TableKeys.IMAGE));
    store.put(TableKeys.IMAGE, image.toBuilder().setFormat(3).build().toByteArray());

    partition.restless.reopen();

    SweepsQuery.Builder query = SweepsQuery.newBuilder().setQueue("default");
    assertThat(partition.query(Query.newBuilder().setSweeps(query)).getPartsList())
        .extracting(Part::getBatch)
        .containsExactly(open, ended);
    assertThat(
            partition.query(Query.newBuilder().setSweeps(query.setUnfinished(true))).getPartsList())
        .extracting(Part::getBatch)
        .containsExactly(open);
  }

  @Test
  void anImageIsMarkedSoThatVersionsWhichWouldMisreadItsStoreRefuseIt() {
    submit(spec(), 1);
    partition.restless.restart(0);

    assertThat(Codecs.parse(Image.parser(), stored(TableKeys.IMAGE)).getFormat()).isEqualTo(13);
  }

  @Test
  void aStoreOfALaterFormatIsRefusedByName() {
    MemoryStore later = new MemoryStore();
    later.put(TableKeys.IMAGE, Image.newBuilder().setFormat(14).build().toByteArray());

    assertThatThrownBy(() -> Partition.open(3, 4, later))
        .hasMessageContaining("3 is stored in format 14");
  }

  private List<Long> submit(JobSpec.Builder spec, int batches) {
    return new ArrayList<>(
        IntStream.range(0, batches).mapToObj(_ -> partition.submitOne(spec).batch()).toList());
  }

  private List<Long> runAndListBatches(int jobs) {
    List<Lease> leases = partition.lease(jobs);
    leases.forEach(lease -> partition.complete(lease, 0, ""));
    return leases.stream().map(lease -> partition.id(lease).batch()).toList();
  }

  private long actOnAll(Verb verb) {
    var action = ActOnQueue.newBuilder().setQueue("default").setAct(Act.newBuilder().setVerb(verb));
    return partition.order(Order.newBuilder().setActOnQueue(action)).getChanged();
  }

  private long keysIn(char table) {
    return store.keys.keySet().stream().filter(key -> key[0] == table).count();
  }

  /** Gives every header and every entry behind a lane's head a key of its own. */
  private void rewriteInFormat1() {
    for (var entry :
        Map.copyOf(store.keys.subMap(TableKeys.BATCHES, TableKeys.after(TableKeys.BATCHES)))
            .entrySet()) {
      BatchProgress progress = Codecs.parse(BatchProgress.parser(), entry.getValue());
      store.put(
          TableKeys.header(TableKeys.lastNumber(entry.getKey())),
          progress.getHeader().toByteArray());
      store.put(entry.getKey(), progress.toBuilder().clearHeader().build().toByteArray());
    }
    Image.Builder image = Codecs.parse(Image.parser(), stored(TableKeys.IMAGE)).toBuilder();
    image.getLanesBuilderList().forEach(this::rewriteInFormat1);
    store.put(TableKeys.IMAGE, image.setFormat(1).build().toByteArray());
  }

  private void rewriteInFormat1(StoredLane.Builder lane) {
    LaneBlock.Builder all = LaneBlock.newBuilder();
    for (long block = lane.getFarFirst(); block < lane.getFarEnd(); block++) {
      all.mergeFrom(
          Codecs.parse(LaneBlock.parser(), stored(TableKeys.laneBlock(lane.getId(), block))));
    }
    all.mergeFrom(lane.getLast());
    for (int i = 0; i < all.getBatchesCount(); i++) {
      var entry =
          LaneEntry.newBuilder().setBatch(all.getBatches(i)).setSubmittedMs(all.getSubmittedMs(i));
      store.put(
          TableKeys.laneBlock(lane.getId(), lane.getFarFirst() + i), entry.build().toByteArray());
    }
    lane.clearLast().setFarEnd(lane.getFarFirst() + all.getBatchesCount());
  }

  private byte[] stored(byte[] key) {
    return Objects.requireNonNull(store.get(key));
  }
}
