package squall.worker.process.tree;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import squall.api.FileTrees;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.EventLoop;
import squall.worker.linux.Processes;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;
import squall.worker.process.BlockingTasks;
import squall.worker.process.Environments;
import squall.worker.process.outputs.Output;

/** Starts process trees, and says which of them each orphan belongs to. Lives on the event loop. */
public final class Supervisor {
  /** An orphan that has ended looks alive to its job until we reap it. */
  private static final long REAP_MS = 1_000;

  /**
   * Descriptors that no new job may take. Four starts and four removals may be under way, with four
   * each. The rest are for checkpoints, results, /proc and connections.
   */
  public static final int SPARE_DESCRIPTORS = 40;

  private static final Duration LONGEST_START = Duration.ofMinutes(1);

  /** How long the start of a process that is no longer wanted is still waited for. */
  private static final long LATE_START_MS = 5_000;

  private static final int REMOVERS = 4;
  private static final int INSPECTORS = 2;
  private static final int METERS = 2;
  private static final long REMOVE_AGAIN_MS = 5_000;

  /** Gives a command its standard streams, on the thread that starts it. */
  public interface Wiring {
    /** It reads nothing, and its output and errors share the pipe to its {@link Output}. */
    Wiring USUAL = Spawner::spawn;

    Child spawn(SpawnRequest command, long mark, Descriptor nothing, Descriptor toOutput)
        throws IOException;
  }

  private record Spawned(long mark, String folder, String namespace, Child root, Descriptor pipe) {}

  public final EventLoop loop;
  final Duration grace;
  final Orphans orphans;
  public final Sentinel sentinel;

  /** Scratch space for reading pipes. */
  public final byte[] chunk = new byte[Descriptor.CHUNK_BYTES];

  private final ProcessTags tags;
  private final Descriptor nothing;
  private final Map<Long, ProcessTree> trees = new HashMap<>();
  private final BiMap<Long, String> folders = HashBiMap.create();
  private final BiMap<Long, String> namespaces = HashBiMap.create();
  private final ExecutorService removers = threads("squall-remover", REMOVERS);
  private final ExecutorService inspectors = threads("squall-inspector", INSPECTORS);
  private final ExecutorService meters = threads("squall-meter", METERS);
  private final BlockingTasks starters;
  private final Set<Long> stopSenders = ConcurrentHashMap.newKeySet();
  private int starts;
  private boolean reaping;
  private volatile boolean toldToStop;

  public Supervisor(EventLoop loop, ProcessTags tags, Duration grace) throws IOException {
    this.loop = loop;
    this.tags = tags;
    this.grace = grace;
    starters = new BlockingTasks(loop, "squall-starter");
    orphans = new Orphans(loop, this::markOf, this::charge);
    sentinel = new Sentinel(loop);
    nothing = Descriptor.open(Path.of("/dev/null"));
  }

  /**
   * Starts a command, whose output and errors share one pipe. Another thread does that, and first
   * makes the command, since both wait for storage and the start also for the new process. One of
   * the two callbacks is then run on the loop.
   */
  public Start start(
      Callable<SpawnRequest> command,
      ProcessTree.Bounds bounds,
      Output output,
      ProcessTree.Listener listener,
      Consumer<ProcessTree> onStarted,
      Consumer<Exception> onFailed) {
    return start(command, Wiring.USUAL, bounds, output, listener, onStarted, onFailed);
  }

  /** The same, with other streams. */
  public Start start(
      Callable<SpawnRequest> command,
      Wiring wiring,
      ProcessTree.Bounds bounds,
      Output output,
      ProcessTree.Listener listener,
      Consumer<ProcessTree> onStarted,
      Consumer<Exception> onFailed) {
    Start start = new Start(onFailed);
    starters.execute(
        () -> {
          try {
            if (!start.over) {
              Spawned spawned = spawn(command.call(), start.mark, wiring);
              loop.execute(
                  () -> {
                    if (start.end()) {
                      onStarted.accept(adopt(spawned, bounds, output, listener));
                    } else {
                      adopt(spawned, ProcessTree.Bounds.NONE, Output.withoutSecrets(), _ -> {})
                          .kill();
                    }
                  });
            }
          } catch (Exception e) {
            loop.execute(() -> start.fail(e));
          }
        });
    return start;
  }

  private Spawned spawn(SpawnRequest command, long mark, Wiring wiring) throws IOException {
    Descriptor.Pipe pipe = Descriptor.Pipe.open();
    try (Descriptor writer = pipe.writer()) {
      writer.allowAnyUser();
      pipe.reader().neverBlock();
      String folder = command.environment().getOrDefault(Environments.JOB_DIR, "");
      Child root = wiring.spawn(command, mark, nothing, writer);
      String namespace = command.hasUserNamespace() ? Processes.userNamespace(root.pid()) : "";
      return new Spawned(mark, folder, namespace, root, pipe.reader());
    } catch (IOException | RuntimeException e) {
      pipe.reader().close();
      throw e;
    }
  }

  private ProcessTree adopt(
      Spawned spawned, ProcessTree.Bounds bounds, Output output, ProcessTree.Listener listener) {
    var tree =
        new ProcessTree(this, spawned.mark(), spawned.root(), spawned.pipe(), output, listener);
    trees.put(spawned.mark(), tree);
    // A process beside a job has that job's folder too.
    if (!spawned.folder().isEmpty() && !folders.containsValue(spawned.folder())) {
      folders.put(spawned.mark(), spawned.folder());
    }
    if (!spawned.namespace().isEmpty()) {
      namespaces.forcePut(spawned.mark(), spawned.namespace());
    }
    tree.enforce(bounds);
    keepReaping();
    return tree;
  }

  /** Runs a script of the worker's own, and then a task, whether or not it worked. */
  public void runChore(SpawnRequest chore, Output output, Runnable then) {
    try {
      adopt(
          spawn(chore, tags.next(), Wiring.USUAL),
          ProcessTree.Bounds.NONE,
          output,
          _ -> then.run());
    } catch (IOException _) {
      loop.execute(then);
    }
  }

  /** Removes a folder on another thread, since a large one would hold up every job. */
  public void remove(Path folder, Runnable then) {
    removers.execute(
        () -> {
          if (!removes(folder)) {
            // We may be short of descriptors. A mount point is tried again when the worker ends.
            loop.execute(
                () ->
                    loop.schedule(REMOVE_AGAIN_MS, () -> removers.execute(() -> removes(folder))));
          }
          loop.execute(then);
        });
  }

  /** Has another thread do what storage that does not answer may hold up for good. */
  public void runBlocking(Runnable task) {
    starters.execute(task);
  }

  /** Has another thread do some other clearing up. */
  public void inBackground(Runnable task) {
    removers.execute(task);
  }

  /** Has another thread look through the worker's own folders, for as long as that takes. */
  public <T> void inspect(Supplier<T> question, Consumer<T> then) {
    answerOn(inspectors, question, then);
  }

  /** The same for a count of memory, which no look through a folder waits for. */
  public <T> void measure(Supplier<T> question, Consumer<T> then) {
    answerOn(meters, question, then);
  }

  private <T> void answerOn(ExecutorService threads, Supplier<T> question, Consumer<T> then) {
    threads.execute(
        () -> {
          T answer = question.get();
          loop.execute(() -> then.accept(answer));
        });
  }

  /** No process starts after this. */
  public void close() throws InterruptedException {
    removers.shutdown();
    inspectors.shutdown();
    meters.shutdown();
    starters.close();
    sentinel.close();
  }

  private static ExecutorService threads(String name, int count) {
    var pool =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    // Later the machine may have no room for a thread.
    pool.prestartAllCoreThreads();
    return pool;
  }

  private static boolean removes(Path folder) {
    try {
      FileTrees.delete(folder);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** A process that has changed its limit on locks is known by its job's namespace or folder. */
  private long markOf(int pid) throws Descriptor.Unavailable {
    long mark = Processes.mark(pid);
    if (tags.isOurs(mark)) {
      return mark;
    }
    Long byNamespace = namespaces.inverse().get(Processes.userNamespace(pid));
    return byNamespace != null
        ? byNamespace
        : folders.inverse().getOrDefault(Processes.variable(pid, Environments.JOB_DIR), mark);
  }

  private void charge(long mark, Child.Remains remains) {
    ProcessTree tree = trees.get(mark);
    if (tree != null) {
      tree.charge(remains);
    }
  }

  /** Any thread may call this. */
  public void noteStopFrom(long mark) {
    toldToStop = true;
    if (tags.isOurs(mark)) {
      stopSenders.add(mark);
    }
  }

  public boolean wasToldToStop() {
    return toldToStop;
  }

  public List<ProcessTree> trees() {
    return List.copyOf(trees.values());
  }

  /** Whether any process runs, or is being started. */
  public boolean isBusy() {
    return starts > 0 || !trees.isEmpty();
  }

  int treeCount() {
    return trees.size();
  }

  void forget(long mark) {
    trees.remove(mark);
    folders.remove(mark);
    namespaces.remove(mark);
  }

  private void keepReaping() {
    if (reaping || trees.isEmpty()) {
      return;
    }
    reaping = true;
    loop.schedule(
        REAP_MS,
        () -> {
          reaping = false;
          orphans.refresh(REAP_MS / 2);
          keepReaping();
        });
  }

  /** Whether a command may have begun, though its start failed with this. */
  public static boolean mayHaveBegun(Exception failure) {
    return !(failure instanceof IOException)
        || failure instanceof Stuck
        || failure instanceof Spawner.CutShort;
  }

  /** A start was given up, with its thread still waiting. */
  public static final class Stuck extends IOException {
    private static final long serialVersionUID = 1;

    private Stuck() {
      super("the storage that holds its folder, its program or the worker's files did not answer");
    }
  }

  /** The start of one command. A process that appears after it was given up is killed. */
  public final class Start {
    private final long mark = tags.next();
    private final Consumer<Exception> onFailed;
    private final EventLoop.Timer limit;
    private volatile boolean over;

    private Start(Consumer<Exception> onFailed) {
      this.onFailed = onFailed;
      starts++;
      limit = giveUpIn(LONGEST_START.toMillis());
    }

    /** Any thread may ask. */
    public boolean hasToldWorkerToStop() {
      return stopSenders.contains(mark);
    }

    public boolean isOver() {
      return over;
    }

    /** Gives it up unless it ends soon. */
    public void hurry() {
      if (!over) {
        giveUpIn(LATE_START_MS);
      }
    }

    private EventLoop.Timer giveUpIn(long ms) {
      return loop.schedule(ms, () -> fail(new Stuck()));
    }

    private void fail(Exception e) {
      if (end()) {
        onFailed.accept(e);
      }
    }

    /** Returns false if it had ended already. */
    private boolean end() {
      boolean first = !over;
      starts -= first ? 1 : 0;
      over = true;
      limit.cancel();
      return first;
    }
  }
}
