package squall.server.front;

import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import squall.platform.KeyValueStore;
import squall.platform.Loop;
import squall.replication.Cluster;
import squall.replication.NodeConfig;
import squall.replication.ReplicatedStateMachine;
import squall.replication.backup.BackupReader;
import squall.replication.backup.Restore;
import squall.server.FrontParts;
import squall.server.chores.OutboxRelay;
import squall.server.config.FrontConfig;
import squall.server.fleet.Inquiries;
import squall.server.fleet.SurveyedMachines;
import squall.server.fleet.service.FleetsService;
import squall.server.jobs.JobsService;
import squall.server.lease.LeasesService;
import squall.server.lease.Sessions;
import squall.server.lease.WorkerRedirector;
import squall.server.objects.ObjectsService;
import squall.server.partition.Comparisons;
import squall.server.partition.PartitionMachine;
import squall.server.permits.PermitBroker;
import squall.server.resources.Disks;
import squall.server.resources.Heaps;
import squall.server.route.Partitions;
import squall.server.sharing.Preemptions;
import squall.server.sharing.QueueSettings;
import squall.server.sharing.WideFits;
import squall.server.store.StoreAccess;
import squall.server.suites.SuitesService;
import squall.server.webhooks.Poster;
import squall.server.webhooks.RationedPoster;
import squall.server.webhooks.WebhooksService;

/**
 * All that a server does for clients and workers, short of the transport. Its services may be
 * called on any thread and never block. They keep nothing that must survive: that is in the
 * partitions.
 */
public final class Front {
  /** A lease has room for a renewal that is read this late. */
  private static final int HARMLESS_WAIT_MS = 4_000;

  private final Loop loop;
  private final Partitions partitions;
  private final Sessions sessions;
  private final WebhooksService webhooks;
  private final JobsService jobs;
  private final LeasesService leases;
  private final FleetsService fleets;
  private final ObjectsService objects;
  private final SuitesService suites;

  private Front(Loop loop, Cluster cluster, FrontConfig config, StoreAccess stores, Poster poster) {
    this.loop = loop;
    FrontParts parts = FrontParts.start(loop, cluster, config, stores);
    partitions = parts.partitions();
    OutboxRelay relay = new OutboxRelay(parts);
    sessions = new Sessions(parts);
    SurveyedMachines machines = new SurveyedMachines(parts, sessions);
    new PermitBroker(parts, relay, sessions.dispatcher(), new WideFits(parts, sessions)).start();
    webhooks = new WebhooksService(parts);
    new Heaps(parts).start();
    new Disks(parts).start();
    new Preemptions(parts, sessions).start();

    sessions.onInquiry(new Inquiries(parts, sessions, machines)::answer);
    jobs = new JobsService(parts, relay, machines, new RationedPoster(loop, poster));
    objects = new ObjectsService(parts, relay);
    suites = new SuitesService(parts, relay, machines);
    leases = new LeasesService(parts, sessions);
    fleets = new FleetsService(parts, sessions, machines, new QueueSettings(parts, relay));
    new WorkerRedirector(parts, sessions, () -> fleets.latestSample().getMachines()).start();
  }

  /** Builds a front on its loop, so that none of its tasks runs before it is whole. */
  public static CompletableFuture<Front> start(
      Loop loop, Cluster cluster, FrontConfig config, StoreAccess stores, Poster poster) {
    return CompletableFuture.supplyAsync(
        () -> new Front(loop, cluster, config, stores, poster), loop);
  }

  /** The state machines of a cluster's partitions. The suppliers are asked on their loops. */
  public static ReplicatedStateMachine.Factory machines(
      int partitions,
      int leaseMs,
      BooleanSupplier diskShort,
      LongSupplier workersWaitMs,
      Comparisons comparisons) {
    return PartitionMachine.factory(partitions, leaseMs, diskShort, workersWaitMs, comparisons);
  }

  /** Fills a founder's empty store from a backup. No lease outlives that. */
  public static void restore(KeyValueStore store, NodeConfig founder, BackupReader backup)
      throws IOException {
    long takenMs = backup.header().getTakenMs();
    Restore.fill(
        store,
        founder,
        backup,
        (state, number) ->
            PartitionMachine.endLeases(number, founder.partitions(), state, takenMs));
  }

  public List<BindableService> services() {
    return List.of(jobs, suites, leases, fleets, objects, webhooks);
  }

  public JobsService jobs() {
    return jobs;
  }

  public SuitesService suites() {
    return suites;
  }

  public WebhooksService webhooks() {
    return webhooks;
  }

  public LeasesService leases() {
    return leases;
  }

  public FleetsService fleets() {
    return fleets;
  }

  public ObjectsService objects() {
    return objects;
  }

  /** Workers with a stream to this server. */
  public int workers() {
    return sessions.count();
  }

  /** The memory of commands that wait for their partitions. Only its loop may ask. */
  public long waitingBytes() {
    return partitions.waitingBytes();
  }

  /** The memory of the buffers of commands that have no answer yet. Only its loop may ask. */
  public long heldBytes() {
    return partitions.heldBytes();
  }

  /** How long most partitions now take over an entry. Any thread may ask. */
  public long entryMs() {
    return partitions.usualEntryMs();
  }

  /** For how long its workers' messages have waited beyond what is harmless. Any thread may ask. */
  public long workersWaitMs() {
    return Math.max(0, sessions.behindMs() - HARMLESS_WAIT_MS);
  }

  /** Sends workers to other servers, ahead of a stop. */
  public void moveWorkers() {
    loop.execute(sessions::moveAll);
  }
}
