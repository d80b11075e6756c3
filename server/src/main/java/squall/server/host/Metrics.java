package squall.server.host;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Sample;
import squall.platform.real.RealPlatform;
import squall.platform.real.RocksStore;
import squall.platform.real.ThreadLoop;
import squall.replication.Node;
import squall.server.fleet.service.FleetsService;
import squall.server.history.ClusterTotals;
import squall.server.host.security.TlsFiles;

/** Names a server's figures. Each is read only when it is scraped, so none costs anything. */
record Metrics(MeterRegistry registry) {
  /** Call it once all the loops exist. */
  void addAll(
      RealPlatform platform,
      Node node,
      FleetsService fleets,
      Divergences divergences,
      @Nullable TlsFiles tls) {
    addProcess();
    addPlatform(platform);
    addNode(node);
    addDivergences(divergences);
    addFleet(fleets::latestSample);
    addChurn(fleets::tally);
    fleets.onTeams(new TeamMetrics(registry)::update);
    addShortage("started", fleets::isShortForStarted);
    addShortage("waiting", fleets::isShortForWaiting);
    if (tls != null) {
      addCertificate(tls);
    }
  }

  private void addProcess() {
    new JvmMemoryMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    double startedS = ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3;
    gauge("process.start.time.seconds", "When the process began, in Unix time.", () -> startedS);
    counter(
        "process.cpu.seconds",
        "CPU time, user and system.",
        () ->
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
                / 1e3);
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      counter(
          "jvm.gc.seconds",
          "Time spent collecting garbage.",
          () -> collector.getCollectionTime() / 1e3,
          "collector",
          collector.getName());
    }
  }

  private void addPlatform(RealPlatform platform) {
    for (ThreadLoop loop : platform.loops()) {
      counter("squall.loop.busy.seconds", "Time in tasks.", loop::busySeconds, "loop", loop.name());
      gauge("squall.loop.waiting.tasks", "Tasks queued.", loop::waitingTasks, "loop", loop.name());
    }
    counter("squall.peer.sent.bytes", "Sent to other servers.", platform.network()::sentBytes);
    counter(
        "squall.peer.dropped.messages",
        "Messages to other servers that found their queue full.",
        platform.network()::droppedMessages);
    gauge(
        "squall.store.disk.bytes",
        "The store's files.",
        () -> platform.store().map(RocksStore::diskBytes).orElse(0L));
    gauge(
        "squall.store.memory.bytes",
        "The store's buffers and cache.",
        () -> platform.store().map(RocksStore::memoryBytes).orElse(0L));
    gauge("squall.disk.size.bytes", "The size of the data disk.", platform.disk()::totalBytes);
  }

  private void addNode(Node node) {
    gauge("squall.caught.up", "1 once this server can serve.", () -> node.caughtUp() ? 1 : 0);
    gauge("squall.disk.full", "1 while a write waits for room.", () -> node.diskFull() ? 1 : 0);
    gauge("squall.disk.free.bytes", "Room on the data disk.", node::freeDiskBytes);
    gauge("squall.servers", "Servers in the cluster.", () -> node.members().size());
    gauge(
        "squall.servers.unreachable",
        "Servers that this one has not heard from lately.",
        node::unreachableServers);
    gauge("squall.slow", "1 while the others find it slow.", () -> node.isSlow() ? 1 : 0);
    gauge(
        "squall.stuttering", "1 while it pauses as others do not.", () -> node.stutters() ? 1 : 0);
    gauge("squall.lateness.seconds", "The mean wait of work here.", node::latenessSeconds);
    gauge("squall.partitions", "Partitions in the cluster.", node::partitions);
    gauge(
        "squall.partitions.held", "Partitions with a copy here.", () -> node.counters().replicas());
    gauge("squall.partitions.led", "Partitions led from here.", () -> node.counters().leaders());
    gauge(
        "squall.partitions.leaderless",
        "Partitions with no leader that this server knows.",
        () -> node.counters().leaderless());
    gauge("squall.log.bytes", "The Raft log on disk.", () -> node.counters().logBytes());
    counter(
        "squall.log.written.bytes", "Written to the log.", () -> node.counters().logBytesWritten());
    counter("squall.log.syncs", "Syncs of the log.", () -> node.counters().logSyncs());
    counter("squall.elections", "Elections won here.", () -> node.counters().elections());
    counter("squall.saves", "Saves of a replica to the store.", () -> node.counters().saves());
    counter(
        "squall.snapshot.sent.bytes",
        "Sent to rebuild other servers' replicas.",
        () -> node.counters().snapshotBytesSent());
    counter(
        "squall.snapshots.installed",
        "Replicas here that were rebuilt from another server.",
        () -> node.counters().snapshotsInstalled());
  }

  private void addDivergences(Divergences divergences) {
    counter("squall.state.checks", "Hashes compared with a leader's.", divergences::checks);
    gauge(
        "squall.partitions.diverged",
        "Partitions whose copy here has differed from a leader's.",
        () -> divergences.problems().size());
  }

  /** Every server reports the whole cluster, so queries take the maximum and not the sum. */
  private void addFleet(Supplier<Sample> fleet) {
    gauge("squall.fleet.machines", "Connected machines.", () -> fleet.get().getMachines());
    gauge("squall.fleet.slots", "Their slots.", () -> fleet.get().getSlots());
    gauge("squall.fleet.busy.slots", "Slots that run a job.", () -> fleet.get().getBusySlots());
    gauge(
        "squall.fleet.wanted.slots",
        "Slots that running and startable jobs would fill.",
        () -> fleet.get().getWantedSlots());
    gauge("squall.jobs.queued", "Jobs that wait.", () -> fleet.get().getQueued());
    gauge("squall.jobs.running", "Jobs that are leased.", () -> fleet.get().getRunning());
  }

  /** These too are of the whole cluster. */
  private void addChurn(Supplier<ClusterTotals> tally) {
    counter("squall.fleet.joins", "Machines that joined.", () -> tally.get().joins());
    counter(
        "squall.fleet.losses",
        "Machines that vanished or were reclaimed.",
        () -> tally.get().losses());
    counter(
        "squall.fleet.retirements",
        "Machines that left as planned.",
        () -> tally.get().retirements());
    counter("squall.jobs.submitted", "Jobs that were accepted.", () -> tally.get().submitted());
    counter("squall.jobs.requeued", "Jobs that were queued again.", () -> tally.get().requeues());
    counter("squall.jobs.ended", "Jobs that reached a final state.", () -> tally.get().ended());
  }

  private void addShortage(String jobs, Supplier<Boolean> isShort) {
    gauge(
        "squall.memory.short",
        "1 while such jobs fill their share of some server's heap.",
        () -> isShort.get() ? 1 : 0,
        "jobs",
        jobs);
  }

  private void addCertificate(TlsFiles tls) {
    gauge(
        "squall.certificate.expiry.timestamp.seconds",
        "When this server's certificate expires.",
        () -> tls.expiry().getEpochSecond());
  }

  private void gauge(String name, String help, Supplier<Number> value, String... tags) {
    Gauge.builder(name, value).description(help).tags(tags).register(registry);
  }

  /** Micrometer holds its first argument weakly, so the supplier goes in the function instead. */
  private void counter(String name, String help, Supplier<Number> value, String... tags) {
    FunctionCounter.builder(name, registry, _ -> value.get().doubleValue())
        .description(help)
        .tags(tags)
        .register(registry);
  }
}
