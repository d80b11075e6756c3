package squall.worker.process.inputs;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.worker.OutputEnd;
import squall.worker.Runner;
import squall.worker.linux.SpawnRequest;
import squall.worker.process.folders.Manifest;
import squall.worker.process.folders.Workspace;
import squall.worker.process.health.MachineHealth;
import squall.worker.process.outputs.Output;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;

/**
 * Runs each setup script, and fetches each image, once, and keeps its folder for the jobs that
 * share it. Folders that no job uses are removed, the least recently used first, while the cache is
 * too large, and all at once when the disk is short. Lives on the event loop.
 */
public final class SetupCache {
  private static final ProcessTree.Bounds BOUNDS = new ProcessTree.Bounds(Duration.ofHours(1), 0);
  private static final int MOST_FOLDERS = 64;
  private static final int BROKEN_PIPE = 128 + 13;

  /** What fills a folder. */
  public interface Recipe {
    /** For the job's output. */
    String name();

    /** Makes the folder, and a temporary one. */
    void layOut(Path folder, Path tmp) throws IOException;

    /** Not for the event loop. */
    SpawnRequest command(Path folder, Path tmp) throws IOException;

    /** Follows a command that has succeeded. Not for the event loop. */
    default void finish(Path folder) throws IOException {}
  }

  /** A job that needs a setup folder. */
  public interface User {
    void onSetUp(Path folder);

    void onSetupFailed(String output);

    /** The folder that it joined has lost files, and is out of the cache. */
    void onSetupSpoilt();
  }

  private final CacheSpace space;
  private final Supervisor supervisor;
  private final Workspace workspace;
  private final MachineHealth health;
  private final InputCache inputs;
  private final Map<String, Setup> byKey = new LinkedHashMap<>(16, 0.75f, true);

  public SetupCache(
      CacheSpace space,
      Supervisor supervisor,
      Workspace workspace,
      MachineHealth health,
      InputCache inputs) {
    this.inputs = inputs;
    this.health = health;
    this.space = space;
    this.supervisor = supervisor;
    this.workspace = workspace;
  }

  /**
   * Makes a job a user of its setup until it leaves. The job is told later what became of it.
   *
   * @param alone the script runs for this job only
   */
  public Setup join(String key, Recipe recipe, Output output, User user, boolean alone) {
    Setup setup = byKey.get(key);
    if (setup == null) {
      Setup fresh = new Setup(key, recipe, output, alone);
      byKey.put(fresh.key, fresh);
      fresh.start();
      setup = fresh;
    }
    setup.add(user);
    return setup;
  }

  /** TERM has gone to every process. A script that got it is not complete, whatever its code. */
  public void onSwept() {
    List.copyOf(byKey.values()).forEach(Setup::onSwept);
  }

  /** Removes every folder that no job uses, and runs a task once all are gone. */
  public void dropUnused(Runnable then) {
    List<Setup> unused = unused();
    if (unused.isEmpty()) {
      then.run();
    } else {
      unused.getFirst().discard(() -> dropUnused(then));
    }
  }

  private List<Setup> unused() {
    return byKey.values().stream().filter(setup -> setup.ready && setup.users.isEmpty()).toList();
  }

  private void evict() {
    long bytes = byKey.values().stream().mapToLong(setup -> setup.bytes).sum();
    // The newest stays even if it alone is too large, or every job would run its script again.
    for (Setup setup : List.copyOf(byKey.values()).subList(0, Math.max(0, byKey.size() - 1))) {
      boolean full = bytes > space.forSetups() || byKey.size() > MOST_FOLDERS;
      if (full && setup.ready && setup.users.isEmpty()) {
        bytes -= setup.bytes;
        setup.discard(() -> {});
      }
    }
    space.setupBytes = bytes;
  }

  /** One run of a setup script, and its folder. */
  public final class Setup {
    private final String key;
    private final String name;
    private final boolean alone;
    private final Path folder = workspace.newPath("setup");
    private final Path tmp = workspace.newPath("tmp");

    private final Output output;
    private final List<User> users = new ArrayList<>();
    private @Nullable Recipe recipe;
    private long cleaningsBefore;
    private @Nullable ProcessTree script;
    private volatile Supervisor.@Nullable Start start;
    private @Nullable Manifest manifest;

    /** Those who wait for a check of the folder that has not begun. */
    private List<Consumer<Boolean>> askers = new ArrayList<>();

    private long scriptEndedMs = Long.MAX_VALUE;
    private boolean swept;
    private boolean checking;
    private boolean succeeded;
    private boolean ready;
    private boolean madeRoom;
    private long bytes;

    private Setup(String key, Recipe recipe, Output output, boolean alone) {
      this.key = key;
      this.alone = alone;
      this.recipe = recipe;
      this.output = output;
      name = recipe.name();
    }

    public String key() {
      return key;
    }

    private void add(User user) {
      users.add(user);
      if (ready) {
        check(
            whole -> {
              if (users.contains(user)) {
                if (whole) {
                  user.onSetUp(folder);
                } else {
                  user.onSetupSpoilt();
                }
              }
            });
      }
    }

    /** Finds out whether all that the script made is still there. If not, no job joins it again. */
    public void check(Consumer<Boolean> then) {
      askers.add(then);
      checkIfAsked();
    }

    private void checkIfAsked() {
      if (checking || askers.isEmpty()) {
        return;
      }
      checking = true;
      List<Consumer<Boolean>> answered = askers;
      askers = new ArrayList<>();
      Manifest made = requireNonNull(manifest);
      supervisor.inspect(
          made::isWhole,
          hasAll -> {
            boolean whole = hasAll && !swept && !wasCleaned();
            checking = false;
            if (!whole && byKey.containsValue(this)) {
              byKey.remove(key);
              discardIfUnlisted();
            }
            answered.forEach(asker -> asker.accept(whole));
            checkIfAsked();
          });
    }

    private void onSwept() {
      swept |= scriptEndedMs >= supervisor.loop.nowMs() - Runner.SHUTDOWN_RACE_MS;
      if (swept && ready) {
        byKey.remove(key, this);
        discardIfUnlisted();
      }
    }

    /** Whether no other job uses it, and no cleaner has shown itself. */
    public boolean isOneJobsOwn() {
      return alone && !swept && !wasCleaned();
    }

    private boolean wasCleaned() {
      return workspace.cleanings() != cleaningsBefore;
    }

    public boolean hasToldWorkerToStop() {
      return start != null && start.hasToldWorkerToStop();
    }

    public OutputEnd outputEnd() {
      return output.end();
    }

    public void leave(User user) {
      users.remove(user);
      if (users.isEmpty() && !succeeded) {
        byKey.remove(key, this);
        if (script != null) {
          script.stop();
        }
      }
      if (alone) {
        byKey.remove(key, this);
      }
      discardIfUnlisted();
      evict();
    }

    private void discardIfUnlisted() {
      if (ready && users.isEmpty() && !byKey.containsValue(this)) {
        discard(() -> {});
      }
    }

    private void start() {
      scriptEndedMs = Long.MAX_VALUE;
      Recipe steps = requireNonNull(recipe);
      try {
        workspace.restore();
        supervisor.sentinel.post();
        cleaningsBefore = workspace.cleanings();
        steps.layOut(folder, tmp);
        start =
            supervisor.start(
                () -> steps.command(folder, tmp),
                BOUNDS,
                output,
                this::onEnd,
                this::onStarted,
                this::onNotStarted);
      } catch (IOException | IllegalArgumentException e) {
        supervisor.loop.execute(() -> onNotStarted(e));
      }
    }

    private void onStarted(ProcessTree started) {
      script = started;
      if (!byKey.containsValue(this)) {
        started.stop();
      }
    }

    private void onNotStarted(Exception e) {
      output.note(name + " could not be started: " + e);
      fail();
    }

    private void onEnd(ProcessTree.Result result) {
      script = null;
      scriptEndedMs = supervisor.loop.nowMs();
      // A script that we stopped is not complete, whatever its exit code.
      if (result.succeeded() && byKey.containsValue(this)) {
        succeeded = true;
        measure();
      } else {
        output.note(name + " exited with code " + result.exitCode() + ".");
        if (result.exitCode() == BROKEN_PIPE) {
          output.note(
              "in a setup, a pipe fails if its reader stops early. Write '(PROGRAM || true) |"
                  + " head'.");
        }
        fail();
      }
    }

    private void measure() {
      supervisor.remove(tmp, () -> {});
      Output size = Output.withoutSecrets();
      supervisor.runChore(
          SpawnRequest.chore("du -skx -- \"$1\" 2>/dev/null | cut -f1", folder.toString()),
          size,
          () -> {
            String kib = size.tail().strip();
            bytes = kib.matches("\\d{1,15}") ? Long.parseLong(kib) << 10 : 0;
            supervisor.inspect(this::record, this::onRecorded);
          });
    }

    private Optional<Manifest> record() {
      try {
        requireNonNull(recipe).finish(folder);
        return Optional.of(Manifest.of(folder));
      } catch (IOException e) {
        output.note("the setup folder could not be kept: " + e.getMessage() + ".");
        return Optional.empty();
      }
    }

    private void onRecorded(Optional<Manifest> made) {
      if (made.isEmpty()) {
        fail();
        return;
      }
      if (wasCleaned()) {
        output.note("files in the worker's folder were removed while " + name + " ran.");
        fail();
        return;
      }
      supervisor.sentinel.deaths();
      if (swept) {
        output.note(name + " may have been cut short: TERM went to all processes.");
        giveUp();
        return;
      }
      manifest = made.get();
      ready = true;
      recipe = null;
      List.copyOf(users).forEach(user -> user.onSetUp(folder));
      discardIfUnlisted();
      evict();
    }

    private void fail() {
      succeeded = false;
      List<Setup> unused = unused();
      long unusedBytes =
          unused.stream().mapToLong(setup -> setup.bytes).sum() + inputs.unusedBytes();
      boolean canMakeRoom = !madeRoom && (unusedBytes > 0 || !unused.isEmpty());
      if (users.isEmpty() || !canMakeRoom || !health.mayHaveLackedSpace(unusedBytes)) {
        giveUp();
        return;
      }
      madeRoom = true;
      output.note("trying again, with the unused setup folders and inputs removed.");
      supervisor.inBackground(
          () -> {
            inputs.dropUnused();
            supervisor.loop.execute(() -> removeFolders(() -> dropUnused(this::start)));
          });
    }

    private void giveUp() {
      discard(() -> {});
      List.copyOf(users).forEach(user -> user.onSetupFailed(output.tail()));
    }

    private void discard(Runnable then) {
      byKey.remove(key, this);
      removeFolders(then);
    }

    private void removeFolders(Runnable then) {
      supervisor.remove(tmp, () -> supervisor.remove(folder, then));
    }
  }
}
