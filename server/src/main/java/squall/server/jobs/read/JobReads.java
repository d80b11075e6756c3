package squall.server.jobs.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Attempt;
import squall.api.Checkpoint;
import squall.api.File;
import squall.api.Files;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Limits;
import squall.api.LogsReply;
import squall.api.Tail;
import squall.api.Token;
import squall.core.model.BatchIds;
import squall.core.model.Codecs;
import squall.core.model.JobId;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.server.fleet.Machines;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.JobFetch;
import squall.server.jobs.find.Target;
import squall.server.jobs.input.Checks;

/** Reads of jobs by ID. Each checks its request, and returns what the loop is to do. */
public record JobReads(Finder finder, Machines machines) {
  /** An empty file would let a copy of the job run, and perhaps pass, without those variables. */
  private static final ByteString WITHHELD =
      ByteString.copyFromUtf8(
          "echo 'squall: this command is too old to get the variables of another submitter."
              + " Upgrade it.' >&2; exit 2\n");

  public Supplier<CompletableFuture<GetJobsReply>> jobs(GetJobsRequest request) {
    Checks.atMost("IDs in one call", request.getIdsCount(), Limits.ITEMS_IN_CALL);
    JobFetch.Detail detail = request.getBrief() ? JobFetch.Detail.BRIEF : JobFetch.Detail.FULL;
    JobFetch fetch = new JobFetch(finder, request.getIdsList(), detail);
    return () ->
        fetch
            .run()
            .thenApply(jobs -> Encoded.asField(GetJobsReply.JOBS_FIELD_NUMBER, jobs))
            .thenApply(jobs -> GetJobsReply.newBuilder().setUnknownFields(jobs).build());
  }

  public Supplier<CompletableFuture<Checkpoint>> checkpoint(String text) {
    JobId id = finder.jobId(text);
    Query query = Query.newBuilder().setCheckpoint(id.toRef()).build();
    return () -> finder.ask(id, query).thenApply(QueryReply::getCheckpoint);
  }

  /** Takes a sweep's ID too. */
  public Supplier<CompletableFuture<Files>> files(String id) {
    Target target = Target.of(id, finder.partitionCount());
    Query query = Query.newBuilder().setFiles(target.batch()).build();
    return () ->
        finder
            .check(target)
            .thenCompose(_ -> finder.ask(target, BatchIds.home(target.batch()), query))
            .thenApply(reply -> Codecs.parse(Files.parser(), reply.getFiles()));
  }

  /** The same, but with no inherited data of another's, which an old command would export. */
  public Supplier<CompletableFuture<Files>> filesFor(Token token, String id) {
    Supplier<CompletableFuture<Files>> whole = files(id);
    return () ->
        whole
            .get()
            .thenCompose(
                files ->
                    files.getFilesList().stream().noneMatch(File::getInherited)
                        ? completedFuture(files)
                        : finder
                            .submission(Target.of(id, finder.partitionCount()))
                            .thenApply(
                                it -> it.by().equals(token.getName()) ? files : withheld(files)));
  }

  private static Files withheld(Files files) {
    Files.Builder rest = files.toBuilder();
    rest.getFilesBuilderList().stream()
        .filter(File.Builder::getInherited)
        .forEach(file -> file.setData(WITHHELD));
    return rest.build();
  }

  public Supplier<CompletableFuture<LogsReply>> logs(String text) {
    JobId id = finder.jobId(text);
    return () ->
        finder
            .job(id, false)
            .thenCompose(
                job ->
                    job.getState() == JobState.JOB_STATE_RUNNING
                        ? live(id, job.getAttemptsList().getLast().getWorker())
                        : completedFuture(recorded(job)));
  }

  /** A worker that has no tail to give may just have reported the result. */
  private CompletableFuture<LogsReply> live(JobId id, String worker) {
    return machines
        .tail(worker, id.toString())
        .thenCompose(
            tail ->
                tail.isPresent()
                    ? completedFuture(live(tail.get()))
                    : finder.job(id, false).thenApply(JobReads::recorded));
  }

  private static LogsReply live(Tail tail) {
    LogsReply.Builder reply = LogsReply.newBuilder().setOutput(tail.getOutput()).setLive(true);
    return (tail.hasOffset() ? reply.setOffset(tail.getOffset()) : reply).build();
  }

  /** Its result's output, or else the latest that any attempt left. */
  private static LogsReply recorded(Job job) {
    String output =
        job.hasResult()
            ? job.getResult().getOutput()
            : job.getAttemptsList().reversed().stream()
                .map(Attempt::getDetail)
                .filter(detail -> !detail.isEmpty())
                .findFirst()
                .orElse("");
    return LogsReply.newBuilder().setOutput(output).build();
  }
}
