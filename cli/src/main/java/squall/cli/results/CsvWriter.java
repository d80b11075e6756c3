package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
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
import squall.cli.output.JobText;
import squall.cli.output.ProtoJson;
import squall.cli.output.Text;

/** A row for each job, which a spreadsheet can open without running anything. */
final class CsvWriter implements JobWriter {
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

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
          ofAttempt("machine", Attempt::getWorker),
          ofAttempt("run_ms", JobText::runMs),
          ofAttempt("cpu_ms", Attempt::getCpuMs),
          ofAttempt("peak_memory_mib", Attempt::getPeakMemoryMib),
          new Column("data", CsvWriter::data),
          new Column("output", job -> job.getResult().getOutput()));

  private final OutputStream out;
  private final List<Column> columns = new ArrayList<>(BEFORE);
  private final StringBuilder row = new StringBuilder();

  /** Without a sweep's {@code parameters}, jobs may differ in theirs, and get one column. */
  CsvWriter(OutputStream out, Optional<List<String>> parameters) throws IOException {
    this.out = out;
    parameters.ifPresentOrElse(
        names -> names.forEach(name -> columns.add(ofParameter(name))),
        () -> columns.add(new Column("params", job -> JobText.pairs(job.getParamsMap()))));
    columns.addAll(AFTER);
    writeRow(Column::name);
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
  public void write(Job job) throws IOException {
    writeRow(column -> column.value().apply(job));
  }

  private void writeRow(Function<Column, Object> cells) throws IOException {
    row.setLength(0);
    for (int i = 0; i < columns.size(); i++) {
      Object cell = cells.apply(columns.get(i));
      CSVFormat.RFC4180.print(cell instanceof String text ? inert(text) : cell, row, i == 0);
    }
    out.write(row.append('\n').toString().getBytes(UTF_8));
  }

  /** A spreadsheet runs a cell that starts like a formula, unless an apostrophe comes first. */
  private static String inert(String value) {
    String text = Text.block(value);
    String start = text.stripLeading();
    boolean live =
        text.startsWith("\t")
            || (!start.isEmpty()
                && "=+-@＝＋－＠".indexOf(start.charAt(0)) >= 0
                && !NUMBER.matcher(text).matches());
    return live ? "'" + text : text;
  }

  @Override
  public void flush() throws IOException {
    out.flush();
  }
}
