package squall.worker.process;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Files;
import squall.api.Lease;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.OutputEnd;
import squall.worker.Runner;

/**
 * One attempt: it waits for its files and its setup, and then has a {@link Launch}. The steps run
 * on the event loop; the methods of {@link Runner.Run} are called from the worker's thread.
 */
final class ProcessRun implements Runner.Run, SetupCache.User {
  private static final int MOST_SHARED_LOSSES = 3;

  private final RunnerContext machine;
  private final Lease lease;
  private final Runner.Events events;
  private final Output output;

  private Files files = Files.getDefaultInstance();
  private Runnable withdrawFetch = () -> {};
  private volatile SetupCache.@Nullable Setup setup;
  private volatile @Nullable Launch launch;
  private boolean ended;

  ProcessRun(RunnerContext machine, Lease lease, Runner.Events events) {
    this.machine = machine;
    this.lease = lease;
    this.events = events;
    output =
        new Output(new Secrets(Environments.secrets(machine.settings(), lease.getSpec()).values()));
  }

  void begin() {
    withdrawFetch = machine.files().get(lease, this::onFiles);
  }

  @Override
  public boolean askToSave() {
    return launch != null && launch.askToSave();
  }

  @Override
  public boolean askToSaveOrRunOn(long waitMs) {
    return launch != null && launch.askToSaveOrRunOn(waitMs);
  }

  @Override
  public boolean wasToldToSave() {
    return launch != null && launch.wasToldToSave();
  }

  @Override
  public void stop(Outcome reason) {
    machine.loop().execute(() -> stopNow(reason));
  }

  @Override
  public void kill() {
    if (launch != null) {
      machine.loop().execute(launch::kill);
    }
  }

  @Override
  public OutputEnd abandon() {
    if (!lease.getSpec().getFinallyScript().isEmpty()) {
      output.note("the worker had to leave before the finally script had ended.");
    }
    return outputEnd();
  }

  @Override
  public boolean hasToldWorkerToStop() {
    return (launch != null && launch.hasToldWorkerToStop())
        || (setup != null && setup.hasToldWorkerToStop());
  }

  @Override
  public OptionalLong ranMsAtLastSave() {
    return launch == null ? OptionalLong.empty() : launch.ranMsAtLastSave();
  }

  @Override
  public String tail() {
    return outputEnd().text();
  }

  @Override
  public OutputEnd outputEnd() {
    SetupCache.Setup awaited = setup;
    return launch == null && awaited != null ? awaited.outputEnd() : output.end();
  }

  @Override
  public void onSetUp(Path folder) {
    events.setUp();
    launch(folder);
  }

  @Override
  public void onSetupFailed(String setupOutput) {
    end(AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, Launch.NOT_STARTED, setupOutput));
  }

  @Override
  public void onSetupSpoilt() {
    requireNonNull(setup).leave(this);
    onFiles(files);
  }

  private void stopNow(Outcome reason) {
    if (launch != null) {
      launch.stop(reason);
    } else if (!ended) {
      withdrawFetch.run();
      end(AttemptResult.of(reason, Launch.NOT_STARTED, ""));
    }
  }

  private void onFiles(Files fetched) {
    files = fetched;
    if (lease.getSpec().getSetupScript().isEmpty()) {
      launch(null);
      return;
    }
    setup = machine.setups().join(lease, files, this, needsOwnSetup());
  }

  /** Jobs that are handed back together start together, so a neighbour may spoil each attempt. */
  private boolean needsOwnSetup() {
    return lease.getAttemptsList().stream()
            .filter(it -> it.getCause() == Cause.CAUSE_SETUP_LOST)
            .count()
        >= MOST_SHARED_LOSSES;
  }

  private void launch(@Nullable Path setupFolder) {
    events.starting();
    JobSite site = new JobSite(machine, lease, output, setupFolder);
    launch = new Launch(site, files, new Conditions(site, setup), events, this::end);
    launch.start();
  }

  private void end(AttemptResult result) {
    ended = true;
    if (setup != null) {
      setup.leave(this);
    }
    events.ended(result);
  }
}
