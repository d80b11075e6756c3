package squall.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.api.Cause;
import squall.api.Crashes;
import squall.api.Files;
import squall.api.Lease;
import squall.api.Live;
import squall.api.OpenFileRequest;
import squall.api.Outcome;
import squall.worker.AttemptResult;
import squall.worker.OutputEnd;
import squall.worker.Runner;
import squall.worker.TimeLimit;
import squall.worker.process.guests.Guests;
import squall.worker.process.health.Conditions;
import squall.worker.process.images.Image;
import squall.worker.process.images.ImageFetch;
import squall.worker.process.inputs.JobInputs;
import squall.worker.process.inputs.SetupCache;
import squall.worker.process.inputs.SetupScript;
import squall.worker.process.outputs.Output;
import squall.worker.process.outputs.Secrets;
import squall.worker.visits.Guest;
import squall.worker.visits.Refused;

/**
 * One attempt: it waits for its inputs, its files, its image and its setup, and then has a {@link
 * Launch}. The steps run on the event loop; the methods of {@link Runner.Run} are called from the
 * worker's thread.
 */
final class ProcessRun implements Runner.Run, SetupCache.User {
  private static final int MOST_SHARED_LOSSES = 3;

  private final RunnerContext context;
  private final Lease lease;
  private final Runner.Events events;
  private final boolean pauses;
  private final TimeLimit timeout;
  private final Output output;
  private final JobInputs inputs;
  private final ImageUser imageUser = new ImageUser();

  private Files files = Files.getDefaultInstance();
  private Runnable withdrawFetch = () -> {};
  private @Nullable Image image;
  private volatile SetupCache.@Nullable Setup imageFetch;
  private volatile SetupCache.@Nullable Setup setup;
  private volatile @Nullable Launch launch;
  private @Nullable Path setupFolder;
  private boolean ended;

  /** One that {@code pauses} starts its command only when told to {@link #launch}. */
  ProcessRun(RunnerContext context, Lease lease, Runner.Events events, boolean pauses) {
    this.pauses = pauses;
    timeout = new TimeLimit(lease.getSpec().getTimeoutMs());
    this.context = context;
    this.lease = lease;
    this.events = events;
    output = newOutput();
    inputs = new JobInputs(context, lease, output);
  }

  private Output newOutput() {
    return new Output(
        new Secrets(Environments.secrets(context.settings(), lease.getSpec()).values()));
  }

  void begin() {
    if (inputs.areNeeded()) {
      events.starting();
      inputs.fetch(this::fetchShippedFiles, this::end);
    } else {
      fetchShippedFiles();
    }
  }

  private void fetchShippedFiles() {
    withdrawFetch = context.files().get(lease, this::onFiles);
  }

  @Override
  public boolean askToSave() {
    return launch != null && launch.askToSave();
  }

  @Override
  public boolean askToSaveOrRunOn(long waitMs, boolean mayFailLater) {
    return launch != null && launch.askToSaveOrRunOn(waitMs, mayFailLater);
  }

  @Override
  public boolean wasToldToSave() {
    return launch != null && launch.wasToldToSave();
  }

  @Override
  public void stop(Outcome reason) {
    context.loop().execute(() -> stopNow(reason));
  }

  @Override
  public void withholdGrace() {
    context
        .loop()
        .execute(
            () -> {
              if (launch != null) {
                launch.withholdGrace();
              }
            });
  }

  @Override
  public void extendTimeout(long timeoutMs) {
    context.loop().execute(() -> timeout.extend(timeoutMs));
  }

  @Override
  public void fail(Outcome how, String why) {
    context.loop().execute(() -> failNow(how, why));
  }

  private void failNow(Outcome how, String why) {
    if (launch != null) {
      launch.fail(how, why);
    } else if (!ended) {
      withdrawFetch.run();
      Output said = newOutput();
      byte[] soFar = tail().getBytes(UTF_8);
      said.write(soFar, soFar.length);
      said.note(why);
      end(AttemptResult.of(how, Crashes.NO_EXIT_CODE, said.tail()));
    }
  }

  @Override
  public void hurry() {
    context.loop().execute(() -> guests().ifPresent(Guests::close));
  }

  @Override
  public CompletableFuture<Long> silentMs() {
    return CompletableFuture.supplyAsync(
        () -> launch == null ? 0 : launch.silentMs(), context.loop());
  }

  @Override
  public CompletableFuture<Live> live() {
    return withGuests().thenComposeAsync(Guests::live, context.loop());
  }

  @Override
  public CompletableFuture<?> mayExec() {
    return withGuests().thenAcceptAsync(Guests::requireExec, context.loop());
  }

  @Override
  public CompletableFuture<Guest> exec(List<String> command) {
    return withGuests().thenApplyAsync(guests -> guests.exec(command), context.loop());
  }

  @Override
  public CompletableFuture<Guest> openFile(OpenFileRequest request) {
    return withGuests().thenComposeAsync(guests -> guests.openFile(request), context.loop());
  }

  private CompletableFuture<Guests> withGuests() {
    return CompletableFuture.supplyAsync(
        () -> guests().orElseThrow(Refused::notRunning), context.loop());
  }

  private Optional<Guests> guests() {
    return Optional.ofNullable(launch).flatMap(Launch::guests);
  }

  @Override
  public void stopUnlessLaunched() {
    context
        .loop()
        .execute(
            () -> {
              if (launch == null) {
                stopNow(Outcome.OUTCOME_RELEASED);
              }
            });
  }

  @Override
  public void kill() {
    if (launch != null) {
      context.loop().execute(launch::kill);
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
    SetupCache.Setup awaited = setup != null ? setup : imageFetch;
    if (launch == null && awaited != null) {
      return awaited.outputEnd();
    }
    String transfer = launch == null ? inputs.progress() : launch.delay();
    return transfer.isEmpty() ? output.end() : output.endWithNote(transfer);
  }

  @Override
  public long uploadMs() {
    return launch == null ? 0 : context.transfers().uploadMs(launch.expectedSaveBytes());
  }

  @Override
  public boolean isUploading() {
    return launch != null && launch.isStoring() && context.transfers().isUploading();
  }

  @Override
  public void onSetUp(Path folder) {
    onPrepared(folder);
  }

  @Override
  public void onSetupFailed(String setupOutput) {
    end(AttemptResult.of(Outcome.OUTCOME_SETUP_FAILED, Launch.NOT_STARTED, setupOutput));
  }

  @Override
  public void onSetupSpoilt() {
    requireNonNull(setup).leave(this);
    setUp();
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
    String name = lease.getSpec().getImage();
    if (name.isEmpty()) {
      setUp();
    } else {
      ImageFetch fetch = ImageFetch.of(name, inputs, context.settings().user());
      imageFetch = context.setups().join(fetch.key(), fetch, newOutput(), imageUser, false);
    }
  }

  private void setUp() {
    if (lease.getSpec().getSetupScript().isEmpty()) {
      onPrepared(null);
      return;
    }
    boolean alone = needsOwnSetup();
    // The lease's key may be that of the whole sweep, whose rows may each have another image.
    String shared = lease.getSetupKey() + " " + (imageFetch == null ? "" : imageFetch.key());
    String key =
        alone ? lease.getJobId() + " " + lease.getEpoch() : shared + " " + lease.getLenientSetup();
    var script = new SetupScript(context, lease.getSpec(), lease.getLenientSetup(), files, image);
    setup = context.setups().join(key, script, newOutput(), this, alone);
  }

  /** Jobs that are handed back together start together, so a neighbour may spoil each attempt. */
  private boolean needsOwnSetup() {
    return lease.getAttemptsList().stream()
            .filter(it -> it.getCause() == Cause.CAUSE_SETUP_LOST)
            .count()
        >= MOST_SHARED_LOSSES;
  }

  private void onPrepared(@Nullable Path folder) {
    setupFolder = folder;
    if (pauses) {
      events.starting();
      events.prepared();
    } else {
      launchNow(lease);
    }
  }

  @Override
  public void launch(Lease equipped) {
    context.loop().execute(() -> launchNow(equipped));
  }

  private void launchNow(Lease equipped) {
    if (!ended) {
      inputs.date(files, () -> launchDated(equipped), this::end);
    }
  }

  private void launchDated(Lease equipped) {
    if (ended) {
      return;
    }
    if (setupFolder != null || image != null) {
      events.setUp();
    }
    events.starting();
    JobSite site = new JobSite(context, equipped, output, inputs, setupFolder, image);
    launch = new Launch(site, files, new Conditions(site, setup, imageFetch), events, this::end);
    launch.start(timeout);
  }

  private void end(AttemptResult result) {
    ended = true;
    inputs.close();
    if (setup != null) {
      setup.leave(this);
    }
    if (imageFetch != null) {
      imageFetch.leave(imageUser);
    }
    if (launch == null) {
      events.neverRan();
    }
    events.ended(result);
  }

  private final class ImageUser implements SetupCache.User {
    @Override
    public void onSetUp(Path folder) {
      try {
        image = Image.in(folder);
      } catch (IOException e) {
        onSetupFailed("squall: the image's settings could not be read: " + e.getMessage());
        return;
      }
      setUp();
    }

    @Override
    public void onSetupFailed(String fetchOutput) {
      ProcessRun.this.onSetupFailed(fetchOutput);
    }

    @Override
    public void onSetupSpoilt() {
      requireNonNull(imageFetch).leave(this);
      onFiles(files);
    }
  }
}
