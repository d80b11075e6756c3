package squall.cli.submit;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.grpc.Status;
import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.api.Columns;
import squall.api.Files;
import squall.api.JobSpec;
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
import squall.client.SquallException;
import squall.core.model.IndexRanges;

/** A submission that has been read, and can be shown or sent. */
sealed interface Plan extends Closeable {
  /** One job of a sweep. */
  record Sample(int index, List<String> values) {}

  JobSpec job();

  /** How many jobs it makes, and the first few of them. */
  record Outline(long total, List<Sample> first) {}

  Outline outline(int limit);

  /** Every job of a sweep. */
  default Stream<Sample> all() {
    return Stream.empty();
  }

  /** Submits it with these settings, which have its inputs, and these files. Returns the ID. */
  String submit(SquallClient client, JobSpec complete, Files shipped, String key, Terminal terminal)
      throws IOException;

  /** Reads what only a submission would otherwise read, to find what is wrong with it. */
  default void checkWithoutCluster(Terminal terminal) {}

  default List<String> columns() {
    return List.of();
  }

  @Override
  default void close() throws IOException {}

  /** A job's values, by column. */
  default Map<String, String> params(Sample sample) {
    Map<String, String> row = new LinkedHashMap<>();
    List<String> columns = columns();
    for (int i = 0; i < sample.values().size(); i++) {
      row.put(columns.get(i), sample.values().get(i));
    }
    return row;
  }

  private static Stream<Sample> numbered(Stream<List<String>> rows) {
    return Streams.mapWithIndex(rows, (row, i) -> new Sample((int) i + 1, row));
  }

  /** One job. */
  record Single(JobSpec job) implements Plan {
    @Override
    public Outline outline(int limit) {
      return new Outline(1, List.of());
    }

    @Override
    public String submit(
        SquallClient client, JobSpec complete, Files shipped, String key, Terminal terminal) {
      var request = SubmitRequest.newBuilder().setKey(key).addJobs(complete);
      if (!shipped.equals(Files.getDefaultInstance())) {
        request.setFiles(shipped);
      }
      return client.submit(request.build()).getFirst();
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
    default String submit(
        SquallClient client, JobSpec complete, Files shipped, String key, Terminal terminal)
        throws IOException {
      return client.submitSweep(toSend(complete, shipped, key));
    }

    default SubmitSweepRequest toSend(JobSpec complete, Files shipped, String key) {
      var request = request().toBuilder().setJob(complete).setKey(key);
      return (request.hasFiles() ? request.setFiles(shipped) : request).build();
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
      return new Outline(indexes.getLongCardinality(), all().limit(limit).toList());
    }

    @Override
    public Stream<Sample> all() {
      return indexes.stream().mapToObj(index -> new Sample(index, List.of()));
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
      return new Outline(combinations().size(), all().limit(limit).toList());
    }

    @Override
    public Stream<Sample> all() {
      return numbered(combinations().stream());
    }

    private List<List<String>> combinations() {
      return Lists.cartesianProduct(
          request.getProductList().stream().map(Axis::getValuesList).toList());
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
    public Outline outline(int limit) {
      return new Outline(rows.count(), all().limit(limit).toList());
    }

    @Override
    public Stream<Sample> all() {
      return numbered(Streams.stream(rows.all()).map(Row::getValuesList));
    }

    @Override
    public String submit(
        SquallClient client, JobSpec complete, Files shipped, String key, Terminal terminal)
        throws IOException {
      Optional<PastRuns> past;
      try {
        past = estimates.pastRuns(columns(), client);
      } catch (SquallException e) {
        if (e.code() != Status.Code.NOT_FOUND) {
          throw e;
        }
        return firstId(client, toSend(complete, shipped, key)).orElseThrow(() -> e);
      }
      AtomicInteger unmatched = new AtomicInteger();
      LateEstimates late = new LateEstimates(complete, columns());
      past.ifPresent(runs -> rows.estimate(row -> late.add(row, estimateMs(runs, row, unmatched))));
      String id;
      try (ProgressLine line = new ProgressLine(terminal)) {
        id =
            client.submitSweep(
                toSend(complete, shipped, key), rows, sent -> line.show(() -> describe(sent)));
      }
      late.warning().ifPresent(terminal::warn);
      if (unmatched.get() > 0) {
        terminal.warn(
            "No earlier job with a result matches %s of %s, so those start first. --match names the columns that must agree."
                .formatted(Text.count(unmatched.get()), Text.count(rows.count(), "row")));
      }
      return id;
    }

    @Override
    public void checkWithoutCluster(Terminal terminal) {
      LateEstimates late = new LateEstimates(job(), columns());
      estimates
          .pastRuns(columns(), null)
          .ifPresent(
              runs -> all().forEach(it -> late.add(it.values(), runs.estimateMs(it.values()))));
      late.warning().ifPresent(terminal::warn);
    }

    /** For a repeat whose --like has been deleted. With no rows staged, it makes no new sweep. */
    private Optional<String> firstId(SquallClient client, SubmitSweepRequest sweep) {
      SubmitSweepRequest.Builder repeat = sweep.toBuilder().setRows(rows.seal());
      repeat.getOptionsBuilder().setRowEstimates(true);
      try {
        return Optional.of(client.submitSweep(repeat.build()));
      } catch (SquallException e) {
        if (e.code() != Status.Code.INVALID_ARGUMENT) {
          throw e;
        }
        return Optional.empty();
      }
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
