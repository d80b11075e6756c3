package squall.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Outcome;
import squall.api.Row;
import squall.api.Verb;
import squall.core.filter.Scopes;
import squall.core.model.Codecs;
import squall.core.model.EarlierEntries;
import squall.core.model.EncodedLeases;
import squall.core.model.EntryLayout;
import squall.core.model.IndexRanges;
import squall.core.model.JobId;
import squall.core.proto.Act;
import squall.core.proto.ActOnBatch;
import squall.core.proto.ActOnQueue;
import squall.core.proto.AtOnce;
import squall.core.proto.BatchHeader;
import squall.core.proto.Commands;
import squall.core.proto.Delivered;
import squall.core.proto.Filter;
import squall.core.proto.Finish;
import squall.core.proto.ForReview;
import squall.core.proto.Grant;
import squall.core.proto.Granted;
import squall.core.proto.Hints;
import squall.core.proto.HintsQuery;
import squall.core.proto.JobsQuery;
import squall.core.proto.LaneHint;
import squall.core.proto.MemoryUse;
import squall.core.proto.NewBatch;
import squall.core.proto.Order;
import squall.core.proto.OrderReply;
import squall.core.proto.OutboxQuery;
import squall.core.proto.Page;
import squall.core.proto.Parcel;
import squall.core.proto.PartsQuery;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.Renewals;
import squall.core.proto.Replies;
import squall.core.proto.Ruling;
import squall.core.proto.Save;
import squall.core.proto.ScanQuery;
import squall.core.proto.Scope;
import squall.core.proto.Submit;
import squall.core.proto.SweepDefinition;
import squall.core.proto.Troubled;
import squall.core.proto.Verdict;
import squall.core.query.Read;
import squall.core.state.StateHashes;

/**
 * One partition for tests, as three replicas. One never saves; one saves, cuts its log and restarts
 * at random; one does the same but never answers commands. Every test thereby also checks that they
 * give the same answers.
 */
public final class TestPartition {
  public static final int LEASE_MS = 30_000;

  public final Replica restless;
  public final Replica steady;
  private final Replica follower;
  private final int number;
  private final int partitions;
  private final Random random = new Random(1);
  private long index;
  private long wallMs = 1_000_000;

  /** Makes each replica that of a cluster which was restored from a backup of it. */
  public void restore() {
    restore(wallMs);
  }

  /** The same, from a backup that was taken at some time. */
  public void restore(long takenMs) {
    for (Replica replica : List.of(restless, steady, follower)) {
      replica.partition.endLeases(takenMs);
    }
  }

  /** One copy of the partition. */
  public final class Replica {
    public final MemoryStore store = new MemoryStore();
    private Partition partition = Partition.open(number, partitions, store);
    private StateHashes.@Nullable Comparison comparison;

    private List<Replies> apply(ByteString entry, boolean answering) {
      List<Replies> replies =
          partition.apply(index, entry, answering).stream().map(Replies.Builder::build).toList();
      store.log.put(index, entry);
      comparison = partition.comparison();
      return replies;
    }

    public void restart(long releaseThrough) {
      save(releaseThrough);
      reopen();
    }

    boolean prepareSave(long through) {
      boolean[] done = {false};
      store.inSave(() -> done[0] = partition.prepareSave(through));
      return done[0];
    }

    public boolean wantsSave() {
      return partition.wantsSave();
    }

    public void reopen() {
      partition = Partition.open(number, partitions, store);
    }

    private void save(long releaseThrough) {
      store.inSave(() -> partition.save(releaseThrough));
      store.log.headMap(releaseThrough, true).clear();
    }

    private void fidget() {
      switch (fidgets ? random.nextInt(6) : -1) {
        case 0 -> save(index - random.nextInt(4));
        case 1 -> restart(index - random.nextInt(4));
        case 2 -> becomeSnapshot();
        case 3 -> prepareSave(index - random.nextInt(4));
        default -> {}
      }
    }

    private void becomeSnapshot() {
      save(0);
      store.inSave(() -> partition.supplement(store::putLater));
      store.log.clear();
      partition = Partition.open(number, partitions, store);
    }
  }

  /** The format of the entries that follow. */
  public byte format = EntryLayout.FORMAT;

  /** Whether two of the replicas save and restart at random. */
  public boolean fidgets = true;

  /** Who takes the next leases. */
  public String worker = "w";

  /** The secret of that worker's stream, or 0 if it uses single calls. */
  public int secret;

  public TestPartition() {
    this(0, 1);
  }

  public TestPartition(int number, int partitions) {
    this.number = number;
    this.partitions = partitions;
    steady = new Replica();
    steady.partition.cacheCommands(() -> 1 << 20);
    restless = new Replica();
    follower = new Replica();
  }

  public Replies apply(Commands.Builder commands, ByteString... checkpoints) {
    commands.setWallMs(++wallMs).setLeaseMs(LEASE_MS);
    ByteString encoded = EntryLayout.encode(commands.build(), List.of(checkpoints));
    ByteString entry =
        format < EntryLayout.FORMAT ? EarlierEntries.backdate(encoded, format) : encoded;
    return applyTogether(entry).getFirst();
  }

  /** Applies encoded shipments as one entry. */
  public List<Replies> applyTogether(ByteString... shipments) {
    index++;
    ByteString entry = ByteString.copyFrom(List.of(shipments));
    List<Replies> replies = steady.apply(entry, true);
    assertThat(restless.apply(entry, true)).isEqualTo(replies);
    var _ = follower.apply(entry, false);
    restless.fidget();
    follower.fidget();
    return replies;
  }

  public void stepWallClock(long ms) {
    wallMs += ms;
  }

  /** Gives a way to take every replica back to this moment. */
  public Runnable copy() {
    long then = index;
    Map<Long, ByteString> log = new TreeMap<>(steady.store.log);
    return () -> {
      for (Replica replica : List.of(steady, restless, follower)) {
        replica.store.keys.clear();
        replica.store.log.clear();
        replica.reopen();
        log.forEach(
            (at, entry) -> {
              index = at;
              var _ = replica.apply(entry, false);
            });
      }
      index = then;
    };
  }

  /** Whether each replica that could compare its hash with the steady one's found it equal. */
  public List<Boolean> check() {
    apply(Commands.newBuilder().setCheck(steady.partition.nextCheck().setSeed(random.nextLong())));
    return Stream.of(restless, follower)
        .flatMap(replica -> Stream.ofNullable(replica.comparison))
        .map(StateHashes.Comparison::equal)
        .toList();
  }

  public QueryReply query(Query.Builder query) {
    QueryReply reply = steady.partition.query(query.build()).build();
    assertAlike(restless.partition.query(query.build()).build(), reply);
    assertAlike(follower.partition.query(query.build()).build(), reply);
    return reply;
  }

  private static void assertAlike(Message one, Message other) {
    if (!one.equals(other)) {
      assertThat(standard(one)).isEqualTo(standard(other));
    }
  }

  /** The same bitmap or histogram may be encoded in several ways. */
  private static Object standard(Object value) {
    if (value instanceof Message message) {
      Message.Builder copy = message.newBuilderForType();
      message.getAllFields().forEach((field, it) -> copy.setField(field, standard(it)));
      return copy.build();
    } else if (value instanceof List<?> list) {
      return list.stream().map(TestPartition::standard).toList();
    } else if (value instanceof ByteString bytes && bytes.size() > 8) {
      if ((bytes.byteAt(0) == ':' || bytes.byteAt(0) == ';') && bytes.byteAt(1) == '0') {
        return ByteString.copyFromUtf8(Arrays.toString(Codecs.bitmap(bytes).toArray()));
      } else if (bytes.byteAt(0) == 0x1c && bytes.byteAt(1) == (byte) 0x84) {
        return bytes.substring(0, 24).concat(bytes.substring(32));
      }
    }
    return value;
  }

  /** Begins a read at the replica that never restarts. */
  public Read read(Query.Builder query) {
    return steady.partition.read(query.build());
  }

  public OrderReply order(Order.Builder order) {
    return apply(Commands.newBuilder().addOrders(order)).getOrders(0);
  }

  /** Carries the next parcel twice, and gives a way to do so again. Null if there is none. */
  public @Nullable Runnable deliverParcel(TestPartition to) {
    Query.Builder ask = Query.newBuilder().setOutbox(OutboxQuery.newBuilder().setTo(to.number));
    Parcel parcel = query(ask).getOutbox().getParcel();
    if (parcel.getNoticesCount() == 0) {
      return null;
    }
    Delivered.Builder delivered =
        Delivered.newBuilder()
            .setTo(to.number)
            .setSequence(parcel.getNoticesList().getLast().getSequence());
    Order.Builder deliver = Order.newBuilder().setParcel(parcel);
    long changed = to.order(deliver).getChanged();
    assertThat(to.order(deliver).getChanged()).isEqualTo(changed);
    Runnable again =
        () -> {
          delivered.setChanged(to.order(deliver).getChanged());
          order(Order.newBuilder().setDelivered(delivered));
        };
    again.run();
    return again;
  }

  public static JobSpec.Builder spec() {
    return JobSpec.newBuilder().setQueue("default").setSlots(1);
  }

  /** A submission of jobs whose commands are "run 0", "run 1" and so on. */
  public static Order.Builder jobs(JobSpec.Builder spec, int count) {
    List<Row> commands =
        IntStream.range(0, count)
            .mapToObj(i -> Row.newBuilder().addValues("run").addValues("" + i).build())
            .toList();
    NewBatch.Builder batch =
        NewBatch.newBuilder()
            .setHeader(BatchHeader.newBuilder().setSpec(spec))
            .setCount(count)
            .addAllPages(pages(commands));
    return Order.newBuilder().setSubmit(Submit.newBuilder().addBatches(batch));
  }

  /** A single job with these settings, which come with it. */
  public static Order.Builder single(JobSpec.Builder spec) {
    NewBatch.Builder batch =
        NewBatch.newBuilder()
            .setHeader(BatchHeader.newBuilder().setSpec(spec))
            .setSettingsId(spec.build().toByteString())
            .setCount(1)
            .setJob(JobSpec.newBuilder().addCommand("run").build().toByteString());
    return Order.newBuilder().setSubmit(Submit.newBuilder().addBatches(batch));
  }

  public JobId submitSingle(JobSpec.Builder spec) {
    OrderReply reply = order(single(spec));
    return new JobId(reply.getBatches(0), reply.getFirstIndexes(0));
  }

  public OrderReply act(JobId job, Verb verb) {
    ActOnBatch.Builder act = ActOnBatch.newBuilder().setBatch(job.batch()).setIndex(job.index());
    return order(Order.newBuilder().setActOnBatch(act.setAct(Act.newBuilder().setVerb(verb))));
  }

  public static Order.Builder sweep(JobSpec.Builder spec, SweepDefinition.Builder sweep) {
    sweep.setTotal(IndexRanges.parse(sweep.getIndexes()).getCardinality());
    BatchHeader.Builder header = BatchHeader.newBuilder().setSpec(spec).setSweep(sweep);
    return Order.newBuilder()
        .setSubmit(Submit.newBuilder().addBatches(NewBatch.newBuilder().setHeader(header)));
  }

  public static List<ByteString> pages(List<Row> rows) {
    return Lists.partition(rows, 64).stream()
        .map(page -> Page.newBuilder().addAllRows(Lists.transform(page, Row::toByteString)))
        .map(page -> page.build().toByteString())
        .toList();
  }

  public long submit(Order.Builder order) {
    return order(order).getBatches(0);
  }

  public JobId submitOne(JobSpec.Builder spec) {
    return new JobId(submit(jobs(spec, 1)), 0);
  }

  public MemoryUse memory() {
    return steady.partition.memory();
  }

  public Hints hints() {
    return query(Query.newBuilder().setHints(HintsQuery.getDefaultInstance())).getHints();
  }

  /** Leases up to this many jobs, most urgent lane first. */
  public List<Lease> lease(int count) {
    List<Lease> leases = new ArrayList<>();
    List<LaneHint> lanes = new ArrayList<>(hints().getLanesList());
    lanes.sort((a, b) -> Integer.compare(b.getKey().getPriority(), a.getKey().getPriority()));
    for (LaneHint lane : lanes) {
      Grant.Builder grant =
          Grant.newBuilder()
              .setLane(lane.getId())
              .setCount(count - leases.size())
              .setWorker(worker)
              .setHolder(secret);
      Granted granted = apply(Commands.newBuilder().addGrants(grant)).getGrants(0);
      leases.addAll(EncodedLeases.decode(granted.getLeasesList()));
    }
    return leases;
  }

  public Lease lease() {
    List<Lease> leases = lease(1);
    assertThat(leases).hasSize(1);
    return leases.getFirst();
  }

  public JobId id(Lease lease) {
    return Objects.requireNonNull(JobId.parse(lease.getJobId(), partitions));
  }

  /** Returns whether the lease still holds. */
  public boolean renew(Lease lease) {
    JobId job = id(lease);
    Renewals.Builder renewals =
        Renewals.newBuilder()
            .addBatches(job.batch())
            .addIndexes(job.index())
            .addEpochs(lease.getEpoch());
    return apply(Commands.newBuilder().setRenewals(renewals)).getLostCount() == 0;
  }

  public Ruling checkpoint(Lease lease, long sequence, String text) {
    ByteString data = ByteString.copyFromUtf8(text);
    return apply(Commands.newBuilder().addSaves(save(lease, sequence, data)), data).getSaves(0);
  }

  public Save.Builder save(Lease lease, long sequence, ByteString data) {
    return Save.newBuilder()
        .setBatch(id(lease).batch())
        .setIndex(id(lease).index())
        .setEpoch(lease.getEpoch())
        .setSequence(sequence)
        .setSize(data.size())
        .setCrc32C(EntryLayout.checksum(data));
  }

  public Ruling complete(Lease lease, int exitCode, String output) {
    Verdict.Builder verdict =
        Verdict.newBuilder()
            .setExitCode(exitCode)
            .setOutput(ByteString.copyFromUtf8(output))
            .setOutcome(exitCode == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED);
    return apply(Commands.newBuilder().addFinishes(finish(lease, verdict))).getFinishes(0);
  }

  public Ruling release(Lease lease) {
    Verdict.Builder verdict = Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED);
    return apply(Commands.newBuilder().addFinishes(finish(lease, verdict))).getFinishes(0);
  }

  public Ruling endSlice(Lease lease) {
    return send(report(lease).setSliced(Verdict.newBuilder().setOutcome(Outcome.OUTCOME_RELEASED)));
  }

  public Ruling send(Finish.Builder report) {
    return apply(Commands.newBuilder().addFinishes(report)).getFinishes(0);
  }

  /** The plainest ending that has this verdict's outcome. */
  public Finish.Builder finish(Lease lease, Verdict.Builder verdict) {
    return switch (verdict.getOutcome()) {
      case OUTCOME_RELEASED -> report(lease).setReleased(verdict);
      case OUTCOME_SETUP_FAILED -> report(lease).setSetupFailed(verdict);
      case OUTCOME_MACHINE_IN_DOUBT ->
          report(lease).setTroubled(Troubled.newBuilder().setReport(verdict));
      default -> report(lease).setCompleted(verdict);
    };
  }

  /** Hands a job back with a failure for another machine to try, or with a second run's pass. */
  public Finish.Builder forReview(Lease lease, Verdict.Builder result) {
    int exitCode = result.getExitCode();
    boolean passed = exitCode == 0 || lease.getSpec().getSkipOnList().contains(exitCode);
    ForReview.Builder both = ForReview.newBuilder().setResult(result);
    both.getReportBuilder()
        .setOutcome(passed ? Outcome.OUTCOME_RELEASED : Outcome.OUTCOME_MACHINE_IN_DOUBT);
    return passed ? report(lease).setPassedAgain(both) : report(lease).setReferred(both);
  }

  /** It lacks only its case. */
  public Finish.Builder report(Lease lease) {
    return Finish.newBuilder()
        .setBatch(id(lease).batch())
        .setIndex(id(lease).index())
        .setEpoch(lease.getEpoch())
        .setHolder(secret);
  }

  public OrderReply act(long batch, Act.Builder act) {
    return order(
        Order.newBuilder().setActOnBatch(ActOnBatch.newBuilder().setBatch(batch).setAct(act)));
  }

  /** Asks for all of a queue in one step, naming at most this many of its set-aside batches. */
  public OrderReply actAtOnce(String queue, Act.Builder act, int named) {
    List<Long> setAside = query(Query.newBuilder().setSetAside(queue)).getBatchesList();
    AtOnce.Builder atOnce = AtOnce.newBuilder().addAllSetAside(Iterables.limit(setAside, named));
    return order(
        Order.newBuilder()
            .setActOnQueue(ActOnQueue.newBuilder().setQueue(queue).setAct(act).setAtOnce(atOnce)));
  }

  /** Every job, by the order of its batch. */
  public List<Job> jobs() {
    List<Job> jobs = new ArrayList<>();
    ScanQuery.Builder page = ScanQuery.newBuilder().setLimit(1_000);
    QueryReply reply;
    do {
      reply = query(Query.newBuilder().setList(page));
      jobs.addAll(reply.getJobsList());
      page.setFrom(reply.getNext());
    } while (reply.hasNext());
    return jobs;
  }

  public void advance(int ms) {
    for (int left = ms; left > 0; left -= 1_000) {
      apply(Commands.newBuilder().setTickMs(Math.min(1_000, left)));
    }
  }

  public void letLeasesLapse() {
    advance(LEASE_MS + 1_000);
  }

  public Job job(JobId id) {
    return query(Query.newBuilder().setJobs(JobsQuery.newBuilder().addJobs(id.toRef()))).getJobs(0);
  }

  public Counts count(Scope.Builder scope) {
    return query(Query.newBuilder().setCount(ScanQuery.newBuilder().setScope(scope))).getCounts();
  }

  /** A filter, though it passes every job, makes the partition read each batch. */
  public Counts countByScan(String queue) {
    Filter.Builder all = Filter.newBuilder().putWhere("state", String.join(",", Scopes.STATES));
    return count(Scope.newBuilder().setQueue(queue).setFilter(all));
  }

  public Counts counts(long batch) {
    Query.Builder query = Query.newBuilder().setParts(PartsQuery.newBuilder().addBatches(batch));
    return query(query).getParts(0).getCounts();
  }
}
