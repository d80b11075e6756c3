package squall.cli.results;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Case;
import squall.api.FailedAttempts;
import squall.api.Job;
import squall.client.ListedJob;
import squall.client.SquallClient;
import squall.client.SquallException;

/**
 * Completes results and failed attempts whose test cases are in the store, several at a time, and
 * passes all jobs on in their order. A record must have its cases, so this does not pass over an
 * outage.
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
    List<Job> stored =
        Stream.concat(Stream.of(job), FailedAttempts.withReports(job).stream())
            .filter(it -> it.getResult().getReport().hasList())
            .toList();
    Fetch fetch = stored.isEmpty() ? null : new Fetch(job, stored);
    long size =
        listed.bytes().size()
            + stored.stream()
                .mapToLong(it -> it.getResult().getReport().getList().getBytes())
                .sum();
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

  /** Its lists are read one after another. */
  private final class Fetch {
    private final Job job;
    private final List<Job> stored;
    private @Nullable Future<List<Case>> begun;

    Fetch(Job job, List<Job> stored) {
      this.job = job;
      this.stored = stored;
      begun = source.apply(stored.getFirst());
    }

    Job whole() {
      Job.Builder whole = job.toBuilder();
      for (Job one : stored) {
        try {
          FailedAttempts.setCases(
              whole, FailedAttempts.epochOf(one), patience.apply(() -> read(one)));
        } catch (SquallException e) {
          if (e.isTemporary()) {
            throw e;
          }
          warn.accept(
              "the cases of %s are counted, but not listed: %s"
                  .formatted(job.getId(), e.getMessage()));
        }
      }
      return whole.build();
    }

    private List<Case> read(Job one) {
      Future<List<Case>> call = begun == null ? source.apply(one) : begun;
      begun = null;
      return SquallClient.await(call);
    }
  }
}
