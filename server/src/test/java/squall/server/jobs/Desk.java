package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractStringAssert;
import squall.api.ActRequest;
import squall.api.Axis;
import squall.api.CompleteRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.ListJobsReply;
import squall.api.ListJobsRequest;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;
import squall.api.Verb;
import squall.server.TestCluster;
import squall.server.call.Calls;
import squall.server.call.Refusal;

/** A user at a test cluster, with a worker at hand. Each call goes to the next server in turn. */
public final class Desk {
  public final TestCluster cluster;
  private int calls;

  /** One method of the Jobs service. */
  public interface Method<Q, R> {
    void call(JobsService service, Q request, StreamObserver<R> caller);
  }

  public Desk() {
    this(new TestCluster());
  }

  public Desk(TestCluster cluster) {
    this.cluster = cluster;
  }

  public static JobSpec.Builder job(String... command) {
    return JobSpec.newBuilder().addAllCommand(Arrays.asList(command));
  }

  static SubmitRequest.Builder jobs(int count, String queue) {
    return SubmitRequest.newBuilder()
        .addAllJobs(
            IntStream.range(0, count)
                .mapToObj(i -> job("echo", "job " + i).setQueue(queue).build())
                .toList());
  }

  public static SubmitSweepRequest.Builder array(String indexes) {
    return SubmitSweepRequest.newBuilder().setJob(job("test", "{index}")).setIndexes(indexes);
  }

  /** Jobs with a `seed` from 0 and, varying fastest, a `firmware` from fw0. */
  static SubmitSweepRequest.Builder product(int seeds, int firmwares) {
    return SubmitSweepRequest.newBuilder()
        .setJob(job("test", "{firmware}"))
        .addProduct(axis("seed", "", seeds))
        .addProduct(axis("firmware", "fw", firmwares));
  }

  private static Axis.Builder axis(String name, String prefix, int count) {
    return Axis.newBuilder()
        .setName(name)
        .addAllValues(IntStream.range(0, count).mapToObj(i -> prefix + i).toList());
  }

  public static Selector.Builder id(String id) {
    return Selector.newBuilder().setId(id);
  }

  static Selector.Builder queue(String name) {
    return Selector.newBuilder().setQueue(name);
  }

  public static JobRequest request(String id) {
    return JobRequest.newBuilder().setId(id).build();
  }

  /** Asserts that a call is refused with an HTTP status, and goes on with its message. */
  public static AbstractStringAssert<?> assertRefused(int status, Runnable call) {
    StatusRuntimeException refusal = catchThrowableOfType(StatusRuntimeException.class, call::run);
    assertThat(refusal).as("a refusal").isNotNull();
    assertThat(Objects.requireNonNull(refusal.getTrailers()).get(Refusal.HTTP_STATUS))
        .as(refusal.toString())
        .isEqualTo(Integer.toString(status));
    return assertThat(refusal.getStatus().getDescription());
  }

  <Q, R> CompletableFuture<R> start(Method<Q, R> method, Q request) {
    int server = calls++;
    JobsService service = cluster.front(server).jobs();
    return cluster.<Q, R>start(
        cluster.onCallersLoop(server, (sent, caller) -> method.call(service, sent, caller)),
        request);
  }

  public <Q, R> R call(Method<Q, R> method, Q request) {
    return cluster.await(start(method, request));
  }

  public List<String> submit(SubmitRequest.Builder request) {
    return call(JobsService::submit, request.build()).getIdsList();
  }

  public String submit(JobSpec.Builder job) {
    return submit(SubmitRequest.newBuilder().addJobs(job)).getFirst();
  }

  public String submit(SubmitSweepRequest.Builder request) {
    return call(JobsService::submitSweep, request.build()).getId();
  }

  public Job get(String id) {
    return call(JobsService::getJob, request(id));
  }

  Sweep sweep(String id) {
    return call(
        JobsService::getSweep, GetSweepRequest.newBuilder().setId(id).setDetail(true).build());
  }

  int count(Selector.Builder selector) {
    return Math.toIntExact(call(JobsService::count, selector.build()).getTotal());
  }

  public long act(Verb verb, Selector.Builder selector) {
    return act(ActRequest.newBuilder().setVerb(verb).setSelector(selector));
  }

  /** Deletes all that has ended in a queue, however young. */
  long deleteQueue(String name) {
    return act(
        ActRequest.newBuilder()
            .setVerb(Verb.VERB_DELETE)
            .setSelector(queue(name))
            .setOlderThanMs(0));
  }

  public long act(ActRequest.Builder request) {
    return call(JobsService::act, request.build()).getChanged();
  }

  List<ListJobsReply> pages(Selector.Builder selector, int pageSize) {
    ListJobsRequest.Builder request =
        ListJobsRequest.newBuilder().setSelector(selector).setPageSize(pageSize);
    List<ListJobsReply> pages = new ArrayList<>();
    do {
      pages.add(call(JobsService::listJobs, request.build()));
    } while (!request.setPageToken(pages.getLast().getNextPageToken()).getPageToken().isEmpty());
    return pages;
  }

  public List<Job> list(Selector.Builder selector, int pageSize) {
    return pages(selector, pageSize).stream().flatMap(page -> page.getJobsList().stream()).toList();
  }

  /** Leases this many jobs, or as many as can start. */
  public List<Lease> lease(int count) {
    List<Lease> leases = new ArrayList<>();
    for (int before = -1; leases.size() > before && leases.size() < count; ) {
      before = leases.size();
      LeaseRequest.Builder request =
          LeaseRequest.newBuilder().setWorker("w1").setSlots(count - before).setWaitMs(300);
      leases.addAll(
          cluster.call(cluster.front(0).leases()::acquire, request.build()).getLeasesList());
    }
    return leases;
  }

  /** Ends jobs: each with the output given, and as failed unless that is empty. */
  void end(List<Lease> leases, Function<Lease, String> failure) {
    complete(leases, lease -> result(lease, failure.apply(lease)));
  }

  /** Runs all that can start, and gives each job's ID. Its index decides its exit code. */
  List<String> run(IntUnaryOperator exitCode) {
    List<Lease> leases = lease(5_000);
    complete(leases, lease -> result(lease, "").setExitCode(exitCode.applyAsInt(lease.getIndex())));
    return leases.stream().map(Lease::getJobId).toList();
  }

  private void complete(List<Lease> leases, Function<Lease, CompleteRequest.Builder> result) {
    cluster.await(
        Calls.all(
            leases.stream()
                .map(lease -> result.apply(lease).build())
                .map(request -> cluster.start(cluster.front(0).leases()::complete, request))
                .toList()));
  }

  public String rerun(Selector.Builder selector) {
    return call(JobsService::rerun, RerunRequest.newBuilder().setSelector(selector).build())
        .getId();
  }

  long waive(Selector.Builder selector, String reason) {
    return act(
        ActRequest.newBuilder().setVerb(Verb.VERB_WAIVE).setSelector(selector).setReason(reason));
  }

  private static CompleteRequest.Builder result(Lease lease, String failure) {
    return CompleteRequest.newBuilder()
        .setId(lease.getJobId())
        .setEpoch(lease.getEpoch())
        .setExitCode(failure.isEmpty() ? 0 : 1)
        .setOutput(failure);
  }
}
