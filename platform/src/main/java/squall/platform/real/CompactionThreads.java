package squall.platform.real;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps RocksDB's compactions, which all stores of a process share, to the processor time that
 * nothing else wants. Their threads are in the scheduler's idle class, so that a call's thread
 * takes their core the moment that it wakes. A low priority alone makes it wait.
 *
 * <p>A busy neighbour could starve them for ever, and only a privileged thread can leave that
 * class. So starved ones are replaced by ordinary ones for a while. See
 * journal/idle-compactions.md.
 */
final class CompactionThreads {
  static final int COUNT = 2;

  private static final Logger LOG = LoggerFactory.getLogger(CompactionThreads.class);
  static final String NAME = "rocksdb:low";
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Compactions starve while they want a core, and get less than one part in so many. */
  private static final int FAIR_SHARE = 4;

  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Duration ORDINARY_FOR = Duration.ofMinutes(1);

  private static final Set<RocksDB> stores = new HashSet<>();

  private CompactionThreads() {}

  static synchronized void add(RocksDB store) {
    stores.add(store);
  }

  /** It must come before the store is closed. */
  static synchronized void remove(RocksDB store) {
    stores.remove(store);
  }

  /** They inherit the priority of the calling thread. */
  static void start() {
    Env.getDefault().setBackgroundThreads(COUNT, Priority.LOW);
    Thread.ofPlatform().name("store-watch").daemon().start(CompactionThreads::watch);
  }

  private static void watch() {
    while (!OwnThread.named(NAME).isEmpty()) {
      List<OwnThread> threads = OwnThread.named(NAME);
      threads.forEach(OwnThread::enterIdleClass);
      awaitStarvation(threads);
      Stopwatch took = Stopwatch.createStarted();
      replace();
      LOG.info("The store's compactions got too little idle time. Restarting them took {}.", took);
      sleepUninterruptibly(ORDINARY_FOR);
      // A compaction that was cut short once must finish, however long it takes.
      while (!OwnThread.named(NAME).stream().allMatch(thread -> thread.status().asleep())) {
        sleepUninterruptibly(PERIOD);
      }
    }
  }

  private static void awaitStarvation(List<OwnThread> threads) {
    long usedMs = 0;
    for (long owedMs = 0; owedMs < PATIENCE.toMillis(); ) {
      sleepUninterruptibly(PERIOD);
      List<OwnThread.Status> now = threads.stream().map(OwnThread::status).toList();
      long beforeMs = usedMs;
      usedMs = now.stream().mapToLong(OwnThread.Status::cpuMs).sum();
      if (now.stream().allMatch(OwnThread.Status::asleep)) {
        owedMs = 0;
      } else if (now.stream().anyMatch(OwnThread.Status::runnable)) {
        owedMs = Math.max(0, owedMs + PERIOD.toMillis() - FAIR_SHARE * (usedMs - beforeMs));
      }
    }
  }

  /** A compaction keeps its files from all others, so those under way must start again. */
  private static synchronized void replace() {
    stores.forEach(RocksDB::abortAllCompactions);
    while (!OwnThread.named(NAME).isEmpty()) {
      // Again and again, since a store that opens brings them back.
      Env.getDefault().setBackgroundThreads(0, Priority.LOW);
      sleepUninterruptibly(Duration.ofMillis(20));
    }
    Env.getDefault().setBackgroundThreads(COUNT, Priority.LOW);
    stores.forEach(RocksDB::resumeAllCompactions);
  }
}
