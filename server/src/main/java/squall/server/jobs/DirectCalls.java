package squall.server.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.proto.EncodedJob;
import squall.platform.Loop;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.call.SocketLoop;
import squall.server.jobs.find.Finder;
import squall.server.jobs.find.JobLookups;
import squall.server.jobs.read.Encoded;
import squall.server.jobs.read.HiddenValues;
import squall.server.jobs.read.Privacy;
import squall.server.jobs.submit.CheckedJobs;
import squall.server.jobs.submit.DirectSubmissions;
import squall.server.jobs.submit.SubmitCalls;
import squall.server.objects.ListedFiles;
import squall.server.route.Partitions;

/**
 * The two calls that harnesses make by the thousand. Each goes to its partition from the loop that
 * read it, and is answered there. It visits the front's loop only for what that alone knows.
 */
final class DirectCalls {

  /** What one callers' loop owns. */
  private record Pipeline(DirectSubmissions submissions, JobLookups full, JobLookups deflated) {}

  private final Loop front;
  private final Finder finder;
  private final SubmitCalls submissions;
  private final ListedFiles listedFiles;
  private final Map<SocketLoop, Pipeline> pipelines = new ConcurrentHashMap<>();

  DirectCalls(Loop front, Finder finder, SubmitCalls submissions, ListedFiles listedFiles) {
    this.front = front;
    this.finder = finder;
    this.submissions = submissions;
    this.listedFiles = listedFiles;
  }

  CompletableFuture<SubmitReply> submit(SubmitRequest request, StreamObserver<SubmitReply> caller) {
    CheckedJobs jobs = submissions.check(request, Caller.TOKEN.get());
    Pipeline here = here();
    var saved = here == null ? null : here.submissions.trySave(jobs);
    return saved != null
        ? saved
        : Calls.unlessLeft(front, caller, () -> () -> submissions.save(jobs));
  }

  CompletableFuture<Job> getJob(JobRequest request, StreamObserver<Job> caller) {
    JobId id = finder.jobId(request.getId());
    HiddenValues hidden = new HiddenValues(Caller.TOKEN.get());
    Pipeline here = here();
    if (here == null) {
      return Calls.unlessLeft(front, caller, () -> () -> readOnFront(id, hidden));
    }
    JobLookups lookups = request.getAcceptsDeflated() ? here.deflated : here.full;
    Consumer<ByteString> asBytes = Privacy.limits(hidden.token()) ? null : Caller.REPLY_BYTES.get();
    return lookups
        .get(id)
        .thenCompose(
            found -> {
              if (asBytes == null || found.getMissing() || ListedFiles.areMissingFrom(found)) {
                return shown(id, found, hidden);
              }
              asBytes.accept(found.getJob());
              return completedFuture(Job.getDefaultInstance());
            });
  }

  private CompletableFuture<Job> shown(JobId id, EncodedJob found, HiddenValues hidden) {
    if (found.getMissing()) {
      // A partition may just not have heard of a spread sweep.
      return BatchIds.isSpread(id.batch())
          ? Calls.on(front, () -> readOnFront(id, hidden))
          : failedFuture(Refusal.noSuchJob(id.toString()));
    }
    Job job = hidden.in(Encoded.asReply(found));
    return ListedFiles.areMissingFrom(found)
        ? Calls.on(front, () -> listedFiles.addTo(job))
        : completedFuture(job);
  }

  private CompletableFuture<Job> readOnFront(JobId id, HiddenValues hidden) {
    return finder
        .encodedJob(id, false)
        .thenCompose(found -> listedFiles.addTo(hidden.in(Encoded.asReply(found))));
  }

  private @Nullable Pipeline here() {
    SocketLoop loop = Caller.LOOP.get();
    return loop == null ? null : pipelines.computeIfAbsent(loop, this::open);
  }

  private Pipeline open(SocketLoop callers) {
    Partitions partitions = finder.partitions().from(callers);
    return new Pipeline(
        submissions.directFrom(callers.loop(), partitions),
        new JobLookups(partitions, JobLookups.Form.FULL),
        new JobLookups(partitions, JobLookups.Form.DEFLATED));
  }
}
