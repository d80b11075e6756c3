package squall.cli.submit;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.api.Columns;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.Limits;
import squall.api.Row;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.cli.CliException;
import squall.cli.Terminal;
import squall.cli.output.ProgressLine;
import squall.cli.output.Text;
import squall.client.PastRuns;
import squall.client.Rows;
import squall.client.SquallClient;
import squall.core.model.IndexRanges;

/** A submission that has been read, and can be shown or sent. */
sealed interface Plan extends Closeable {
  /** One job of a sweep. */
  record Sample(int index, List<String> values) {}

  JobSpec job();

  /** How many jobs it makes, and the first few of them. */
  record Outline(long total, List<Sample> first) {}

  Outline outline(int limit) throws IOException;

  /** Returns the ID. */
  String submit(SquallClient client, String key, Terminal terminal) throws IOException;

  /** Reads what only a submission would otherwise read, to find what is wrong with it. */
  default void checkWithoutCluster() {}

  default List<String> columns() {
    return List.of();
  }

  @Override
  default void close() throws IOException {}

  private static List<Sample> numbered(List<List<String>> rows) {
    return Streams.mapWithIndex(rows.stream(), (row, i) -> new Sample((int) i + 1, row)).toList();
  }

  /** One job. */
  record Single(JobSpec job, Files files) implements Plan {
    @Override
    public Outline outline(int limit) {
      return new Outline(1, List.of());
    }

    @Override
    public String submit(SquallClient client, String key, Terminal terminal) {
      var request = SubmitRequest.newBuilder().setKey(key).addJobs(job);
      if (!files.equals(Files.getDefaultInstance())) {
        request.setFiles(files);
      }
      return client.call(JobsGrpc.getSubmitMethod(), request.build()).getIds(0);
    }
  }

  /** What all sweeps share. */
  sealed interface OfSweep extends Plan {
    SubmitSweepRequest request();

    @Override
    default JobSpec job() {
      return request().getJob();
    }

    @Override
    default String submit(SquallClient client, String key, Terminal terminal) throws IOException {
      return client.submitSweep(request().toBuilder().setKey(key).build());
    }
  }

  /** A job for each index. */
  record Array(SubmitSweepRequest request, RoaringBitmap indexes) implements OfSweep {
    Array(SubmitSweepRequest request) {
      this(request, IndexRanges.parse(request.getIndexes()));
    }

    @Override
    public Outline outline(int limit) {
      var _ = IndexRanges.parseNew(request.getIndexes());
      var first = indexes.stream().limit(limit).mapToObj(index -> new Sample(index, List.of()));
      return new Outline(indexes.getLongCardinality(), first.toList());
    }
  }

  /** A job for each combination. */
  record Product(SubmitSweepRequest request) implements OfSweep {
    public Product {
      Columns.check(request.getProductList().stream().map(Axis::getName).toList());
      double total =
          request.getProductList().stream()
              .mapToDouble(Axis::getValuesCount)
              .reduce(1, (a, b) -> a * b);
      if (total > Limits.JOBS_IN_SWEEP) {
        throw CliException.usage(
            "That is %,.0f jobs, and a sweep holds at most %,d.", total, Limits.JOBS_IN_SWEEP);
      }
    }

    @Override
    public List<String> columns() {
      return request.getProductList().stream().map(Axis::getName).toList();
    }

    @Override
    public Outline outline(int limit) {
      List<List<String>> all =
          Lists.cartesianProduct(
              request.getProductList().stream().map(Axis::getValuesList).toList());
      return new Outline(all.size(), numbered(all.subList(0, Math.min(limit, all.size()))));
    }
  }

  /** A job for each row. */
  record Table(SubmitSweepRequest request, Rows rows, EstimateOptions estimates)
      implements OfSweep {
    @Override
    public List<String> columns() {
      return rows.columns();
    }

    @Override
    public Outline outline(int limit) throws IOException {
      return new Outline(
          rows.count(), numbered(Lists.transform(rows.head(limit), Row::getValuesList)));
    }

    @Override
    public String submit(SquallClient client, String key, Terminal terminal) throws IOException {
      Optional<PastRuns> past = estimates.pastRuns(columns(), client);
      AtomicInteger unmatched = new AtomicInteger();
      past.ifPresent(runs -> rows.estimate(row -> estimateMs(runs, row, unmatched)));
      String id;
      try (ProgressLine line = new ProgressLine(terminal)) {
        id =
            client.submitSweep(
                request.toBuilder().setKey(key).build(),
                rows,
                sent -> line.show(() -> describe(sent)));
      }
      if (unmatched.get() > 0) {
        terminal.warn(
            "No earlier job with a result matches %s of %s, so those start first. --match names the columns that must agree."
                .formatted(Text.count(unmatched.get()), Text.count(rows.count(), "row")));
      }
      return id;
    }

    @Override
    public void checkWithoutCluster() {
      var _ = estimates.pastRuns(columns(), null);
    }

    private static long estimateMs(PastRuns runs, List<String> row, AtomicInteger unmatched) {
      long ms = runs.estimateMs(row);
      unmatched.addAndGet(ms == 0 ? 1 : 0);
      return ms;
    }

    private String describe(int sent) {
      return ProgressLine.bar(sent, rows.count()) + " sent " + Text.count(sent, "row");
    }

    @Override
    public void close() throws IOException {
      rows.close();
    }
  }
}
