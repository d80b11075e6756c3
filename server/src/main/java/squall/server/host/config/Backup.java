package squall.server.host.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import squall.platform.KeyValueStore;
import squall.platform.real.LibraryFolder;
import squall.platform.real.RealPlatform;
import squall.replication.NodeConfig;
import squall.replication.Server;
import squall.replication.backup.BackupReader;
import squall.replication.wire.BackupHeader;
import squall.server.front.Front;

/** A backup file that was read through and found whole. */
public final class Backup {
  /** Each store takes up to 448 MiB while it is filled. */
  private static final int STORES_AT_ONCE = 5;

  private final Path file;
  private final BackupHeader header;

  private Backup(Path file, BackupHeader header) {
    this.file = file;
    this.header = header;
  }

  public static Backup verified(Path file) throws IOException {
    checkArgument(
        Files.isRegularFile(file) || !Files.exists(file),
        "%s is not a plain file. A backup is read more than once, so save it in one.",
        file);
    try (InputStream in = Files.newInputStream(file)) {
      BackupReader reader = new BackupReader(in, file.toString());
      reader.verify();
      return new Backup(file, reader.header());
    }
  }

  public String clusterId() {
    return header.getClusterId();
  }

  public long takenMs() {
    return header.getTakenMs();
  }

  /** Jobs' IDs name their partitions, so a restored cluster has as many. */
  public int partitions() {
    return header.getPartitions();
  }

  Map<String, ByteString> settings() {
    return header.getSettingsMap();
  }

  void checkFits(ClusterConfig config) {
    checkArgument(
        config.partitions() == partitions(),
        "%s has %s partitions, and so must a cluster that is made from it. Leave out --partitions.",
        file,
        partitions());
  }

  /** Makes each founder's store in its data folder. */
  void fillStores(ClusterConfig config, Function<String, Path> data) throws IOException {
    List<Callable<Path>> tasks = new ArrayList<>();
    for (Server server : config.servers()) {
      Path folder = PrivateFiles.createFolder(data.apply(server.name()));
      LibraryFolder.choose(folder);
      tasks.add(() -> fillStore(config.node(server.name()), folder));
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(STORES_AT_ONCE)) {
      for (Future<Path> filled : threads.invokeAll(tasks)) {
        filled.get();
      }
    } catch (ExecutionException | InterruptedException e) {
      String cause = Throwables.getRootCause(e).getMessage();
      throw new IOException("%s could not be restored: %s".formatted(file, cause), e);
    }
  }

  private Path fillStore(NodeConfig founder, Path data) throws IOException {
    try (InputStream in = Files.newInputStream(file);
        KeyValueStore store = RealPlatform.openStoreIn(data)) {
      BackupReader reader = new BackupReader(in, file.toString());
      // A scheduled backup may replace the file, and founders must not differ.
      if (!reader.header().equals(header)) {
        throw new IOException("it was replaced meanwhile.");
      }
      Front.restore(store, founder, reader);
    }
    return data;
  }
}
