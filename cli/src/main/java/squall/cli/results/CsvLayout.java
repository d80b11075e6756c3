package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import squall.api.Attempt;
import squall.api.Job;
import squall.api.JobRecords;
import squall.api.RunTime;
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;
import squall.client.ListedJob;

/** A row for each job, which a spreadsheet can open without running anything. */
final class CsvLayout implements Layout {
  /** Excel spills a longer cell into the rows below. */
  private static final int CELL_CHARS = 32_767;

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  /** A format holds its own lock while it prints, so threads must not share one. */
  private static final ThreadLocal<CSVFormat> FORMAT =
      ThreadLocal.withInitial(() -> CSVFormat.RFC4180.builder().get());

  private record Column(String name, Function<Job, Object> value) {}

  private static final List<Column> BEFORE =
      List.of(
          new Column("id", Job::getId),
          new Column("index", job -> job.hasIndex() ? job.getIndex() : ""),
          new Column("state", job -> Text.word(job.getState())),
          ofResult("exit_code", job -> job.getResult().getExitCode()),
          ofResult("outcome", job -> Text.word(job.getResult().getOutcome())),
          new Column("flaky", Job::getFlaky),
          new Column("name", job -> job.getSpec().getName()));

  private static final List<Column> AFTER =
      List.of(
          new Column("epoch", Job::getEpoch),
          new Column("machine", JobRecords::machine),
          new Column("run_ms", job -> job.getAttemptsCount() == 0 ? "" : RunTime.of(job).ms()),
          ofAttempt("cpu_ms", Attempt::getCpuMs),
          ofAttempt("peak_memory_mib", Attempt::getPeakMemoryMib),
          new Column("data", CsvLayout::data),
          new Column("output", job -> job.getResult().getOutput()),
          new Column("skipped", job -> job.getResult().getSkipped()),
          new Column("waived_by", job -> job.getWaiver().getBy()),
          new Column("waiver_reason", job -> job.getWaiver().getReason()),
          new Column("run_ms_at_least", job -> RunTime.of(job).atLeast()));

  private final List<Column> columns = new ArrayList<>(BEFORE);

  /** Without a sweep's {@code parameters}, jobs may differ in theirs, and get one column. */
  CsvLayout(Optional<List<String>> parameters) {
    parameters.ifPresentOrElse(
        names -> names.forEach(name -> columns.add(ofParameter(name))),
        () -> columns.add(new Column("params", job -> JobText.pairs(job.getParamsMap()))));
    columns.addAll(AFTER);
  }

  private static Column ofResult(String name, Function<Job, Object> value) {
    return new Column(name, job -> job.hasResult() ? value.apply(job) : "");
  }

  private static Column ofAttempt(String name, Function<Attempt, Object> value) {
    return new Column(name, job -> JobText.lastAttempt(job).map(value).orElse(""));
  }

  private static Column ofParameter(String name) {
    boolean taken =
        Stream.concat(BEFORE.stream(), AFTER.stream())
            .anyMatch(column -> column.name().equals(name.toLowerCase(Locale.ROOT)));
    return new Column(taken ? "param_" + name : name, job -> job.getParamsOrDefault(name, ""));
  }

  private static String data(Job job) {
    return job.getResult().hasData() ? ProtoJson.toString(job.getResult().getData()) : "";
  }

  @Override
  public String head() throws IOException {
    return addRow(new StringBuilder(), Column::name).toString();
  }

  @Override
  public List<ChunkWriter.Chunk> chunks(List<ListedJob> jobs) {
    return List.of(chunk(jobs));
  }

  private ChunkWriter.Chunk chunk(List<ListedJob> jobs) {
    return _ -> ByteBuffer.wrap(rows(jobs));
  }

  private byte[] rows(List<ListedJob> jobs) throws IOException {
    StringBuilder rows = new StringBuilder();
    for (ListedJob listed : jobs) {
      Job job = listed.parse();
      addRow(rows, column -> column.value().apply(job));
    }
    return rows.toString().getBytes(UTF_8);
  }

  private StringBuilder addRow(StringBuilder rows, Function<Column, Object> cells)
      throws IOException {
    return addRow(rows, columns.stream().map(cells).toList());
  }

  static StringBuilder addRow(StringBuilder rows, List<?> cells) throws IOException {
    CSVFormat format = FORMAT.get();
    for (int i = 0; i < cells.size(); i++) {
      Object cell = cells.get(i);
      format.print(cell instanceof String text ? inert(text) : cell, rows, i == 0);
    }
    return rows.append('\n');
  }

  /** A spreadsheet runs a cell that starts like a formula, unless an apostrophe comes first. */
  private static String inert(String value) {
    String text = Text.tail(Text.block(value), CELL_CHARS - "'".length());
    String start = text.stripLeading();
    boolean live =
        text.startsWith("\t")
            || (!start.isEmpty()
                && "=+-@＝＋－＠".indexOf(start.charAt(0)) >= 0
                && !NUMBER.matcher(text).matches());
    return live ? "'" + text : text;
  }
}
