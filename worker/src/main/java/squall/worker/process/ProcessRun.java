package squall.worker.process;

import com.google.protobuf.ByteString;
import com.google.protobuf.Struct;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.Limits;
import squall.api.Outcome;
import squall.worker.Ending;
import squall.worker.Runner;
import squall.worker.Texts;
import squall.worker.linux.Command;
import squall.worker.linux.Signal;

/**
 * One attempt, step by step: its files, its setup, its command, its finally script and the removal
 * of its folder. The steps run on the event loop; the methods of {@link Runner.Run} are called from
 * the worker's thread.
 */
final class ProcessRun implements Runner.Run, SetupCache.User {
  /** What shells return for a command that they cannot start. */
  private static final int NOT_STARTED = 127;

  private final Machine machine;
  private final RunnerSettings settings;
  private final Lease lease;
  private final JobSpec spec;
  private final Runner.Events events;
  private final Secrets secrets;
  private final Output output;

  private Files files = Files.getDefaultInstance();
  private Runnable withdrawFetch = () -> {};
  private volatile SetupCache.@Nullable Setup setup;
  private volatile @Nullable ProcessTree tree;
  private volatile boolean exited;
  private boolean launched;

  /** Why we cut the job short, if we did. */
  private Outcome interruption = Outcome.OUTCOME_UNSPECIFIED;

  ProcessRun(Machine machine, Lease lease, Runner.Events events) {
    this.machine = machine;
    this.lease = lease;
    this.events = events;
    settings = machine.settings();
    spec = lease.getSpec();
    secrets = new Secrets(Environments.secrets(settings, spec).values());
    output = new Output(secrets);
  }

  void begin() {
    withdrawFetch = machine.files().get(lease, this::onFiles);
  }

  @Override
  public boolean askToSave() {
    Optional<Signal> signal = Signal.named(spec.getCheckpointSignal());
    ProcessTree running = tree;
    if (signal.isEmpty() || running == null) {
      return false;
    }
    machine
        .loop()
        .execute(
            () -> {
              interrupt(Outcome.OUTCOME_RELEASED);
              running.signal(signal.get());
            });
    return true;
  }

  @Override
  public void stop(Outcome reason) {
    machine.loop().execute(() -> stopNow(reason));
  }

  @Override
  public boolean hasExited() {
    return exited;
  }

  @Override
  public String tail() {
    SetupCache.Setup awaited = setup;
    return tree == null && awaited != null ? awaited.tail() : output.tail();
  }

  @Override
  public void onSetUp(Path folder) {
    launch(folder);
  }

  @Override
  public void onSetupFailed(String setupOutput) {
    launched = true;
    end(Ending.of(Outcome.OUTCOME_SETUP_FAILED, NOT_STARTED, setupOutput));
  }

  private void interrupt(Outcome reason) {
    if (!exited) {
      interruption = reason;
    }
  }

  private void stopNow(Outcome reason) {
    interrupt(reason);
    if (tree != null) {
      tree.stop();
    } else if (!launched) {
      launched = true;
      withdrawFetch.run();
      end(Ending.of(reason, NOT_STARTED, ""));
    }
  }

  private void onFiles(Files fetched) {
    files = fetched;
    if (spec.getSetupScript().isEmpty()) {
      launch(null);
      return;
    }
    SetupCache.Setup joined = machine.setups().join(lease, files, this);
    setup = joined;
    if (joined.readyFolder() != null) {
      launch(joined.readyFolder());
    }
  }

  private void launch(@Nullable Path setupFolder) {
    launched = true;
    new Launch(new JobFolder(machine.workspace().newPath("job")), setupFolder).start();
  }

  private void end(Ending ending) {
    if (setup != null) {
      setup.leave(this);
    }
    events.ended(ending);
  }

  /** The part of an attempt that has a folder. */
  private final class Launch implements ProcessTree.Listener {
    private final JobFolder folder;
    private final Map<String, String> variables;
    private @Nullable CheckpointFile checkpoint;
    private boolean checkpointTooLarge;

    Launch(JobFolder folder, @Nullable Path setupFolder) {
      this.folder = folder;
      variables = Environments.forJob(settings, lease, folder);
      if (setupFolder != null) {
        variables.put("SQUALL_SETUP_DIR", setupFolder.toString());
      }
    }

    void start() {
      try {
        folder.create(lease, files, output, settings.user());
        checkpoint =
            new CheckpointFile(
                folder.checkpoint(), machine.supervisor(), machine.events(), output, this::onSave);
      } catch (IOException | IllegalArgumentException e) {
        failToStart("its folder could not be made: " + e);
        return;
      }
      var bounds =
          new ProcessTree.Bounds(Duration.ofMillis(spec.getTimeoutMs()), spec.getMemoryMib());
      try {
        tree = machine.supervisor().start(command(lease.getCommandList()), bounds, output, this);
      } catch (IOException | IllegalArgumentException e) {
        failToStart("cannot run " + lease.getCommand(0) + ": " + e.getMessage() + ".");
      }
    }

    private Command command(List<String> arguments) throws IOException {
      Path cwd = folder.work().resolve(spec.getCwd());
      if (!spec.getCwd().isEmpty() && !cwd.toFile().isDirectory()) {
        throw new IOException(
            "the machine " + settings.worker() + " has no folder " + spec.getCwd());
      }
      return settings.user().impersonate(new Command(arguments, variables, cwd));
    }

    private void failToStart(String why) {
      output.note(why);
      onGone(new ProcessTree.Result(Outcome.OUTCOME_LAUNCH_FAILED, NOT_STARTED, 0, 0));
    }

    private void onSave(ByteString save) {
      if (save.size() <= Limits.CHECKPOINT_BYTES) {
        events.saved(save);
      } else if (!checkpointTooLarge) {
        checkpointTooLarge = true;
        if (tree != null) {
          tree.stop();
        }
      }
    }

    @Override
    public void onDying() {
      if (checkpoint != null) {
        checkpoint.onDying();
      }
    }

    @Override
    public void onGone(ProcessTree.Result result) {
      exited = true;
      if (checkpoint != null) {
        checkpoint.finish();
      }
      if (checkpointTooLarge) {
        output.note(
            "its checkpoint is too large: the limit is %d MiB. Store the data elsewhere and save its address."
                .formatted(Limits.CHECKPOINT_BYTES >> 20));
      }
      output.finish();
      ProcessTree.Result verdict =
          checkpointTooLarge ? result.as(Outcome.OUTCOME_CHECKPOINT_TOO_LARGE) : result;
      if (spec.getFinallyScript().isEmpty()) {
        tidy(verdict);
      } else {
        runFinally(verdict);
      }
    }

    private void runFinally(ProcessTree.Result verdict) {
      variables.put("SQUALL_OUTPUT", folder.output().toString());
      variables.put("SQUALL_OUTCOME", outcomeWord(verdict));
      variables.put("SQUALL_EXIT_CODE", String.valueOf(verdict.exitCode()));
      Output said = new Output(secrets);
      try {
        machine
            .supervisor()
            .start(
                command(List.of("/bin/sh", "-c", spec.getFinallyScript())),
                new ProcessTree.Bounds(settings.finallyTime(), 0),
                said,
                result -> onFinallyGone(result, said, verdict));
      } catch (IOException | IllegalArgumentException e) {
        output.note("the finally script could not be started: " + e.getMessage() + ".");
        tidy(verdict);
      }
    }

    private void onFinallyGone(ProcessTree.Result result, Output said, ProcessTree.Result verdict) {
      said.finish();
      if (!result.succeeded()) {
        output.note(
            "the finally script exited with code %d: %s"
                .formatted(result.exitCode(), Texts.lastLine(said.tail())));
      }
      tidy(verdict);
    }

    private String outcomeWord(ProcessTree.Result verdict) {
      Outcome outcome =
          interruption != Outcome.OUTCOME_UNSPECIFIED ? interruption : verdict.outcome();
      if (outcome == Outcome.OUTCOME_UNSPECIFIED) {
        outcome = verdict.exitCode() == 0 ? Outcome.OUTCOME_SUCCEEDED : Outcome.OUTCOME_FAILED;
      }
      return outcome.name().substring("OUTCOME_".length()).toLowerCase(Locale.ROOT);
    }

    private void tidy(ProcessTree.Result verdict) {
      Struct data = ResultFile.read(folder.result(), secrets, output, machine.supervisor().chunk);
      Ending ending =
          new Ending(
              verdict.outcome(),
              verdict.exitCode(),
              output.tail(),
              data,
              verdict.cpuMs(),
              verdict.peakMemoryMib());
      machine.supervisor().remove(folder.root(), () -> end(ending));
    }
  }
}
