package squall.worker.process.health;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.worker.Trouble;
import squall.worker.process.JobSite;
import squall.worker.process.RunnerContext;
import squall.worker.process.inputs.SetupCache;
import squall.worker.process.tree.ProcessTree;

/** Measures what one attempt depends on: its files, its setup and its machine. */
public final class Conditions {
  private enum End {
    SAVE,
    PASS,
    FAILURE
  }

  private record Whole(boolean inputs, boolean image, boolean setup) {}

  private static final String SETUP_LOST =
      "the job's setup folder, or part of it, was removed while it ran";

  private static final String INPUT_LOST = "part of an input was removed while the job ran";

  private static final String CLEANED =
      "files in the worker's folder were removed while the job ran, so it needs a --work-dir that"
          + " nothing cleans";

  private static final String IMAGE_LOST = "part of the job's image was removed while it ran";
  private static final String FOLDER_LOST = "the job's folder was removed while it ran";

  private final JobSite site;
  private final RunnerContext context;
  private final SetupCache.@Nullable Setup setup;
  private final SetupCache.@Nullable Setup image;
  private final MachineHealth.Before before;
  private long cleaningsBefore;
  private boolean hasFolder;

  public Conditions(
      JobSite site, SetupCache.@Nullable Setup setup, SetupCache.@Nullable Setup image) {
    this.site = site;
    this.setup = setup;
    this.image = image;
    context = site.context;
    before = context.health().before(site.lease.getJobId());
  }

  public void beforeFolder() {
    cleaningsBefore = context.workspace().cleanings();
  }

  public void onFolder() {
    hasFolder = true;
  }

  /**
   * Tells of a loss that spoils a save: steps that found no tests must not be saved as done. Checks
   * that find none end in the order of asking.
   */
  public void checkFilesForSave(Consumer<@Nullable Trouble> then) {
    checkFiles(End.SAVE, then);
  }

  /** Tells of a loss that puts the job's own end in doubt. */
  public void checkFilesForExit(boolean passed, Consumer<@Nullable Trouble> then) {
    checkFiles(passed ? End.PASS : End.FAILURE, then);
  }

  private void checkFiles(End end, Consumer<@Nullable Trouble> then) {
    site.inputs.check(
        hasInputs ->
            check(
                image,
                hasImage ->
                    check(
                        setup,
                        hasSetup ->
                            then.accept(loss(end, new Whole(hasInputs, hasImage, hasSetup))))));
  }

  private static void check(SetupCache.@Nullable Setup shared, Consumer<Boolean> isWhole) {
    if (shared == null) {
      isWhole.accept(true);
    } else {
      shared.check(isWhole);
    }
  }

  /** What the machine has lacked since the attempt began. No save counts after that. */
  public @Nullable Trouble shortage() {
    return context.health().shortageSince(before);
  }

  /** What keeps a save from counting. */
  public @Nullable Trouble shortageForSave(boolean wasAskedFor) {
    return wasAskedFor ? context.health().certainShortageSince(before) : shortage();
  }

  /** What the machine lacked, if that may explain this end. Ask before the folder is removed. */
  public @Nullable Trouble shortage(ProcessTree.Result end) {
    return end.succeeded() ? null : context.health().explain(end, before);
  }

  private @Nullable Trouble loss(End end, Whole whole) {
    if (!whole.inputs()) {
      return new Trouble(Cause.CAUSE_FILES_LOST, INPUT_LOST, true, true);
    }
    boolean cleaned = wasCleaned();
    if (hasFolder && !site.folder.work().toFile().isDirectory()) {
      boolean voidsPass = cleaned || end == End.SAVE || hasFailedWithoutFiles();
      return new Trouble(Cause.CAUSE_FILES_LOST, FOLDER_LOST, true, voidsPass);
    }
    if (cleaned) {
      return cleaned(end == End.FAILURE);
    }
    if (!whole.image()) {
      return new Trouble(Cause.CAUSE_FILES_LOST, IMAGE_LOST, true, true);
    }
    // What goes from a setup that no other job uses is most likely this job's doing.
    return whole.setup() || (isSetupItsOwn() && end != End.PASS) ? null : setupLost();
  }

  /** A job that always removes its own folder must not pass by the runs that this earns it. */
  private boolean hasFailedWithoutFiles() {
    return site.lease.getAttemptsList().stream()
            .filter(it -> it.getFailedInDoubt() && it.getCause() == Cause.CAUSE_FILES_LOST)
            .count()
        > site.spec.getRetries();
  }

  /**
   * A confined job cannot reach the seal, so it is not to blame, and waits for a better machine. A
   * failure is held against it all the same: it may be real, and then a later pass is flaky.
   */
  private Trouble cleaned(boolean failed) {
    boolean mayBeJobsDoing = failed || !context.confinement().isInForce();
    return new Trouble(Cause.CAUSE_FILES_LOST, CLEANED, mayBeJobsDoing, true);
  }

  private Trouble setupLost() {
    return new Trouble(Cause.CAUSE_SETUP_LOST, SETUP_LOST, true, !isSetupItsOwn());
  }

  private boolean isSetupItsOwn() {
    return requireNonNull(setup).isOneJobsOwn();
  }

  private boolean wasCleaned() {
    return context.workspace().cleanings() != cleaningsBefore;
  }
}
