package squall.rig.fill;

import static java.util.concurrent.TimeUnit.SECONDS;
import static squall.rig.fill.Texts.JOBS_IN_SUBMISSION;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import squall.api.Counts;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Selector;
import squall.api.SubmitRequest;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.ConnectionSettings;
import squall.client.FrameChannel;
import squall.client.SquallClient;

/**
 * Submits, runs and reads jobs as fast as a cluster answers, through all its servers. Each method
 * checks every answer against the stock, and returns jobs a second.
 */
final class Users implements AutoCloseable {
  private static final int CLIENTS = 6;
  private static final int CALLS_IN_FLIGHT = 1_200;
  private static final int WORKERS = 48;

  private final Stock stock;
  private final Channels channels;
  private final List<SquallClient> clients;

  Users(ConnectionSettings cluster, Stock stock) {
    this.stock = stock;
    channels = new Channels(cluster, CLIENTS);
    clients = IntStream.range(0, CLIENTS).mapToObj(this::connect).toList();
  }

  private SquallClient connect(int firstServer) {
    return SquallClient.connect(
        channels,
        ClientOptions.defaults().withFirstServer(firstServer).withCallbacks(Runnable::run));
  }

  double submit(long jobs, Duration length) throws InterruptedException {
    AtomicLong next = new AtomicLong(stock.submissions());
    Quota calls = new Quota(Math.ceilDiv(jobs, JOBS_IN_SUBMISSION), length);
    return JOBS_IN_SUBMISSION * repeat(calls, client -> submit(client, next.getAndIncrement()));
  }

  /** Leases waiting jobs and reports their results. */
  double finish(long jobs, Duration length) throws InterruptedException {
    Quota quota = new Quota(Math.min(jobs, stock.waiting()), length);
    List<FrameChannel> connections = new ArrayList<>();
    List<Finisher> workers = new ArrayList<>();
    for (int i = 0; i < WORKERS; i++) {
      var servers = channels.settings().servers();
      connections.add(channels.openForWorker(servers.get(i % servers.size())));
      workers.add(new Finisher(quota, stock));
      workers.getLast().start("fill-" + i, LeasesGrpc.newStub(connections.getLast()));
    }
    Runnable renew = () -> workers.forEach(Finisher::renew);
    Future<?> renewals = channels.scheduler().scheduleWithFixedDelay(renew, 1, 1, SECONDS);
    try {
      return quota.await();
    } finally {
      renewals.cancel(false);
      workers.forEach(Finisher::stop);
      connections.forEach(FrameChannel::close);
    }
  }

  /** Reads single jobs, of any age. */
  double read(long jobs, Duration length) throws InterruptedException {
    return repeat(new Quota(jobs, length), client -> read(client, stock.anyJob()));
  }

  /** Sends old submissions again, whose keys must give the same IDs. */
  void resubmit(long submissions, Duration length) throws InterruptedException {
    var _ = repeat(new Quota(submissions, length), client -> resubmit(client, stock.anyJob()));
  }

  void checkCounts() {
    Counts found =
        clients.getFirst().call(JobsGrpc.getCountMethod(), Selector.getDefaultInstance());
    require(
        found.getTotal() == stock.records()
            && found.getQueued() == stock.waiting()
            && found.getSucceeded() == stock.ended(),
        "Of %d jobs %d have ended, but the servers count %s"
            .formatted(stock.records(), stock.ended(), found));
  }

  private CompletableFuture<?> submit(SquallClient client, long number) {
    SubmitRequest request = Texts.submission(number);
    int commandBytes = commandBytes(request);
    return client
        .callAsync(JobsGrpc.getSubmitMethod(), request)
        .thenAccept(
            reply -> {
              require(reply.getIdsCount() == JOBS_IN_SUBMISSION, "A submission lacks some IDs.");
              stock.onSubmitted(number, reply.getIdsList(), commandBytes);
            });
  }

  private static int commandBytes(SubmitRequest request) {
    int bytes = 0;
    for (JobSpec job : request.getJobsList()) {
      for (String argument : job.getCommandList()) {
        bytes += argument.length();
      }
    }
    return bytes;
  }

  private static CompletableFuture<?> read(SquallClient client, Stock.Known known) {
    return client
        .jobAsync(known.id())
        .thenAccept(job -> require(matches(job, known), known.id() + " is not as it was sent."));
  }

  private static boolean matches(Job job, Stock.Known known) {
    boolean ended = job.getState() == JobState.JOB_STATE_SUCCEEDED;
    return (ended || job.getState() == JobState.JOB_STATE_QUEUED)
        && job.getResult().getOutput().equals(ended ? Texts.output(known.serial()) : "")
        && job.getSpec().getCommandList().equals(Texts.command(known.serial()))
        && job.getSpec().getQueue().equals(Texts.queue(known.serial() / JOBS_IN_SUBMISSION));
  }

  private static CompletableFuture<?> resubmit(SquallClient client, Stock.Known known) {
    int place = (int) (known.serial() % JOBS_IN_SUBMISSION);
    return client
        .callAsync(
            JobsGrpc.getSubmitMethod(), Texts.submission(known.serial() / JOBS_IN_SUBMISSION))
        .thenAccept(
            reply ->
                require(
                    reply.getIds(place).equals(known.id()),
                    "The key of " + known.id() + " gave other IDs the second time."));
  }

  private double repeat(Quota quota, Function<SquallClient, CompletableFuture<?>> call)
      throws InterruptedException {
    for (int i = 0; i < CALLS_IN_FLIGHT; i++) {
      callAgain(quota, call, clients.get(i % CLIENTS));
    }
    return quota.await();
  }

  private static void callAgain(
      Quota quota, Function<SquallClient, CompletableFuture<?>> call, SquallClient client) {
    if (quota.take(1) == 0) {
      return;
    }
    var _ =
        call.apply(client)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    quota.done(1);
                    callAgain(quota, call, client);
                  } else {
                    quota.fail(String.valueOf(Throwables.getRootCause(failure).getMessage()));
                  }
                });
  }

  private static void require(boolean right, String otherwise) {
    if (!right) {
      throw new WrongAnswer(otherwise);
    }
  }

  @Override
  public void close() {
    clients.forEach(SquallClient::close);
    channels.close();
  }
}
