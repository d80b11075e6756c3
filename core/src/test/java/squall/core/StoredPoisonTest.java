package squall.core;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.core.TestPartition.spec;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.ListValue;
import com.google.protobuf.Struct;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.Value;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Action;
import squall.api.Axis;
import squall.api.Durations;
import squall.api.FollowReply;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Row;
import squall.api.Selector;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.Commands;
import squall.core.proto.Order;
import squall.core.proto.Query;
import squall.core.proto.StagePages;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Verdict;

/** What earlier releases let into the log, and then halted on, can be applied and read. */
final class StoredPoisonTest {

  private enum Level {
    OBJECT,
    LIST
  }

  private final TestPartition partition = new TestPartition();

  StoredPoisonTest() {
    partition.format = 2;
  }

  @Test
  void dataThatCouldBeReadIsUnchanged() throws InvalidProtocolBufferException {
    assertThat(readBack(nested(Level.OBJECT, 31))).isEqualTo(nested(Level.OBJECT, 31));
    assertThat(readBack(nested(Level.LIST, 47))).isEqualTo(nested(Level.LIST, 47));
  }

  @Test
  void whatLiesTooDeepIsKeptAsJsonText() throws InvalidProtocolBufferException {
    assertThat(readBack(nested(Level.OBJECT, 32)))
        .isEqualTo(nested(Level.OBJECT, 31, "{\"a\":\"leaf\"}"));
    assertThat(readBack(nested(Level.LIST, 49))).isEqualTo(nested(Level.LIST, 47, "[[\"leaf\"]]"));
  }

  @Test
  void aNumberThatJsonLacksIsKeptAsText() throws InvalidProtocolBufferException {
    assertThat(readBack(object(Value.newBuilder().setNumberValue(Double.NaN).build())))
        .isEqualTo(nested(Level.LIST, 0, "NaN"));
  }

  @Test
  void aTimeLimitThatOverflowsIsTheLongest() {
    SweepDefinition.Builder sweep =
        SweepDefinition.newBuilder().setIndexes("1").addColumns("limit");
    sweep.addProduct(Axis.newBuilder().setName("limit").addValues("999999999d".repeat(110)));
    partition.submit(
        TestPartition.sweep(spec().addCommand("test").setTimeoutColumn("limit"), sweep));

    assertThat(partition.lease().getSpec().getTimeoutMs()).isEqualTo(Durations.LONGEST.toMillis());
  }

  @Test
  void unknownFieldsOfAnyDepthAreDropped() {
    UnknownFieldSet unknown = UnknownFieldSet.getDefaultInstance();
    for (int depth = 0; depth < 99; depth++) {
      var group = UnknownFieldSet.Field.newBuilder().addGroup(unknown).build();
      unknown = UnknownFieldSet.newBuilder().addField(999, group).build();
    }
    Selector selector = Selector.newBuilder().setQueue("default").build();
    partition.order(
        Order.newBuilder()
            .setAudit(
                Action.newBuilder().setSelector(selector.toBuilder().setUnknownFields(unknown))));

    assertThat(partition.query(Query.newBuilder().setActions(0)).getActions(0).getSelector())
        .isEqualTo(selector);
  }

  @Test
  void ofTwoColumnsThatDifferOnlyInCaseTheCheckedOneGivesASetting() {
    ByteString id = ByteString.copyFromUtf8("sixteen bytes id");
    StagePages.Builder rows = StagePages.newBuilder().setRowsId(id).addNumbers(0);
    rows.addAllPages(
        TestPartition.pages(List.of(Row.newBuilder().addValues("7").addValues("x").build())));
    rows.getGroupsBuilder().putByCombination(",,7", Codecs.encode(RoaringBitmap.bitmapOf(1)));
    partition.order(Order.newBuilder().setStage(rows));
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setIndexes("1").setRowsId(id);
    sweep.addColumns("\u0130").addColumns("i").getOptionsBuilder().setPriorityColumn("i");
    partition.submit(TestPartition.sweep(spec().addCommand("test"), sweep));

    assertThat(partition.jobs().getFirst().getSpec().getPriority()).isEqualTo(7);
    assertThat(partition.lease().getSpec().getPriority()).isEqualTo(7);
  }

  /** As a stock client gets it. */
  private Struct readBack(Struct data) throws InvalidProtocolBufferException {
    JobId job = partition.submitOne(spec());
    Lease lease = partition.lease();
    Verdict.Builder verdict =
        Verdict.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED).setData(data.toByteString());
    partition.apply(Commands.newBuilder().addFinishes(partition.finish(lease, verdict)));
    byte[] reply = FollowReply.newBuilder().addJobs(partition.job(job)).build().toByteArray();
    return FollowReply.parseFrom(reply).getJobs(0).getResult().getData();
  }

  private static Struct nested(Level level, int levels) {
    return nested(level, levels, "leaf");
  }

  /** The data's own object is one level more. */
  private static Struct nested(Level level, int levels, String leaf) {
    Value value = Value.newBuilder().setStringValue(leaf).build();
    for (int i = 0; i < levels; i++) {
      value =
          level == Level.OBJECT
              ? Value.newBuilder().setStructValue(object(value)).build()
              : Value.newBuilder().setListValue(ListValue.newBuilder().addValues(value)).build();
    }
    return object(value);
  }

  private static Struct object(Value value) {
    return Struct.newBuilder().putFields("a", value).build();
  }
}
