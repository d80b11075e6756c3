package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import squall.api.Checkpoint;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.OwedCases;
import squall.worker.AttemptResult;
import squall.worker.Runner;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.WorkDir;
import squall.worker.reports.OwedSoFar;

/** A real runner for tests, with no worker or server around it. */
public abstract class Bench {
  static final String SECRET = "hunter2-licence";
  public static final String SAVE = "save() { printf \"$1\" > new; mv new $SQUALL_CHECKPOINT; }; ";

  /** A folder for a test's own files, which its jobs know as $DIR. */
  public Path dir;

  final AtomicInteger fetches = new AtomicInteger();
  public volatile squall.api.Files shipped = squall.api.Files.getDefaultInstance();
  private final CompletableFuture<AttemptResult> crash = new CompletableFuture<>();

  public final FakeStore store = new FakeStore();
  ProcessRunner runner;
  private boolean confine = true;

  @BeforeEach
  void open(@TempDir Path temporary) throws Exception {
    dir = temporary.toRealPath();
    runner = newRunner(JobUser.SAME);
  }

  @AfterEach
  public void close() throws InterruptedException {
    runner.close();
  }

  void runJobsAs(JobUser user) throws Exception {
    runner.close();
    runner = newRunner(user);
  }

  public void confine(boolean whether) throws Exception {
    confine = whether;
    runJobsAs(JobUser.SAME);
  }

  private ProcessRunner newRunner(JobUser user) throws IOException, InterruptedException {
    Map<String, String> own = Map.of("HOME", "/home/w", "SQUALL_TOKEN", "t", "DIR", dir.toString());
    var settings =
        new RunnerSettings(
            "bench",
            new WorkDir.NotCleaned(dir.resolve("work")),
            Environments.inherited(own, List.of("DIR")),
            Map.of("LICENCE", SECRET, "PIN", "483920175534"),
            user,
            confine,
            true,
            List::of,
            Duration.ofSeconds(1),
            Duration.ofSeconds(2),
            1 << 20);
    return new ProcessRunner(
        settings, this::fetch, store, 1, Runnable::run, crash::completeExceptionally);
  }

  /** The first try fails, as it does while a server is away. */
  private void fetch(String jobId, Consumer<Optional<squall.api.Files>> answer) {
    answer.accept(fetches.incrementAndGet() == 1 ? Optional.empty() : Optional.of(shipped));
  }

  static Lease.Builder command(String... arguments) {
    return Lease.newBuilder().setJobId("s1:7").setEpoch(3).addAllCommand(List.of(arguments));
  }

  public static Lease.Builder script(String text) {
    return command("sh", "-c", text);
  }

  public Job start(Lease.Builder lease) {
    return new Job(lease.build());
  }

  public AttemptResult run(Lease.Builder lease) throws Exception {
    return start(lease).end();
  }

  public static void eventually(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(30)).until(condition);
  }

  /** Runs a script in the test's folder, as no job, and returns whether it succeeded. */
  boolean outside(String script) throws IOException, InterruptedException {
    return new ProcessBuilder("sh", "-c", script).directory(dir.toFile()).start().waitFor() == 0;
  }

  /** Does something while the runner hears of nothing. */
  void withRunnerHeld(Executable action) throws Throwable {
    var held = new CompletableFuture<Boolean>();
    var resumed = new CompletableFuture<Boolean>();
    runner.onJobsThread(
        () -> {
          held.complete(true);
          resumed.join();
        });
    try {
      held.get(30, TimeUnit.SECONDS);
      action.execute();
    } finally {
      resumed.complete(true);
    }
  }

  public String read(String name) throws IOException {
    return Files.readString(dir.resolve(name));
  }

  /** One attempt. */
  public final class Job implements Runner.Events {
    public final List<String> saves = new CopyOnWriteArrayList<>();

    final List<Checkpoint> stored = new CopyOnWriteArrayList<>();

    final OwedSoFar owed = new OwedSoFar();

    public final Runner.Run run;
    volatile @Nullable AttemptResult ifLost;
    volatile Checkpoint latest = Checkpoint.getDefaultInstance();
    volatile boolean stalled;
    volatile @Nullable AttemptResult decided;
    private final CompletableFuture<AttemptResult> ending = new CompletableFuture<>();

    private Job(Lease lease) {
      run = runner.start(lease, this);
    }

    @Override
    public void saved(ByteString checkpoint) {
      saves.add(checkpoint.toStringUtf8());
    }

    @Override
    public void savedUnasked(Checkpoint checkpoint) {
      latest = checkpoint;
      if (checkpoint.hasObject()) {
        stored.add(checkpoint);
      } else {
        saved(checkpoint.getData());
      }
    }

    @Override
    public void storing(AttemptResult verdict) {
      ifLost = verdict;
    }

    @Override
    public void timedOut(AttemptResult verdict) {
      ifLost = verdict;
    }

    @Override
    public void owes(OwedCases added) {
      assertThat(added.getSerializedSize()).isLessThanOrEqualTo(Limits.OWED_REPORT_BYTES);
      owed.add(added.getCasesList());
    }

    @Override
    public void stalled() {
      stalled = true;
    }

    @Override
    public void decided(AttemptResult soFar) {
      decided = soFar;
    }

    @Override
    public void ended(AttemptResult how) {
      ending.complete(how);
    }

    public Job saying(String text) {
      eventually(() -> run.tail().contains(text));
      return this;
    }

    public AttemptResult end() throws Exception {
      return ending.applyToEither(crash, how -> how).get(30, TimeUnit.SECONDS);
    }
  }
}
