package squall.core.mix;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.mix.Feature.FILTERS;
import static squall.core.mix.Feature.KEYS;
import static squall.core.mix.Feature.LOSS;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Condition;
import squall.api.JobChanges;
import squall.api.Lease;
import squall.core.TestPartition;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Filter;
import squall.core.proto.Hints;
import squall.core.proto.HintsQuery;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.Part;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Replies;
import squall.core.proto.SetPolicy;

/** One history's partitions, and what has been done to them so far. */
final class Mix {
  static final String SHA = "0".repeat(64);
  static final String CLUSTER = "0123456789ab";

  record Known(long id, RoaringBitmap jobs, boolean files) {}

  record Held(Lease lease, String worker, int secret, long shipment) {}

  final Dice dice;
  final int partitions;
  final List<String> queues;
  final List<TestPartition> shards;
  final List<Known> known = new ArrayList<>();
  final List<Held> leases = new ArrayList<>();

  /** Each repeats an order that had a key. */
  final List<Runnable> keyed = new ArrayList<>();

  final List<Runnable> oldDeliveries = new ArrayList<>();
  final List<Supplier<String>> trace = new ArrayList<>();
  final List<Commands> sent = new ArrayList<>();

  /** The length of the record of actions. */
  long actions;

  private Commands.@Nullable Builder gathered;
  private int gatheredAt;

  Mix(Dice dice) {
    this.dice = dice;
    int count = dice.oneIn(3) || dice.has(LOSS) ? 2 + dice.below(2) : 1;
    partitions = count;
    queues = List.of("t/a", "t/b", "u").subList(0, 1 + dice.below(3));
    shards = IntStream.range(0, count).mapToObj(at -> new TestPartition(at, count)).toList();
  }

  TestPartition shard(int at) {
    return shards.get(at);
  }

  int format() {
    return shard(0).format;
  }

  String queue() {
    return dice.any(queues);
  }

  void note(Supplier<String> text) {
    trace.add(text);
  }

  Replies apply(int at, Commands.Builder commands) {
    Commands built = commands.build();
    sent.add(built);
    note(() -> "p" + at + " " + brief(built));
    return shard(at).apply(commands);
  }

  /** Until {@link #stopGathering}, that partition's orders go into these commands, unanswered. */
  Commands.Builder gatherOrders(int at) {
    gathered = Commands.newBuilder();
    gatheredAt = at;
    return gathered;
  }

  void stopGathering() {
    gathered = null;
  }

  OrderReply order(int at, Order.Builder order) {
    order.setBy("u");
    if (gathered != null && at == gatheredAt) {
      gathered.addOrders(order);
      return OrderReply.getDefaultInstance();
    }
    if (dice.may(KEYS, 3)) {
      order.setKey(ByteString.copyFromUtf8("%016x".formatted(dice.anyLong())));
      order.setDigest(ByteString.copyFromUtf8("0".repeat(16))).setCall(dice.below(3));
      Order.Builder again = order.hasSubmit() ? order.clone().setRepeat(true) : order.clone();
      keyed.add(() -> apply(at, Commands.newBuilder().addOrders(again)));
    }
    OrderReply reply = apply(at, Commands.newBuilder().addOrders(order)).getOrders(0);
    note(() -> "  -> " + brief(reply));
    return reply;
  }

  QueryReply query(int at, Query.Builder query) {
    try {
      return shard(at).query(query);
    } catch (RuntimeException | AssertionError failure) {
      note(() -> "p" + at + " is asked " + brief(query));
      throw failure;
    }
  }

  private static String brief(MessageOrBuilder message) {
    return Ascii.truncate(
        TextFormat.printer().emittingSingleLine(true).printToString(message), 900, "...");
  }

  Hints hints(int at) {
    return query(at, Query.newBuilder().setHints(HintsQuery.getDefaultInstance())).getHints();
  }

  Part part(int at, long batch) {
    PartsQuery.Builder parts =
        PartsQuery.newBuilder().addBatches(batch).setHeader(true).setProduct(true);
    return query(at, Query.newBuilder().setParts(parts)).getParts(0);
  }

  JobId id(Held held) {
    return shards.getFirst().id(held.lease());
  }

  void tick(int at, int ms) {
    note(() -> "p" + at + " ticks " + ms);
    for (int left = ms; left > 0; left -= 10_000) {
      shards.get(at).apply(Commands.newBuilder().setTickMs(Math.min(left, 10_000)));
    }
  }

  void deliverAll(int from) {
    for (TestPartition to : shards) {
      int parcels = 0;
      for (Runnable again = shards.get(from).deliverParcel(to);
          again != null;
          again = shards.get(from).deliverParcel(to)) {
        note(() -> "a parcel from p" + from + " to p" + shards.indexOf(to));
        oldDeliveries.add(again);
        assertThat(++parcels).as("parcels in a row").isLessThan(2_000);
      }
    }
  }

  void policy(String name, int cap, SetPolicy.Builder policy) {
    policy.getSettingsBuilder().setName(name);
    if (cap >= 0) {
      policy.getSettingsBuilder().setMaxRunning(cap);
    }
    order(0, Order.newBuilder().setSetPolicy(policy));
  }

  int anyIndex(Known batch) {
    return batch.jobs().select(dice.below(batch.jobs().getCardinality()));
  }

  Filter.Builder filter() {
    Filter.Builder filter = Filter.newBuilder();
    while (dice.may(FILTERS, 2)) {
      switch (dice.below(6)) {
        case 0, 1 -> filter.setIndexes(dice.below(4) + "-2000:" + (1 + dice.below(3)));
        case 2 ->
            filter.putWhere(
                "state",
                dice.of("queued", "running", "failed", "queued,failed", "held", "cancelled"));
        case 3 -> filter.putWhere(dice.of("x", "c", "worker"), dice.of("a", "b", "1", "w0"));
        case 4 ->
            filter.addWhereNot(
                Condition.newBuilder()
                    .setKey(dice.of("x", "c", "worker"))
                    .setValue(dice.of("a", "1", "w1")));
        default -> filter.setOwner(dice.of("u", "u", "v"));
      }
    }
    return filter;
  }

  JobChanges changes(boolean once) {
    JobChanges.Builder changes = JobChanges.newBuilder();
    do {
      switch (dice.below(5)) {
        case 0 -> changes.setTimeoutMs(dice.of(0, 1_000, 60_000));
        case 1 -> changes.setMemoryMib(dice.of(0, 100, 200, 300));
        case 2 -> changes.setSlots(dice.of(1, 2, 3));
        case 3 -> changes.setRetries(once ? 0 : dice.below(4));
        default -> changes.putRequire(dice.of("rig", "os"), dice.of("1", "2", ""));
      }
    } while (dice.oneIn(3));
    return changes.build();
  }
}
