package squall.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import squall.api.ActRequest;
import squall.api.AddWebhookRequest;
import squall.api.AdminGrpc;
import squall.api.Case;
import squall.api.ClusterStatusRequest;
import squall.api.CompareReply;
import squall.api.CompareRequest;
import squall.api.ExecRequest;
import squall.api.FleetsGrpc;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobChanges;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.ListJobsRequest;
import squall.api.ListStragglersReply;
import squall.api.ListStragglersRequest;
import squall.api.ListTeamsRequest;
import squall.api.OpenFileRequest;
import squall.api.Outputs;
import squall.api.Pool;
import squall.api.RemoveTeamRequest;
import squall.api.RemoveWebhookRequest;
import squall.api.Selector;
import squall.api.SetPoolRequest;
import squall.api.SetTeamRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.api.Team;
import squall.api.UsageBy;
import squall.api.UsageReply;
import squall.api.UsageRequest;
import squall.api.Verb;
import squall.api.Webhook;
import squall.api.WebhooksGrpc;
import squall.client.files.JobFiles;
import squall.client.files.OpenInputs;
import squall.client.files.Transfer;

/**
 * A connection to a cluster, which any number of threads may share.
 *
 * <p>Every call carries a key where it needs one, moves to another server when its own fails or
 * falls silent, and waits as long as a refusal asks. A call that cannot succeed throws, or fails
 * its future with, a {@link SquallException}.
 */
public final class SquallClient implements AutoCloseable {
  private static final int PAGE_JOBS = 2_048;

  private final Caller caller;

  /** As the servers last told it. They never go back to an earlier release. */
  private volatile int apiLevel;

  private final SubmitBatcher batcher;
  private final InputChecks inputs = new InputChecks(this, new OpenInputs());
  private final Runnable releaseChannels;
  private volatile Runnable beforeClose = () -> {};

  private SquallClient(Channels channels, ClientOptions options, Runnable releaseChannels) {
    this.caller = new Caller(channels, options);
    this.batcher = new SubmitBatcher(caller);
    this.releaseChannels = releaseChannels;
  }

  /** Connects on the first call, so this never fails for want of a server. */
  public static SquallClient connect(ConnectionSettings settings) {
    return connect(settings, ClientOptions.defaults());
  }

  public static SquallClient connect(ConnectionSettings settings, ClientOptions options) {
    Channels channels = new Channels(settings, 1);
    return new SquallClient(channels, options, channels::close);
  }

  /** A client that shows the positions of earlier processes, and passes its own on. */
  public static SquallClient connect(
      ConnectionSettings settings, ClientOptions options, PositionKeeper keeper) {
    Channels channels = new Channels(settings, 1);
    channels.keepPositionsIn(keeper);
    SquallClient client = new SquallClient(channels, options, channels::close);
    client.beforeClose =
        () -> {
          // A position comes just behind its answer, so the network thread must finish that read.
          CompletableFuture<Boolean> read = new CompletableFuture<>();
          client.caller.run(read, () -> read.complete(true));
          var unused =
              read.completeOnTimeout(false, 1, TimeUnit.SECONDS).exceptionally(e -> false).join();
          keeper.flush();
        };
    return client;
  }

  /** A client on shared threads. Closing it leaves {@code channels} open. */
  public static SquallClient connect(Channels channels, ClientOptions options) {
    return new SquallClient(channels, options, () -> {});
  }

  /** Makes any call of the protocol, such as {@code JobsGrpc.getFailuresMethod()}. */
  public <Q, R> CompletableFuture<R> callAsync(MethodDescriptor<Q, R> method, Q request) {
    Q keyed = Keys.ensure(request);
    Optional<OlderServers> older = OlderServers.harmTo(keyed).filter(it -> it.level() > apiLevel);
    if (older.isEmpty()) {
      return caller.call(method, keyed);
    }
    return caller
        .call(AdminGrpc.getGetClusterMethod(), ClusterStatusRequest.getDefaultInstance())
        .thenCompose(
            cluster -> {
              apiLevel = cluster.getApiLevel();
              older.get().refuse(cluster);
              return caller.call(method, keyed);
            });
  }

  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return await(callAsync(method, request));
  }

  /** Saves one job and gives its ID. Jobs submitted at about the same time share a call. */
  public CompletableFuture<String> submitAsync(JobSpec job) {
    inputs.check("", job);
    return batcher.submit(job);
  }

  public String submit(JobSpec job) {
    return await(submitAsync(job));
  }

  /** Saves jobs, all or none. The same key with the same jobs gives the same IDs. */
  public CompletableFuture<List<String>> submitAsync(String key, List<JobSpec> jobs) {
    jobs.forEach(job -> inputs.check(key, job));
    SubmitRequest request = SubmitRequest.newBuilder().setKey(key).addAllJobs(jobs).build();
    return callAsync(JobsGrpc.getSubmitMethod(), request).thenApply(SubmitReply::getIdsList);
  }

  public List<String> submit(String key, List<JobSpec> jobs) {
    return submit(SubmitRequest.newBuilder().setKey(key).addAllJobs(jobs).build());
  }

  /** The same with shipped files. */
  public List<String> submit(SubmitRequest request) {
    request.getJobsList().forEach(job -> inputs.check(request.getKey(), job));
    return call(JobsGrpc.getSubmitMethod(), request).getIdsList();
  }

  /** Saves a sweep over indexes or a product, and gives its ID. */
  public String submitSweep(SubmitSweepRequest request) {
    inputs.check(request);
    return sendSweep(request);
  }

  /** Saves a sweep with a job for each row, whole or not at all, and gives its ID. */
  public String submitSweep(SubmitSweepRequest request, Rows rows) throws IOException {
    return submitSweep(request, rows, sent -> {});
  }

  /** The same, telling {@code progress} how many rows have been sent. */
  public String submitSweep(SubmitSweepRequest request, Rows rows, IntConsumer progress)
      throws IOException {
    SubmitSweepRequest.Builder draft = request.toBuilder().setRows(rows.seal());
    if (rows.hasEstimates()) {
      draft.getOptionsBuilder().setRowEstimates(true);
    }
    SubmitSweepRequest sweep = Keys.ensure(draft.build());
    inputs.check(request);
    RowUpload.stage(this, sweep, rows, progress);
    return sendSweep(sweep);
  }

  private String sendSweep(SubmitSweepRequest request) {
    return call(JobsGrpc.getSubmitSweepMethod(), request).getId();
  }

  public CompletableFuture<Job> jobAsync(String id) {
    JobRequest request = jobRequest(id).toBuilder().setAcceptsDeflated(true).build();
    CompletableFuture<Job> answer = callAsync(JobsGrpc.getGetJobMethod(), request);
    // A plain dependant would wrap the failure, and would not pass a cancel on.
    CompletableFuture<Job> expanded = new CompletableFuture<>();
    CompletableFuture<?> unusedPassing =
        answer.handle(
            (job, failure) ->
                failure == null
                    ? expanded.complete(Outputs.expanded(job))
                    : expanded.completeExceptionally(failure));
    CompletableFuture<?> unusedCancel = expanded.handle((job, failure) -> answer.cancel(false));
    return expanded;
  }

  public Job job(String id) {
    return await(jobAsync(id));
  }

  /** The same, with {@link Job#getLive} if its command runs and its worker answers. */
  public Job liveJob(String id) {
    return call(JobsGrpc.getGetJobMethod(), jobRequest(id).toBuilder().setLive(true).build());
  }

  /** Runs a command beside a running job. It needs the right {@code exec}, and is recorded. */
  public JobVisit exec(String id, List<String> command) {
    ExecRequest request = ExecRequest.newBuilder().setId(id).addAllCommand(command).build();
    return new JobVisit(this, call(JobsGrpc.getExecMethod(), request));
  }

  /** Opens a file in a running job's folder. */
  public JobVisit openFile(OpenFileRequest request) {
    return new JobVisit(this, call(JobsGrpc.getOpenFileMethod(), request));
  }

  /**
   * Reads any number of jobs, in as few calls as hold them. One that does not exist has only its
   * ID.
   */
  public CompletableFuture<List<Job>> jobsAsync(List<String> ids) {
    return new JobsById(this, ids).read();
  }

  public List<Job> jobs(List<String> ids) {
    return await(jobsAsync(ids));
  }

  /** Reads a sweep's counters. */
  public CompletableFuture<Sweep> sweepAsync(String id) {
    return callAsync(JobsGrpc.getGetSweepMethod(), GetSweepRequest.newBuilder().setId(id).build());
  }

  public Sweep sweep(String id) {
    return await(sweepAsync(id));
  }

  /** Cancels one job, and gives it as it now stands. */
  public CompletableFuture<Job> cancelAsync(String id) {
    return callAsync(JobsGrpc.getCancelJobMethod(), jobRequest(id));
  }

  public Job cancel(String id) {
    return await(cancelAsync(id));
  }

  /** Makes a team, or changes the settings that are present. A limit binds once this returns. */
  public Team setTeam(SetTeamRequest settings) {
    return call(FleetsGrpc.getSetTeamMethod(), settings);
  }

  /** Removes a team, if there is one. Its queues, jobs and usage stay. */
  public void removeTeam(String name) {
    call(FleetsGrpc.getRemoveTeamMethod(), RemoveTeamRequest.newBuilder().setName(name).build());
  }

  /** All teams, by name. */
  public List<Team> teams() {
    return call(FleetsGrpc.getListTeamsMethod(), ListTeamsRequest.getDefaultInstance())
        .getTeamsList();
  }

  /**
   * The slot time of each team or queue, from the start of the hour or day that was so long ago.
   */
  public UsageReply usage(UsageBy by, Duration since) {
    return call(
        FleetsGrpc.getGetUsageMethod(),
        UsageRequest.newBuilder().setBy(by).setSinceMs(Math.max(1, since.toMillis())).build());
  }

  /** Adds or replaces a webhook, and gives it with its new secret. It needs an admin's token. */
  public Webhook addWebhook(String name, String url) {
    return call(
        WebhooksGrpc.getAddWebhookMethod(),
        AddWebhookRequest.newBuilder().setName(name).setUrl(url).build());
  }

  public void removeWebhook(String name) {
    call(
        WebhooksGrpc.getRemoveWebhookMethod(),
        RemoveWebhookRequest.newBuilder().setName(name).build());
  }

  /** Makes or resizes a pool, whose size binds once this returns. 0 removes it. */
  public Pool setPool(String name, int size) {
    return call(
        FleetsGrpc.getSetPoolMethod(),
        SetPoolRequest.newBuilder().setName(name).setSize(size).build());
  }

  /** Ends running jobs as failed, with their logs and outputs and with no retry. Gives how many. */
  public long fail(Selector selector, String reason) {
    ActRequest.Builder request =
        ActRequest.newBuilder().setVerb(Verb.VERB_FAIL).setSelector(selector).setReason(reason);
    return call(JobsGrpc.getActMethod(), request.build()).getChanged();
  }

  /** Changes the settings of jobs that have not ended, and gives how many those are. */
  public long update(Selector selector, JobChanges changes) {
    ActRequest.Builder request =
        ActRequest.newBuilder().setVerb(Verb.VERB_UPDATE).setSelector(selector).setChanges(changes);
    return call(JobsGrpc.getActMethod(), request.build()).getChanged();
  }

  /** Lets jobs that have already failed pass a gate or a dependency, and gives how many. */
  public long waive(Selector selector, String reason) {
    ActRequest.Builder request =
        ActRequest.newBuilder().setVerb(Verb.VERB_WAIVE).setSelector(selector).setReason(reason);
    return call(JobsGrpc.getActMethod(), request.build()).getChanged();
  }

  /**
   * Up to so many of a sweep's running jobs that are far past their expected times, worst first.
   */
  public ListStragglersReply stragglers(String sweep, int limit) {
    var request = ListStragglersRequest.newBuilder().setId(sweep).setLimit(limit);
    return call(JobsGrpc.getListStragglersMethod(), request.build());
  }

  /**
   * Has running jobs save if they can and go to the head of their line, and gives how many.
   *
   * @param elsewhere each then runs on another machine, if any could run it
   */
  public long requeue(Selector selector, boolean elsewhere) {
    ActRequest.Builder request =
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_REQUEUE)
            .setSelector(selector)
            .setElsewhere(elsewhere);
    return call(JobsGrpc.getActMethod(), request.build()).getChanged();
  }

  /** Waits until a job has ended, through any outage. */
  public Job awaitJob(String id) throws InterruptedException {
    return Polling.until(() -> job(id), JobStates::hasEnded, outage -> {});
  }

  /** Waits until all of a sweep's jobs have ended, through any outage. */
  public Sweep awaitSweep(String id) throws InterruptedException {
    return Polling.until(
        () -> sweep(id), sweep -> JobStates.allEnded(JobStates.counts(sweep)), outage -> {});
  }

  /** The selected jobs as they stand, fetched page by page. A sweep's come in index order. */
  public Iterable<Job> list(Selector selector) {
    if (selector.getWithReruns()) {
      // This is refused if all passed, but a rerun that failed may have been lost.
      call(JobsGrpc.getCountMethod(), selector.toBuilder().clearWhere().clearWhereNot().build());
    }
    return Iterables.transform(download(selector), ListedJob::parse);
  }

  /** The same, with each job still to be parsed, and even if reruns may have been lost. */
  public Iterable<ListedJob> download(Selector selector) {
    ListJobsRequest request =
        ListJobsRequest.newBuilder().setSelector(selector).setPageSize(PAGE_JOBS).build();
    return () -> JobPages.striped(caller, request);
  }

  public Iterable<Job> list(ListJobsRequest request) {
    return () -> Iterators.transform(JobPages.jobs(caller, request), ListedJob::parse);
  }

  /** All the test cases of a job's result, also if they are too many for the result to hold. */
  public CompletableFuture<List<Case>> casesAsync(Job job) {
    return new SuitePages(this).cases(job);
  }

  public List<Case> cases(Job job) {
    return await(casesAsync(job));
  }

  /** What differs between two sweeps that have ended, with every list whole. */
  public CompareReply compare(CompareRequest request) {
    return new SuitePages(this).compare(request);
  }

  /** Jobs' files in the store. It waits for the store as long as a call would for a server. */
  public JobFiles files() {
    return files(new Transfer(caller.giveUpAfter(), transfer -> {}));
  }

  /** The same, with a transfer that tells of progress and can be cancelled. */
  public JobFiles files(Transfer transfer) {
    return new JobFiles(this, transfer);
  }

  /** For {@link JobFiles}. */
  public OpenInputs openInputs() {
    return inputs.open();
  }

  /** Follows the selected jobs, from the first that ever ended. */
  public Follower follow(Selector selector) {
    return follow(selector, "");
  }

  /** Carries on from a {@link Follower#cursor}. */
  public Follower follow(Selector selector, String cursor) {
    return new Follower(this, selector, cursor);
  }

  /**
   * Saves the whole cluster, as of one instant, and gives the file's size. It needs an admin's
   * token. The file is written whole or not at all, for its owner alone. It logs a warning if it
   * could not pin objects in the store.
   */
  public long backUp(Path file) throws IOException {
    return backUp(file, written -> {});
  }

  /** The same, telling {@code progress} how many bytes are written: 0 again if it begins again. */
  public long backUp(Path file, LongConsumer progress) throws IOException {
    System.Logger log = System.getLogger(SquallClient.class.getName());
    return backUp(file, progress, warning -> log.log(System.Logger.Level.WARNING, warning));
  }

  /** The same, telling {@code warnings} of objects in the store that it could not pin. */
  public long backUp(Path file, LongConsumer progress, Consumer<String> warnings)
      throws IOException {
    return new BackupDownload(this, progress, warnings).saveAs(file);
  }

  private static JobRequest jobRequest(String id) {
    return JobRequest.newBuilder().setId(id).build();
  }

  /** Waits for one of this client's futures, and throws its failure as it is. */
  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (InterruptedException e) {
      future.cancel(false);
      Thread.currentThread().interrupt();
      throw new SquallException(Status.Code.CANCELLED, "The call was interrupted.", null, e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IllegalStateException(e.getCause());
    }
  }

  /** Fails the calls that are still unanswered. Whether they took effect is then unknown. */
  @Override
  public void close() {
    beforeClose.run();
    caller.run(
        new CompletableFuture<>(),
        () -> {
          caller.close();
          batcher.flush();
          releaseChannels.run();
        });
  }
}
