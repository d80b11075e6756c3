package squall.cli.results;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.Job;
import squall.client.ListedJob;
import squall.client.SquallClient;
import squall.client.SquallException;

/**
 * Completes results whose test cases are in the store, several at a time, and passes all jobs on in
 * their order. A record must have its cases, so this does not pass over an outage.
 */
final class CaseFetches {
  private static final int MOST_FETCHES = 16;

  /** Of lists and jobs that wait, as sent. They take many times that once parsed. */
  private static final int MOST_BYTES = 4 << 20;

  private record Waiting(ListedJob job, @Nullable Fetch fetch, long bytes) {}

  private final Function<Job, Future<List<Case>>> source;
  private final Function<Supplier<List<Case>>, List<Case>> patience;
  private final Consumer<String> warn;
  private final Deque<Waiting> line = new ArrayDeque<>();
  private int fetches;
  private long bytes;

  /** {@code patience} runs a reading, and may repeat it. */
  CaseFetches(
      Function<Job, Future<List<Case>>> source,
      Function<Supplier<List<Case>>, List<Case>> patience,
      Consumer<String> warn) {
    this.source = source;
    this.patience = patience;
    this.warn = warn;
  }

  void add(ListedJob listed, Consumer<ListedJob> next) {
    Job job = listed.hasReport() ? listed.parse() : Job.getDefaultInstance();
    Fetch fetch = job.getResult().getReport().hasList() ? new Fetch(job) : null;
    long size = listed.bytes().size() + job.getResult().getReport().getList().getBytes();
    line.add(new Waiting(listed, fetch, size));
    fetches += fetch == null ? 0 : 1;
    bytes += size;
    while (!line.isEmpty() && (fetches == 0 || fetches == MOST_FETCHES || bytes > MOST_BYTES)) {
      next.accept(takeFirst());
    }
  }

  void drain(Consumer<ListedJob> next) {
    while (!line.isEmpty()) {
      next.accept(takeFirst());
    }
  }

  private ListedJob takeFirst() {
    Waiting first = line.remove();
    Fetch fetch = first.fetch();
    fetches -= fetch == null ? 0 : 1;
    bytes -= first.bytes();
    try {
      return fetch == null ? first.job() : ListedJob.of(fetch.whole());
    } catch (RuntimeException e) {
      // No later job may follow the gap.
      line.clear();
      fetches = 0;
      bytes = 0;
      throw e;
    }
  }

  private final class Fetch {
    private final Job job;
    private @Nullable Future<List<Case>> begun;

    Fetch(Job job) {
      this.job = job;
      begun = source.apply(job);
    }

    Job whole() {
      try {
        List<Case> cases = patience.apply(this::read);
        Job.Builder whole = job.toBuilder();
        whole.getResultBuilder().getReportBuilder().clearCases().addAllCases(cases);
        return whole.build();
      } catch (SquallException e) {
        if (e.isTemporary()) {
          throw e;
        }
        warn.accept(
            "the cases of %s are counted, but not listed: %s"
                .formatted(job.getId(), e.getMessage()));
        return job;
      }
    }

    private List<Case> read() {
      Future<List<Case>> call = begun == null ? source.apply(job) : begun;
      begun = null;
      return SquallClient.await(call);
    }
  }
}
