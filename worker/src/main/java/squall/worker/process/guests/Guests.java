package squall.worker.process.guests;

import static squall.api.Answer.Refusal.REFUSAL_FORBIDDEN;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Live;
import squall.api.OpenFileRequest;
import squall.worker.process.JobSite;
import squall.worker.process.outputs.Output;
import squall.worker.process.tree.ProcessTree;
import squall.worker.process.tree.Supervisor;
import squall.worker.visits.Guest;
import squall.worker.visits.Refused;

/**
 * All that looks into one attempt's command while it runs: users' commands, their open files, and
 * its on-timeout script. Those processes join the job's namespaces, but are trees of their own, so
 * their memory and time are not the job's. Lives on the event loop.
 */
public final class Guests {
  /** For a command that has made the job end, and is about to end itself. */
  private static final long LINGER_MS = 1_000;

  private static final long SCRIPT_MS = 60_000;

  private final JobSite site;
  private final Supervisor supervisor;
  private final ProcessTree job;
  private final LiveFigures figures;
  private final List<ProcessTree> commands = new ArrayList<>();

  /** Such a process may run, and even have ended the job, before it has a tree. */
  private final List<Supervisor.Start> starts = new ArrayList<>();

  private final CompletableFuture<Boolean> jobGone = new CompletableFuture<>();
  private @Nullable ProcessTree script;
  private @Nullable Runnable afterScript;
  private @Nullable Runnable afterAll;
  private boolean closed;

  public Guests(JobSite site, ProcessTree job) {
    this.site = site;
    this.job = job;
    supervisor = site.context.supervisor();
    figures = new LiveFigures(supervisor, job);
  }

  public CompletableFuture<Live> live() {
    if (!job.rootLives()) {
      throw Refused.notRunning();
    }
    return figures.measure();
  }

  public void requireExec() {
    if (!site.context.settings().exec()) {
      throw new Refused(
          REFUSAL_FORBIDDEN,
          "The worker %s has --no-exec.".formatted(site.context.settings().worker()));
    }
    if (closed || !job.rootLives()) {
      throw Refused.notRunning();
    }
  }

  public Guest exec(List<String> command) {
    requireExec();
    GuestCommand guest = new GuestCommand(supervisor, site.newSecrets(), site.newSecrets());
    start(
        command,
        Output.withoutSecrets(),
        guest,
        tree -> {
          commands.add(tree);
          guest.onStarted(tree);
        },
        result -> guest.onGone(result.exitCode(), closed),
        e -> guest.onNotStarted(command.getFirst(), e));
    return guest;
  }

  public CompletableFuture<Guest> openFile(OpenFileRequest request) {
    if (!job.rootLives()) {
      throw Refused.notRunning();
    }
    return GuestFile.open(site, job.folder(), request, jobGone);
  }

  /** Runs the job's on-timeout script, if it has one, and then a task. */
  public void runOnTimeout(Runnable then) {
    String text = site.spec.getOnTimeoutScript();
    afterScript = then;
    if (text.isEmpty() || closed) {
      endScript();
      return;
    }
    job.drainOutput();
    site.output.note("the job has timed out, and its on-timeout script runs.");

    start(
        List.of("/bin/sh", "-c", text),
        site.output.beside(site.newSecrets()),
        Supervisor.Wiring.USUAL,
        tree -> script = tree,
        _ -> {
          script = null;
          endScript();
        },
        e -> {
          site.output.note("the on-timeout script could not start: " + e.getMessage() + ".");
          endScript();
        });
    supervisor.loop.schedule(SCRIPT_MS, this::close);
  }

  private void endScript() {
    Runnable then = afterScript;
    afterScript = null;
    if (then != null) {
      close();
      then.run();
    }
  }

  private void start(
      List<String> command,
      Output output,
      Supervisor.Wiring wiring,
      Consumer<ProcessTree> onStarted,
      Consumer<ProcessTree.Result> onGone,
      Consumer<Exception> onFailed) {
    Map<String, String> variables = Map.of("SQUALL_PID", String.valueOf(job.commandPid()));
    starts.add(
        supervisor.start(
            () -> site.beside(job.folder(), command, variables),
            wiring,
            ProcessTree.Bounds.NONE,
            output,
            result -> {
              onGone.accept(result);
              review();
            },
            tree -> {
              onStarted.accept(tree);
              if (closed) {
                tree.kill();
              }
            },
            e -> {
              onFailed.accept(e);
              review();
            }));
  }

  /**
   * Kills all its processes, and starts no more. A debugger could keep the job from its signals.
   */
  public void close() {
    closed = true;
    starts.forEach(Supervisor.Start::hurry);
    commands.forEach(ProcessTree::kill);
    if (script != null && afterScript != null) {
      site.output.note("the on-timeout script was cut short.");
      script.kill();
    }
    endScript();
    review();
  }

  /** The job's own processes are gone. Runs a task once these are too. */
  public void afterJob(Runnable then) {
    jobGone.complete(true);
    afterAll = then;
    review();
    if (afterAll != null && afterScript == null) {
      supervisor.loop.schedule(LINGER_MS, this::close);
    }
  }

  private void review() {
    commands.removeIf(ProcessTree::isGone);
    starts.removeIf(Supervisor.Start::isOver);
    Runnable then = afterAll;
    if (then != null
        && starts.isEmpty()
        && commands.isEmpty()
        && script == null
        && afterScript == null) {
      afterAll = null;
      closed = true;
      then.run();
    }
  }
}
