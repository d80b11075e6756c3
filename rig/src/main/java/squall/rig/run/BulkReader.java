package squall.rig.run;

import com.google.common.collect.Iterators;
import io.grpc.Status;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.client.Channels;
import squall.client.ClientOptions;
import squall.client.SquallClient;
import squall.client.SquallException;
import squall.rig.check.Evidence;
import squall.rig.part.RunClock;
import squall.rig.part.Script;

/** Reads many jobs for the referee, two pages at a time through each server. */
final class BulkReader implements AutoCloseable {
  /** An overloaded server takes a second over a page of any size, and orphans come in zones. */
  private static final int PAGE_JOBS = 5_000;

  /** Why jobs are read. */
  enum Purpose {
    /** It does not wait long for an answer, since it is soon repeated anyway. */
    POLL,
    ATTEMPTS,
    READ_BACK
  }

  private final Purpose purpose;
  private final RunClock clock;
  private final BlockingQueue<Delivery> deliveries;
  private final Channels channels;
  private final List<SquallClient> clients;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private List<Future<Boolean>> reading = List.of();

  BulkReader(Script script, Purpose purpose, BlockingQueue<Delivery> deliveries) {
    this.purpose = purpose;
    this.clock = script.clock();
    this.deliveries = deliveries;
    channels = new Channels(script.cluster(), 2);
    ClientOptions options =
        ClientOptions.defaults()
            .withGiveUpAfter(Duration.ofSeconds(purpose == Purpose.POLL ? 10 : 120));
    clients =
        IntStream.range(0, 2 * script.cluster().servers().size())
            .mapToObj(server -> SquallClient.connect(channels, options.withFirstServer(server)))
            .toList();
  }

  void start(Iterator<String> ids) {
    Iterator<List<String>> pages = Iterators.partition(ids, PAGE_JOBS);
    reading = clients.stream().map(client -> threads.submit(readPages(client, pages))).toList();
  }

  /** Whether all that was read has been put among the deliveries. */
  boolean isIdle() {
    if (!reading.stream().allMatch(Future::isDone)) {
      return false;
    }
    reading.forEach(SquallClient::await);
    return true;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    clients.forEach(SquallClient::close);
    channels.close();
  }

  private Callable<Boolean> readPages(SquallClient client, Iterator<List<String>> pages) {
    return () -> {
      for (List<String> page = next(pages); !page.isEmpty(); page = next(pages)) {
        try {
          deliver(client, page);
        } catch (SquallException e) {
          deliveries.put(
              purpose != Purpose.POLL
                  ? new Delivery.Unreadable(page, String.valueOf(e.getMessage()))
                  : new Delivery.PollFailed(clock.nowMs()));
          return false;
        }
      }
      return true;
    };
  }

  /** No ID is invalid in this call, so such a refusal says that the jobs would not fit a reply. */
  private void deliver(SquallClient client, List<String> ids) throws InterruptedException {
    try {
      deliveries.put(read(client, ids));
    } catch (SquallException e) {
      if (e.code() != Status.Code.INVALID_ARGUMENT || ids.size() == 1) {
        throw e;
      }
      deliver(client, ids.subList(0, ids.size() / 2));
      deliver(client, ids.subList(ids.size() / 2, ids.size()));
    }
  }

  private synchronized List<String> next(Iterator<List<String>> pages) {
    return pages.hasNext() ? pages.next() : List.of();
  }

  private Delivery read(SquallClient client, List<String> ids) {
    long sentMs = clock.nowMs();
    GetJobsRequest request =
        GetJobsRequest.newBuilder().addAllIds(ids).setBrief(purpose != Purpose.ATTEMPTS).build();
    List<Job> jobs = client.call(JobsGrpc.getGetJobsMethod(), request).getJobsList();
    if (!jobs.stream().map(Job::getId).toList().equals(ids)) {
      return new Delivery.Unreadable(ids, "the answer is not about the jobs that were asked for");
    }
    if (purpose == Purpose.ATTEMPTS) {
      return new Delivery.Attempts(jobs);
    }
    long atMs = clock.nowMs();
    return new Delivery.Page(
        jobs.stream().map(job -> Evidence.read(job, sentMs, atMs).build()).toList(),
        purpose == Purpose.READ_BACK);
  }
}
