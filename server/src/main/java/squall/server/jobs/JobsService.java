package squall.server.jobs;

import com.google.protobuf.Message;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.Checkpoint;
import squall.api.Counts;
import squall.api.ExecRequest;
import squall.api.ExplainReply;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.Files;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobsGrpc;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.ListStragglersReply;
import squall.api.ListStragglersRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.LogsReply;
import squall.api.OpenFileRequest;
import squall.api.Piece;
import squall.api.PreviewReply;
import squall.api.PreviewRequest;
import squall.api.ReadVisitRequest;
import squall.api.RerunRequest;
import squall.api.Role;
import squall.api.Selector;
import squall.api.StageRowsReply;
import squall.api.StageRowsRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.api.Token;
import squall.api.Visit;
import squall.api.WriteVisitReply;
import squall.api.WriteVisitRequest;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.chores.OutboxRelay;
import squall.server.fleet.Machines;
import squall.server.jobs.act.ActionLog;
import squall.server.jobs.act.Acts;
import squall.server.jobs.act.Previews;
import squall.server.jobs.explain.Explainer;
import squall.server.jobs.explain.Obstacles;
import squall.server.jobs.failures.Failures;
import squall.server.jobs.find.Finder;
import squall.server.jobs.follow.Following;
import squall.server.jobs.read.Counting;
import squall.server.jobs.read.HiddenValues;
import squall.server.jobs.read.JobReads;
import squall.server.jobs.read.Listing;
import squall.server.jobs.read.Privacy;
import squall.server.jobs.read.StragglerListing;
import squall.server.jobs.read.SweepListing;
import squall.server.jobs.read.SweepReads;
import squall.server.jobs.submit.RerunChecks;
import squall.server.jobs.submit.ScriptChecks;
import squall.server.jobs.submit.SubmitCalls;
import squall.server.jobs.visit.VisitCalls;
import squall.server.objects.ListedFiles;
import squall.server.webhooks.Deliveries;
import squall.server.webhooks.Poster;
import squall.server.webhooks.WebhookRelay;

/**
 * Submitting, watching and steering jobs. Each call has two steps: its request is checked on the
 * transport's thread, which yields the work that the front's loop then does.
 */
public final class JobsService extends JobsGrpc.JobsImplBase {
  private final Loop loop;
  private final SubmitCalls submissions;
  private final JobReads jobs;
  private final SweepReads sweeps;
  private final SweepListing sweepListing;
  private final StragglerListing stragglers;
  private final Listing listing;
  private final Counting counting;
  private final Following following;
  private final Failures failures;
  private final Explainer explainer;
  private final Acts acts;
  private final Previews previews;
  private final ListedFiles listedFiles;
  private final DirectCalls direct;
  private final ActionLog actionLog;
  private final Privacy privacy;
  private final VisitCalls visits;

  /** Call it on the front's loop. */
  public JobsService(FrontParts parts, OutboxRelay relay, Machines machines, Poster poster) {
    loop = parts.loop();
    Finder finder = new Finder(parts.partitions(), relay);
    Obstacles obstacles = new Obstacles(parts, machines);
    submissions = new SubmitCalls(parts, finder, relay);
    new RerunChecks(parts, finder, relay).start();
    jobs = new JobReads(finder, machines);
    sweeps = new SweepReads(loop, finder, obstacles);
    stragglers = new StragglerListing(finder);
    sweepListing = new SweepListing(loop, finder, sweeps);
    counting = new Counting(loop, finder);
    new WebhookRelay(parts, new Deliveries(parts, finder, sweeps, counting, poster)).start();
    listing = new Listing(finder);
    following = new Following(parts, finder);
    failures = new Failures(parts, finder);
    explainer = new Explainer(parts, finder, obstacles);
    privacy = new Privacy(finder);
    visits = new VisitCalls(parts, finder, machines);
    listedFiles = new ListedFiles(parts);
    direct = new DirectCalls(loop, finder, submissions, listedFiles);
    acts = new Acts(parts, finder, relay);
    previews = new Previews(loop, finder);
    actionLog = new ActionLog(finder);
  }

  @Override
  public void submit(SubmitRequest request, StreamObserver<SubmitReply> caller) {
    Calls.answerWith(caller, () -> direct.submit(request, caller));
  }

  @Override
  public void checkScripts(CheckScriptsRequest request, StreamObserver<CheckScriptsReply> caller) {
    answer(
        caller,
        () -> {
          var reply = CompletableFuture.completedFuture(ScriptChecks.check(request));
          return () -> reply;
        });
  }

  @Override
  public void stageRows(StageRowsRequest request, StreamObserver<StageRowsReply> caller) {
    answer(caller, () -> submissions.stageRows(request, Caller.TOKEN.get()));
  }

  @Override
  public void submitSweep(SubmitSweepRequest request, StreamObserver<SubmitSweepReply> caller) {
    answer(caller, () -> submissions.submitSweep(request, Caller.TOKEN.get()));
  }

  @Override
  public void rerun(RerunRequest request, StreamObserver<SubmitSweepReply> caller) {
    answer(caller, () -> submissions.rerun(request, Caller.TOKEN.get()));
  }

  @Override
  public void getJob(JobRequest request, StreamObserver<Job> caller) {
    if (request.getLive()) {
      answerWithJobs(caller, () -> visits.withLive(request.getId(), listedFiles));
    } else {
      Calls.answerWith(caller, () -> direct.getJob(request, caller));
    }
  }

  @Override
  public void getJobs(GetJobsRequest request, StreamObserver<GetJobsReply> caller) {
    answerWithJobs(caller, () -> jobs.jobs(request));
  }

  @Override
  public void getLogs(JobRequest request, StreamObserver<LogsReply> caller) {
    answer(caller, () -> jobs.logs(request.getId()));
  }

  @Override
  public void exec(ExecRequest request, StreamObserver<Visit> caller) {
    answer(caller, () -> visits.exec(request, Caller.TOKEN.get()));
  }

  @Override
  public void openFile(OpenFileRequest request, StreamObserver<Visit> caller) {
    answer(caller, () -> visits.openFile(request, Caller.TOKEN.get()));
  }

  @Override
  public void readVisit(ReadVisitRequest request, StreamObserver<Piece> caller) {
    answer(caller, () -> visits.read(request, Caller.TOKEN.get()));
  }

  @Override
  public void writeVisit(WriteVisitRequest request, StreamObserver<WriteVisitReply> caller) {
    answer(caller, () -> visits.write(request, Caller.TOKEN.get()));
  }

  @Override
  public void getCheckpoint(JobRequest request, StreamObserver<Checkpoint> caller) {
    answer(
        caller,
        () -> privacy.guard(Caller.TOKEN.get(), request.getId(), jobs.checkpoint(request.getId())));
  }

  @Override
  public void getFiles(JobRequest request, StreamObserver<Files> caller) {
    Token token = Caller.TOKEN.get();
    String id = request.getId();
    // A worker asks for its jobs' files by ID, and could lease any job.
    boolean isWorker = token.getRole() == Role.ROLE_WORKER;
    answer(
        caller,
        () ->
            isWorker
                ? jobs.files(id)
                : privacy.guard(
                    token,
                    id,
                    request.getWithInherited() ? jobs.files(id) : jobs.filesFor(token, id)));
  }

  @Override
  public void explain(JobRequest request, StreamObserver<ExplainReply> caller) {
    answer(caller, () -> explainer.explain(request.getId()));
  }

  @Override
  public void getSweep(GetSweepRequest request, StreamObserver<Sweep> caller) {
    answerWithJobs(caller, () -> sweeps.get(request));
  }

  @Override
  public void listStragglers(
      ListStragglersRequest request, StreamObserver<ListStragglersReply> caller) {
    answer(caller, () -> stragglers.list(request));
  }

  @Override
  public void listSweeps(ListSweepsRequest request, StreamObserver<ListSweepsReply> caller) {
    answerWithJobs(caller, () -> sweepListing.list(request));
  }

  @Override
  public void listJobs(ListJobsRequest request, StreamObserver<ListJobsReply> caller) {
    answerWithJobs(caller, () -> listing.list(request));
  }

  @Override
  public void count(Selector selector, StreamObserver<Counts> caller) {
    answer(caller, () -> counting.count(selector));
  }

  @Override
  public void follow(FollowRequest request, StreamObserver<FollowReply> caller) {
    answerWithJobs(caller, () -> following.follow(request));
  }

  @Override
  public void failures(FailuresRequest request, StreamObserver<FailuresReply> caller) {
    answer(caller, () -> failures.group(request));
  }

  @Override
  public void cancelJob(JobRequest request, StreamObserver<Job> caller) {
    answer(caller, () -> acts.cancelJob(request.getId(), Caller.TOKEN.get()));
  }

  @Override
  public void preview(PreviewRequest request, StreamObserver<PreviewReply> caller) {
    answer(caller, () -> previews.preview(request, Caller.TOKEN.get()));
  }

  @Override
  public void act(ActRequest request, StreamObserver<ActReply> caller) {
    answer(caller, () -> acts.act(request, Caller.TOKEN.get()));
  }

  @Override
  public void listActions(ListActionsRequest request, StreamObserver<ListActionsReply> caller) {
    answer(caller, () -> actionLog.list(request));
  }

  private <T extends Message> void answerWithJobs(
      StreamObserver<T> caller, Supplier<Supplier<CompletableFuture<T>>> prepare) {
    answer(caller, () -> new HiddenValues(Caller.TOKEN.get()).in(prepare.get()));
  }

  private <T> void answer(
      StreamObserver<T> caller, Supplier<Supplier<CompletableFuture<T>>> prepare) {
    Calls.answer(loop, caller, prepare);
  }
}
