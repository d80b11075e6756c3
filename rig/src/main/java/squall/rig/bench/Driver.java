package squall.rig.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import squall.api.Counts;
import squall.api.LeasesGrpc;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.FrameChannel;
import squall.client.ServerUrl;
import squall.client.SquallClient;

/** The submitters and workers of a benchmark, spread evenly over the servers. */
final class Driver implements AutoCloseable {
  private static final int NETWORK_THREADS = 4;

  private final Load load;
  private final Ledger ledger;
  private final Contents contents = new Contents(ThreadLocalRandom.current().nextLong());
  private final Channels channels;

  /** One for each queue. */
  private final List<SquallClient> clients;

  private final List<Thread> feeders = new ArrayList<>();
  private final List<InstantWorker> workers = new ArrayList<>();
  private final List<FrameChannel> connections = new ArrayList<>();

  Driver(Load load, ConnectionSettings cluster, Ledger ledger) {
    this.load = load;
    this.ledger = ledger;
    channels = new Channels(cluster, NETWORK_THREADS);
    clients = IntStream.range(0, load.queues()).mapToObj(this::connect).toList();
  }

  private SquallClient connect(int firstServer) {
    return SquallClient.connect(
        channels,
        ClientOptions.defaults()
            .withFirstServer(firstServer)
            .withListener((_, _, _) -> ledger.onRetry())
            .withCallbacks(Runnable::run));
  }

  void start() {
    var shared =
        new InstantWorker.Shared(load, contents, ledger, clients.getFirst(), channels.scheduler());
    List<ServerUrl> servers = channels.settings().servers();
    for (int i = 0; i < load.workers(); i++) {
      connections.add(channels.openForWorker(servers.get(i % servers.size())));
      workers.add(new InstantWorker(shared));
      workers.getLast().start("bench-" + i, LeasesGrpc.newStub(connections.getLast()));
    }
    for (int i = 0; i < load.queues(); i++) {
      Feeder feeder = new Feeder("bench-" + i, load, clients.get(i), contents, ledger);
      feeders.add(Thread.ofPlatform().name("feeder-" + i).daemon().start(feeder));
    }
  }

  /** Once this returns, no further job is issued. */
  void stopSubmitting() throws InterruptedException {
    feeders.forEach(Thread::interrupt);
    for (Thread feeder : feeders) {
      feeder.join();
    }
  }

  Counts audit() {
    return new Audit(contents, ledger, clients).run();
  }

  @Override
  public void close() {
    feeders.forEach(Thread::interrupt);
    workers.forEach(InstantWorker::stop);
    connections.forEach(FrameChannel::close);
    clients.forEach(SquallClient::close);
    channels.close();
  }
}
