package squall.simulation.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Lease;
import squall.core.model.EncodedLeases;
import squall.core.model.EntryLayout;
import squall.core.model.Shipment;
import squall.core.proto.Order;
import squall.core.proto.Replies;
import squall.core.state.StateHashes.Comparison;
import squall.platform.sim.World;
import squall.replication.ReplicatedStateMachine;
import squall.server.partition.Comparisons;

/** The checks that look inside the servers. They run each time that a replica applies an entry. */
public final class Audit {
  private final Trace trace;
  private final Truth truth;
  private final StartRules starts;
  private final CutRules cuts;
  private final SecondRunRules secondRuns;
  private final WebhookRules webhooks;
  private final VerdictRules verdicts;
  private final AbortRules aborts;
  private final UpdateRules updates;
  private final RenewalAges renewalAges;
  private final List<LeaseRules> leases;
  private boolean watching = true;

  /** From {@link #compareAll} on: the servers that have been compared, by partition. */
  private @Nullable SetMultimap<Integer, String> compared;

  public Audit(World world, Trace trace, int partitions, int leaseMs) {
    this.trace = trace;
    truth = new Truth(partitions);
    starts = new StartRules(trace, truth);
    verdicts = new VerdictRules(trace);
    aborts = new AbortRules(trace, truth);
    updates = new UpdateRules(trace);
    webhooks = new WebhookRules(trace, truth);
    cuts = new CutRules(world, trace, partitions);
    secondRuns = new SecondRunRules(world, trace);
    renewalAges = new RenewalAges(world, trace, truth);
    leases =
        IntStream.range(0, partitions)
            .mapToObj(_ -> new LeaseRules(world, trace, truth, renewalAges, leaseMs))
            .toList();
  }

  public Truth truth() {
    return truth;
  }

  public VerdictRules verdicts() {
    return verdicts;
  }

  public UpdateRules updates() {
    return updates;
  }

  public AbortRules aborts() {
    return aborts;
  }

  public StartRules starts() {
    return starts;
  }

  /** From now on a server may answer pulses long before it has written or applied an entry. */
  public void expectSlowCommits() {
    leases.forEach(LeaseRules::expectSlowCommits);
  }

  public RenewalAges renewalAges() {
    return renewalAges;
  }

  public WebhookRules webhooks() {
    return webhooks;
  }

  public SecondRunRules secondRuns() {
    return secondRuns;
  }

  public CutRules cuts() {
    return cuts;
  }

  /**
   * Before any server starts: expects what another cluster held at these entries, without its
   * leases. That comes from its log, so a backup that lacks anything is found out.
   */
  public void expectRestore(Audit original, List<Long> cut, long takenMs) {
    cuts.restoredFrom(original.cuts);
    for (int partition = 0; partition < cut.size(); partition++) {
      leases.get(partition).expectRestore(original.leases.get(partition));
      Reference source = original.truth.partition(partition);
      truth.partition(partition).restore(source, cut.get(partition), takenMs);
    }
  }

  /**
   * Leaves servers that start from now on unwatched. The reference copies never forget an entry.
   */
  public void lookAway() {
    watching = false;
  }

  public ReplicatedStateMachine.Factory watch(
      String server, ReplicatedStateMachine.Factory machines) {
    if (!watching) {
      return machines;
    }
    return (partition, loop, state, log) ->
        new WatchedMachine(this, server, partition, machines.open(partition, loop, state, log));
  }

  /** The replicas' own checks of each other, which must never find a difference. */
  public Comparisons comparisons(String server) {
    return new Comparisons() {
      @Override
      public String server() {
        return server;
      }

      @Override
      public void compared(int partition, Comparison comparison) {
        trace.count("hashes compared", comparison.leader().equals(server) ? 0 : 1);
        trace.require(
            comparison.equal(),
            Check.REPLICAS_EQUAL,
            "Partition %d on %s has another hash: %s.",
            partition,
            server,
            comparison);
      }
    };
  }

  /** Some time has passed in which every partition certainly had a majority. */
  public void calmFor(long ms) {
    leases.forEach(rules -> rules.calmFor(ms));
  }

  /** Has each replica compared with the reference, when next it applies the newest entry. */
  public void compareAll() {
    compared = HashMultimap.create();
  }

  public boolean hasCompared(int replicas) {
    SetMultimap<Integer, String> done = compared;
    return done != null
        && IntStream.range(0, leases.size()).allMatch(p -> done.get(p).size() >= replicas);
  }

  Trace trace() {
    return trace;
  }

  boolean awaits(int partition, String server) {
    return compared != null && !compared.containsEntry(partition, server);
  }

  void compared(int partition, String server) {
    if (compared != null) {
      compared.put(partition, server);
    }
  }

  /** A leader has proposed a command of its own. */
  void proposed(int partition, ByteString command) {
    leases.get(partition).proposed(command);
  }

  /** The first replica to apply an entry has done so. */
  void committed(int partition, long index, ByteString command, boolean byLeader) {
    Reference reference = truth.partition(partition);
    List<Replies> replies = reference.apply(index, command).replies();
    List<Shipment> shipments = EntryLayout.decode(command).shipments();
    trace.mix(command.hashCode());
    trace.count("entries shared by servers", shipments.size() > 1 ? 1 : 0);
    for (int i = 0; i < shipments.size(); i++) {
      List<Order> orders = shipments.get(i).commands().getOrdersList();
      if (orders.stream().anyMatch(order -> order.getActOnQueue().hasAtOnce())) {
        trace.count("acts at once", 1);
      }
      if (trace.isTold()) {
        trace.note(
            "entry %d.%d: %s",
            partition, index, Entries.describe(shipments.get(i), replies.get(i)));
      }
    }
    List<List<Lease>> granted =
        replies.stream()
            .flatMap(each -> each.getGrantsList().stream())
            .map(grant -> EncodedLeases.decode(grant.getLeasesList()))
            .toList();
    cuts.committed(partition, index);
    granted.forEach(grant -> grant.forEach(cuts::granted));
    leases.get(partition).applied(command, shipments, replies, reference.justChanged(), byLeader);
    granted.forEach(starts::granted);
    granted.forEach(grant -> grant.forEach(updates::granted));
  }
}
