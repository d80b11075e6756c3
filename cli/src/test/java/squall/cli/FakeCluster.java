package squall.cli;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.BindableService;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.Action;
import squall.api.AdminGrpc;
import squall.api.Checkpoint;
import squall.api.ClusterStatus;
import squall.api.ClusterStatusRequest;
import squall.api.Condition;
import squall.api.Counts;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.File;
import squall.api.Files;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.GetSweepRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.ListActionsReply;
import squall.api.ListActionsRequest;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.ListSweepsReply;
import squall.api.ListSweepsRequest;
import squall.api.LogsReply;
import squall.api.Release;
import squall.api.Result;
import squall.api.Selector;
import squall.api.StageRowsReply;
import squall.api.StageRowsRequest;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepReply;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.cli.output.Text;
import squall.client.JobStates;
import squall.core.model.IndexRanges;
import squall.server.host.http.LoopbackServer;

/** Serves jobs that a test lays out, in pages of two, and records what commands send. */
public final class FakeCluster extends JobsGrpc.JobsImplBase implements AutoCloseable {
  private static final int PAGE = 2;

  private long deletes;
  private volatile boolean findsNoReruns;
  private final Map<String, Sweep> sweeps = new ConcurrentHashMap<>();
  private final List<Job> jobs = new CopyOnWriteArrayList<>();
  private final List<Message> requests = new CopyOnWriteArrayList<>();
  private final AtomicInteger callsToFail = new AtomicInteger();
  private final Map<Class<?>, Runnable> changes = new ConcurrentHashMap<>();
  private final LoopbackServer server;

  public FakeCluster(BindableService... others) throws IOException {
    server =
        new LoopbackServer(
            null,
            ForkJoinPool.commonPool(),
            Stream.concat(Stream.of(this, new Admin()), Arrays.stream(others))
                .map(BindableService::bindService)
                .toList());
  }

  private static final class Admin extends AdminGrpc.AdminImplBase {
    @Override
    public void getCluster(ClusterStatusRequest request, StreamObserver<ClusterStatus> to) {
      to.onNext(
          ClusterStatus.newBuilder().setClusterId("c0ffee").setApiLevel(Release.API_LEVEL).build());
      to.onCompleted();
    }
  }

  public String url() {
    return server.url();
  }

  public Desk desk() {
    return deskThatRetriesFor("1m");
  }

  public Desk deskThatRetriesFor(String duration) {
    return new Desk(
        Map.of("SQUALL_SERVERS", url(), "SQUALL_TOKEN", "t", "SQUALL_RETRY_FOR", duration));
  }

  public static Job.Builder job(int index, JobState state) {
    Job.Builder job = Job.newBuilder().setIndex(index).setState(state);
    return state == JobState.JOB_STATE_FAILED
        ? job.setResult(Result.newBuilder().setExitCode(1))
        : job;
  }

  /** Adds a sweep, whose columns are the parameters of its first job. */
  public void addSweep(String id, String rerunOf, Job.Builder... members) {
    sweeps.put(
        id,
        Sweep.newBuilder()
            .setId(id)
            .setSubmittedMs(sweeps.size())
            .setRerunOf(rerunOf)
            .addAllColumns(members[0].getParamsMap().keySet())
            .build());
    sweeps.computeIfPresent(rerunOf, (_, parent) -> parent.toBuilder().addReruns(id).build());
    for (Job.Builder job : members) {
      jobs.add(job.setId(Ids.ofSweepJob(id, job.getIndex())).build());
    }
  }

  /** Until then it answers as a server does that cannot fold them. */
  public void findNoReruns() {
    findsNoReruns = true;
  }

  /** Puts a job in the place of the one with its index. */
  public void replace(String sweep, Job.Builder job) {
    job.setId(Ids.ofSweepJob(sweep, job.getIndex()));
    jobs.replaceAll(old -> old.getId().equals(job.getId()) ? job.build() : old);
  }

  /** Adds a job that is in no sweep. Running the result deletes it. */
  public Runnable addJob(String id) {
    Job job = Job.newBuilder().setId(id).setState(JobState.JOB_STATE_SUCCEEDED).build();
    jobs.add(job);
    return () -> jobs.remove(job);
  }

  public void deleteSweep(String id) {
    deletes++;
    sweeps.remove(id);
    jobs.removeIf(job -> job.getId().startsWith(id + ":"));
  }

  /** Makes a change once, before the next request of a type is answered. */
  public void before(Class<? extends Message> request, Runnable change) {
    changes.put(request, change);
  }

  public void failNextCalls(int count) {
    callsToFail.set(count);
  }

  public <T> List<T> received(Class<T> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  private <R> void answer(Message request, StreamObserver<R> to, Supplier<R> reply) {
    requests.add(request);
    // Requests that come together wait for it.
    synchronized (this) {
      Optional.ofNullable(changes.remove(request.getClass())).ifPresent(Runnable::run);
    }
    try {
      if (callsToFail.getAndDecrement() > 0) {
        throw Status.UNAVAILABLE.withDescription("No leader.").asRuntimeException();
      }
      to.onNext(reply.get());
      to.onCompleted();
    } catch (RuntimeException e) {
      to.onError(e);
    }
  }

  private List<Job> select(Selector selector) {
    String id = selector.getId();
    List<Job> selected = new ArrayList<>(jobs);
    selected.removeIf(job -> !id.isEmpty() && !(job.getId() + ":").startsWith(id + ":"));
    if (selected.isEmpty() && !id.isEmpty()) {
      throw Status.NOT_FOUND.withDescription("There is no " + id + ".").asRuntimeException();
    }
    if (!selector.getIndexes().isEmpty()) {
      var indexes = IndexRanges.parse(selector.getIndexes());
      selected.removeIf(job -> !indexes.contains(job.getIndex()));
    }
    selector.getWhereMap().forEach((k, v) -> selected.removeIf(job -> !has(job, k, v)));
    for (Condition not : selector.getWhereNotList()) {
      selected.removeIf(job -> has(job, not.getKey(), not.getValue()));
    }
    return selected;
  }

  private static boolean has(Job job, String key, String value) {
    if (!key.equals("state")) {
      return job.getParamsOrDefault(key, "").equals(value);
    }
    List<String> states = Splitter.on(',').splitToList(value);
    return states.contains(Text.word(job.getState()))
        || (job.hasWaiver() && states.contains("waived"));
  }

  private List<Job> select(String id) {
    return select(Selector.newBuilder().setId(id).build());
  }

  private static Counts tally(List<Job> jobs) {
    return jobs.stream().map(JobStates::counts).reduce(Counts.getDefaultInstance(), JobStates::sum);
  }

  private Sweep sweep(String id) {
    Counts counts = tally(select(id));
    return sweeps.getOrDefault(id, Sweep.getDefaultInstance()).toBuilder()
        .setTotal((int) counts.getTotal())
        .setQueued((int) counts.getQueued())
        .setRunning((int) counts.getRunning())
        .setSucceeded((int) counts.getSucceeded())
        .setFailed((int) counts.getFailed())
        .setCancelled((int) counts.getCancelled())
        .setSkipped((int) counts.getSkipped())
        .setWaived((int) counts.getWaived())
        .build();
  }

  private static List<Job> page(List<Job> all, String token) {
    return all.stream().skip(offset(token)).limit(PAGE).toList();
  }

  private static int offset(String token) {
    return token.isEmpty() ? 0 : Integer.parseInt(token);
  }

  @Override
  public void getJob(JobRequest request, StreamObserver<Job> to) {
    answer(request, to, () -> select(request.getId()).getFirst());
  }

  @Override
  public void getJobs(GetJobsRequest request, StreamObserver<GetJobsReply> to) {
    GetJobsReply.Builder reply = GetJobsReply.newBuilder();
    for (String id : request.getIdsList()) {
      Job absent = Job.newBuilder().setId(id).build();
      reply.addJobs(jobs.stream().filter(job -> job.getId().equals(id)).findAny().orElse(absent));
    }
    answer(request, to, reply::build);
  }

  @Override
  public void getSweep(GetSweepRequest request, StreamObserver<Sweep> to) {
    answer(request, to, () -> sweep(request.getId()));
  }

  @Override
  public void listSweeps(ListSweepsRequest request, StreamObserver<ListSweepsReply> to) {
    List<Sweep> all = sweeps.keySet().stream().map(this::sweep).toList();
    answer(request, to, () -> ListSweepsReply.newBuilder().addAllSweeps(all).build());
  }

  @Override
  public void count(Selector request, StreamObserver<Counts> to) {
    Counts.Builder folded = Counts.newBuilder();
    if (request.getWithReruns() && findsNoReruns) {
      folded.setReruns(0);
    }
    answer(
        request, to, () -> folded.mergeFrom(tally(select(request))).setDeleteMark(deletes).build());
  }

  @Override
  public void listJobs(ListJobsRequest request, StreamObserver<ListJobsReply> to) {
    answer(
        request,
        to,
        () -> {
          int stripes = Math.max(1, request.getStripes());
          List<Job> all =
              select(request.getSelector()).stream()
                  .filter(job -> job.getIndex() % stripes == request.getStripe())
                  .toList();
          int next = offset(request.getPageToken()) + PAGE;
          return ListJobsReply.newBuilder()
              .addAllJobs(page(all, request.getPageToken()))
              .setNextPageToken(next < all.size() ? Integer.toString(next) : "")
              .build();
        });
  }

  @Override
  public void follow(FollowRequest request, StreamObserver<FollowReply> to) {
    answer(
        request,
        to,
        () -> {
          List<Job> page = page(select(request.getSelector()), request.getCursor());
          String cursor = Integer.toString(offset(request.getCursor()) + page.size());
          return FollowReply.newBuilder().addAllJobs(page).setCursor(cursor).build();
        });
  }

  @Override
  public void failures(FailuresRequest request, StreamObserver<FailuresReply> to) {
    answer(
        request,
        to,
        () ->
            FailuresReply.newBuilder()
                .setFailed((int) tally(select(request.getSelector())).getFailed())
                .build());
  }

  @Override
  public void getLogs(JobRequest request, StreamObserver<LogsReply> to) {
    Supplier<String> output = () -> select(request.getId()).getFirst().getResult().getOutput();
    answer(request, to, () -> LogsReply.newBuilder().setOutput(output.get()).build());
  }

  @Override
  public void getFiles(JobRequest request, StreamObserver<Files> to) {
    File file = File.newBuilder().setPath("in/data").setData(ByteString.copyFromUtf8("D")).build();
    answer(request, to, () -> Files.newBuilder().addFiles(file).build());
  }

  @Override
  public void getCheckpoint(JobRequest request, StreamObserver<Checkpoint> to) {
    var checkpoint = Checkpoint.newBuilder().setSequence(3).setData(ByteString.copyFromUtf8("C"));
    answer(request, to, checkpoint::build);
  }

  @Override
  public void listActions(ListActionsRequest request, StreamObserver<ListActionsReply> to) {
    Action action = Action.newBuilder().setWhat("hold").setSelector(request.getSelector()).build();
    answer(request, to, () -> ListActionsReply.newBuilder().addActions(action).build());
  }

  @Override
  public void act(ActRequest request, StreamObserver<ActReply> to) {
    answer(
        request,
        to,
        () -> ActReply.newBuilder().setChanged(select(request.getSelector()).size()).build());
  }

  @Override
  public void submit(SubmitRequest request, StreamObserver<SubmitReply> to) {
    answer(request, to, () -> SubmitReply.newBuilder().addIds("j1-0").build());
  }

  @Override
  public void stageRows(StageRowsRequest request, StreamObserver<StageRowsReply> to) {
    answer(request, to, StageRowsReply::getDefaultInstance);
  }

  @Override
  public void submitSweep(SubmitSweepRequest request, StreamObserver<SubmitSweepReply> to) {
    answer(
        request,
        to,
        () -> {
          if (request.hasRows()
              && received(StageRowsRequest.class).stream()
                  .noneMatch(it -> it.getKey().equals(request.getKey()))) {
            throw Status.INVALID_ARGUMENT
                .withDescription("No rows are stored.")
                .asRuntimeException();
          }
          return SubmitSweepReply.newBuilder().setId("s1").build();
        });
  }

  @Override
  public void close() {
    server.close();
  }
}
