package squall.rig.fill;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.ToLongFunction;
import squall.client.ConnectionSettings;
import squall.rig.fill.Findings.Size;
import squall.rig.fill.Findings.Speed;
import squall.rig.scenario.Scenario;
import squall.rig.servers.LocalCluster;
import squall.rig.servers.Mechanic;

/** A running cluster, what it should hold, and its users. It can be killed and started again. */
final class Subject implements AutoCloseable {
  private static final String STOCK_FILE = "stock.json";
  private static final int WARM_UP_PASSES = 4;
  private static final int CALM_WITHIN_S = 15;
  private static final int CALM_CPU_MS = 500;

  final Stock stock;
  final Users users;
  final List<Mechanic> servers;
  private final LocalCluster cluster;
  private final Path folder;

  private Subject(LocalCluster cluster, ConnectionSettings admin, Stock stock, Path folder) {
    this.cluster = cluster;
    this.stock = stock;
    this.folder = folder;
    users = new Users(admin, stock);
    servers = cluster.servers().stream().map(server -> new Mechanic(server, admin)).toList();
  }

  /** Makes a cluster in the folder, or starts the one that was {@link #putAway} there. */
  static Subject start(LocalCluster.Options options, Path folder)
      throws IOException, InterruptedException {
    Path file = Files.createDirectories(folder).resolve(STOCK_FILE);
    boolean kept = Files.exists(file);
    if (!kept && Files.exists(folder.resolve("cluster"))) {
      throw new IOException(
          "The cluster in %s is not from a fill that ended. Choose another folder, or delete it."
              .formatted(folder));
    }
    Stock stock = kept ? Stock.read(file) : new Stock();
    LocalCluster cluster = new LocalCluster(options, Scenario.uneventful(), folder);
    try {
      ConnectionSettings admin = kept ? cluster.resume() : cluster.start();
      // From here on the file would be out of date.
      Files.deleteIfExists(file);
      return new Subject(cluster, admin, stock, folder);
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Call it only while no job is on its way. */
  void putAway() throws IOException {
    stock.write(folder.resolve(STOCK_FILE));
  }

  /**
   * Warms the servers up, and then measures each kind of call for so long. Submissions come last,
   * because the compaction that they leave behind would be charged to the others.
   */
  Speed speed(Duration each) throws InterruptedException {
    Duration brief = each.dividedBy(WARM_UP_PASSES);
    for (int pass = 0; pass < WARM_UP_PASSES; pass++) {
      var _ = users.submit(Fill.MAX_RECORDS, brief);
      var _ = users.finish(Fill.MAX_RECORDS, brief);
      var _ = users.read(Fill.MAX_RECORDS, brief);
    }
    awaitCalm();
    long status = Math.round(users.read(Fill.MAX_RECORDS, each));
    long grant = Math.round(users.finish(Fill.MAX_RECORDS, each));
    return new Speed(Math.round(users.submit(Fill.MAX_RECORDS, each)), grant, status);
  }

  private void awaitCalm() throws InterruptedException {
    for (int second = 0; second < CALM_WITHIN_S; second++) {
      long before = cluster.cpuMs();
      Thread.sleep(1_000);
      if (cluster.cpuMs() - before < CALM_CPU_MS) {
        return;
      }
    }
  }

  Size size() {
    return new Size(
        stock.records(),
        stock.waiting(),
        stock.textBytes(),
        largest(Mechanic::storeBytes),
        largest(server -> server.diskBytes() - server.storeBytes()),
        largest(Mechanic::residentBytes));
  }

  private long largest(ToLongFunction<Mechanic> measure) {
    return servers.stream().mapToLong(measure).max().orElseThrow();
  }

  @Override
  public void close() {
    users.close();
    cluster.close();
  }
}
