package squall.worker.process;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.worker.Trouble;

/** Measures what one attempt depends on: its files, its setup and its machine. */
final class Conditions {
  private static final String SETUP_LOST =
      "the job's setup folder, or part of it, was removed while it ran";

  private static final String INPUT_LOST = "part of an input was removed while the job ran";

  private static final String CLEANED =
      "files in the worker's folder were removed while the job ran, so it needs a --work-dir that"
          + " nothing cleans";

  private final JobSite site;
  private final RunnerContext machine;
  private final SetupCache.@Nullable Setup setup;
  private final MachineHealth.Before before;
  private long cleaningsBefore;
  private boolean hasFolder;

  Conditions(JobSite site, SetupCache.@Nullable Setup setup) {
    this.site = site;
    this.setup = setup;
    machine = site.machine;
    before = machine.health().before(site.lease.getJobId());
  }

  void beforeFolder() {
    cleaningsBefore = machine.workspace().cleanings();
  }

  void onFolder() {
    hasFolder = true;
  }

  /**
   * Tells of a loss that spoils a save: steps that found no tests must not be saved as done. Checks
   * that find none end in the order of asking.
   */
  void checkFilesForSave(Consumer<@Nullable Trouble> then) {
    if (wasCleaned()) {
      then.accept(cleaned(false));
    } else {
      unlessInputsAreLost(then, () -> checkSetupForSave(then));
    }
  }

  private void unlessInputsAreLost(Consumer<@Nullable Trouble> onLost, Runnable otherwise) {
    site.inputs.check(
        whole -> {
          if (whole) {
            otherwise.run();
          } else {
            onLost.accept(new Trouble(Cause.CAUSE_FILES_LOST, INPUT_LOST, true, true));
          }
        });
  }

  private void checkSetupForSave(Consumer<@Nullable Trouble> then) {
    if (setup == null) {
      then.accept(null);
    } else {
      setup.check(whole -> then.accept(whole || isSetupItsOwn() ? null : setupLost()));
    }
  }

  /** Tells of a loss that puts the job's own end in doubt. */
  void checkFilesForExit(boolean passed, Consumer<@Nullable Trouble> then) {
    unlessInputsAreLost(then, () -> checkSetupForExit(passed, then));
  }

  private void checkSetupForExit(boolean passed, Consumer<@Nullable Trouble> then) {
    if (setup == null) {
      then.accept(loss(passed, false));
    } else {
      setup.checkAfterJob(passed, inDoubt -> then.accept(loss(passed, inDoubt)));
    }
  }

  /** What the machine has lacked since the attempt began. No save counts after that. */
  @Nullable Trouble shortage() {
    return machine.health().shortageSince(before);
  }

  /** What keeps a save from counting. */
  @Nullable Trouble shortageForSave(boolean wasAskedFor) {
    return wasAskedFor ? machine.health().certainShortageSince(before) : shortage();
  }

  /** What the machine lacked, if that may explain this end. Ask before the folder is removed. */
  @Nullable Trouble shortage(ProcessTree.Result end) {
    return end.succeeded() ? null : machine.health().explain(end, before);
  }

  private @Nullable Trouble loss(boolean passed, boolean ofSetup) {
    if (hasFolder && !site.folder.root().toFile().isDirectory()) {
      return new Trouble(
          Cause.CAUSE_FILES_LOST, "the job's folder was removed while it ran", true, wasCleaned());
    }
    if (wasCleaned()) {
      return cleaned(!passed);
    }
    return ofSetup ? setupLost() : null;
  }

  /**
   * A confined job cannot reach the seal, so it is not to blame, and waits for a better machine. A
   * failure is held against it all the same: it may be real, and then a later pass is flaky.
   */
  private Trouble cleaned(boolean failed) {
    boolean mayBeJobsDoing = failed || !machine.confinement().isInForce();
    return new Trouble(Cause.CAUSE_FILES_LOST, CLEANED, mayBeJobsDoing, true);
  }

  private Trouble setupLost() {
    return new Trouble(Cause.CAUSE_SETUP_LOST, SETUP_LOST, true, !isSetupItsOwn());
  }

  private boolean isSetupItsOwn() {
    return requireNonNull(setup).isOneJobsOwn();
  }

  private boolean wasCleaned() {
    return machine.workspace().cleanings() != cleaningsBefore;
  }
}
