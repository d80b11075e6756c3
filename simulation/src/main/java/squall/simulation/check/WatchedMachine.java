package squall.simulation.check;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.UsageBy;
import squall.core.model.Codecs;
import squall.core.proto.HintsQuery;
import squall.core.proto.OutboxQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Replies;
import squall.core.proto.ScanQuery;
import squall.core.proto.UsageQuery;
import squall.replication.ReplicatedStateMachine;

/**
 * One replica's real state machine, held against the {@link Reference}: each entry and each answer,
 * and its whole state after a start or a snapshot, and when the {@link Audit} asks.
 */
final class WatchedMachine implements ReplicatedStateMachine {
  /** Keeps a comparison quick in a run with a huge sweep. */
  private static final int JOBS_COMPARED = 500;

  private final Audit audit;
  private final String server;
  private final int partition;
  private final ReplicatedStateMachine machine;
  private final Reference reference;
  private long applied;
  private boolean compared;
  private boolean leads;

  WatchedMachine(Audit audit, String server, int partition, ReplicatedStateMachine machine) {
    this.audit = audit;
    this.server = server;
    this.partition = partition;
    this.machine = machine;
    reference = audit.truth().partition(partition);
    applied = parse(ask(hints())).getHints().getVersion();
  }

  @Override
  public boolean joinsCommands() {
    return machine.joinsCommands();
  }

  @Override
  public List<ByteString> apply(long index, ByteString command, boolean wantsAnswer) {
    List<ByteString> answer = machine.apply(index, command, wantsAnswer);
    if (index > reference.last() && applied == reference.last()) {
      audit.committed(partition, index, command, leads);
    }
    if (wantsAnswer) {
      audit.cuts().answered(partition, index);
    }
    Reference.Committed entry = reference.at(index);
    if (entry == null || entry.previous() != applied || !entry.command().equals(command)) {
      fail(
          Check.ONE_LOG,
          "applied an entry %d after %d that others did not".formatted(index, applied));
    } else if (wantsAnswer && !withoutHints(answer).equals(entry.replies())) {
      fail(Check.REPLICAS_EQUAL, "gave another answer to entry " + index);
    } else if (index == reference.last() && (!compared || audit.awaits(partition, server))) {
      compareState();
    }
    applied = index;
    return answer;
  }

  @Override
  public boolean didWork() {
    return machine.didWork();
  }

  @Override
  public boolean didAskedWork() {
    return machine.didAskedWork();
  }

  @Override
  public boolean looksLikeWork(ByteString command) {
    return machine.looksLikeWork(command);
  }

  @Override
  public @Nullable Fingerprint fingerprint() {
    return machine.fingerprint();
  }

  @Override
  public void query(ByteString query, Consumer<ByteString> answer) {
    machine.query(query, answer);
  }

  @Override
  public boolean wantsSave() {
    return machine.wantsSave();
  }

  @Override
  public long imageBytes() {
    return machine.imageBytes();
  }

  @Override
  public boolean prepareSave(long through) {
    return machine.prepareSave(through);
  }

  @Override
  public void save(long releaseThrough) {
    machine.save(releaseThrough);
  }

  @Override
  public void supplement(BiConsumer<byte[], Supplier<byte[]>> put) {
    machine.supplement(put);
  }

  @Override
  public void lead(Leadership leadership) {
    audit.trace().count("elections", 1);
    leads = true;
    machine.lead(watched(leadership));
  }

  private Leadership watched(Leadership real) {
    return Reflection.newProxy(
        Leadership.class,
        (_, method, arguments) -> {
          if (method.getName().equals("propose")) {
            audit.proposed(partition, (ByteString) arguments[0]);
          }
          return method.invoke(real, arguments);
        });
  }

  @Override
  public void beforeAppend() {
    machine.beforeAppend();
  }

  @Override
  public void follow() {
    leads = false;
    machine.follow();
  }

  private void compareState() {
    compare(hints());
    compare(Query.newBuilder().setOutbox(OutboxQuery.getDefaultInstance()));
    compare(Query.newBuilder().setActions(0));
    for (UsageBy by :
        List.of(UsageBy.USAGE_BY_TEAM, UsageBy.USAGE_BY_SWEEP, UsageBy.USAGE_BY_SUBMITTER)) {
      compare(Query.newBuilder().setUsage(UsageQuery.newBuilder().setBy(by)));
    }

    Query.Builder list = Query.newBuilder().setList(ScanQuery.newBuilder().setLimit(JOBS_COMPARED));
    for (Job job : compare(list).getJobsList()) {
      if (job.hasCheckpoint()) {
        compare(Query.newBuilder().setCheckpoint(audit.truth().parse(job.getId()).toRef()));
      }
    }
    compared = true;
    audit.compared(partition, server);
  }

  private QueryReply compare(Query.Builder query) {
    QueryReply expected = reference.query(query);
    ByteString found = ask(query);
    if (expected.hasHints()) {
      QueryReply.Builder replicated = parse(found).toBuilder();
      replicated.getHintsBuilder().clearDiskShort().clearMemory();
      found = replicated.build().toByteString();
    }
    if (!found.equals(expected.toByteString())) {
      String question = TextFormat.printer().emittingSingleLine(true).printToString(query);
      audit.trace().note("Expected %s but found %s", expected, parse(found));
      fail(Check.REPLICAS_EQUAL, "gives another answer to " + question);
    }
    return expected;
  }

  private ByteString ask(Query.Builder query) {
    AtomicReference<ByteString> answer = new AtomicReference<>(ByteString.EMPTY);
    machine.query(query.clone().setAtOnce(true).build().toByteString(), answer::set);
    return answer.get();
  }

  private static QueryReply parse(ByteString answer) {
    return Codecs.parse(QueryReply.parser(), answer);
  }

  private void fail(Check check, String what) {
    audit.trace().fail(check, "Partition %d on %s %s.".formatted(partition, server, what), null);
  }

  private static Query.Builder hints() {
    return Query.newBuilder().setHints(HintsQuery.getDefaultInstance());
  }

  private static List<Replies> withoutHints(List<ByteString> answers) {
    return answers.stream()
        .map(answer -> Codecs.parse(Replies.parser(), answer).toBuilder().clearHints().build())
        .toList();
  }
}
