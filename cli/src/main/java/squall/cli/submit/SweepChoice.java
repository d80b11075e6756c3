package squall.cli.submit;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import squall.api.Axis;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.RowSetting;
import squall.api.SubmitSweepRequest;
import squall.api.SweepOptions;
import squall.api.scripts.InlineCode;
import squall.cli.CliException;
import squall.cli.Converters;
import squall.cli.Quantities;
import squall.cli.Terminal;
import squall.cli.rows.Mentions;
import squall.cli.rows.RowFile;
import squall.cli.rows.RowFileOptions;
import squall.client.Rows;
import squall.core.model.IndexRanges;

/** The options of submit that make a sweep. */
final class SweepChoice {
  @Option(
      names = "--array",
      paramLabel = "RANGE",
      order = 10,
      description = "A job for each index, such as 1-100, 0-10:2 or 1,5,9.")
  private @Nullable String array;

  @Option(
      names = "--product",
      paramLabel = "NAME=VALUES",
      order = 11,
      description = "A job for each combination of these axes. VALUES is a,b,c or 1..100 or @FILE.")
  private List<String> product = new ArrayList<>();

  @Option(
      names = "--each",
      paramLabel = "FILE",
      order = 12,
      description = "A job for each row of a CSV, TSV or JSON Lines file; - is standard input.")
  private @Nullable Path each;

  @Mixin private RowFileOptions rowFile = new RowFileOptions();

  @Option(
      names = "--max-running",
      paramLabel = "N",
      order = 30,
      converter = Converters.Natural.class,
      description = "The most jobs of the sweep that may run at once.")
  private int maxRunning;

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      order = 31,
      converter = Converters.Natural.class,
      description = "Cancel the rest of the sweep once this many jobs have failed.")
  private int maxFailures;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      order = 32,
      description =
          "When the sweep should have ended, such as 8h or 17:30, for the forecast and an"
              + " autoscaler.")
  private @Nullable String deadline;

  @Mixin private EstimateOptions estimates = new EstimateOptions();

  boolean isChosen() {
    return array != null || each != null || !product.isEmpty();
  }

  @Nullable String array() {
    return array;
  }

  /** The table and the lists that it reads. */
  Stream<Path> files() {
    Stream<Path> lists =
        product.stream()
            .filter(axis -> axis.matches("(?s)[^=]*=@.+"))
            .map(axis -> Path.of(axis.substring(axis.indexOf('@', axis.indexOf('=')) + 1)));
    return Stream.concat(Stream.ofNullable(each), lists);
  }

  /** Reads whatever the options name, and checks all that can be checked here. */
  Plan plan(
      Terminal terminal, JobSpec job, SweepOptions byRow, Files files, NewSubmissionChecks checks)
      throws IOException {
    try {
      return read(terminal, job, byRow, files, checks);
    } catch (CliException refusal) {
      if (!files().allMatch(java.nio.file.Files::isRegularFile) || !checks.excuse(refusal)) {
        throw refusal;
      }
      rowFile.takeAsIs();
      return read(terminal, job, byRow, files, checks);
    }
  }

  private Plan read(
      Terminal terminal, JobSpec job, SweepOptions byRow, Files files, NewSubmissionChecks checks)
      throws IOException {
    long kinds = Stream.of(array != null, each != null, !product.isEmpty()).filter(b -> b).count();
    if (kinds > 1) {
      throw CliException.usage("Give only one of --array, --each and --product.");
    }
    if (!job.getTimeoutColumn().isEmpty() && each == null && product.isEmpty()) {
      throw CliException.usage("--timeout {column} needs the columns of --each or --product.");
    }
    for (RowSetting setting : RowSetting.ALL) {
      if (!setting.column(byRow).isEmpty() && each == null && product.isEmpty()) {
        throw CliException.usage(
            "--%s {column} needs the columns of --each or --product.", setting.word());
      }
    }
    if (!estimates.column().isEmpty() && each == null && product.isEmpty()) {
      throw CliException.usage("--estimate needs the columns of --each or --product.");
    }
    if (estimates.areGiven() && kinds == 0) {
      throw CliException.usage("--like orders a sweep, so it needs --array, --each or --product.");
    }
    if (kinds == 0) {
      if (job.getSliceMs() != 0) {
        throw CliException.usage(
            "--slice makes room for other jobs of a sweep, so it needs --array, --each or"
                + " --product.");
      }
      if (!options().equals(SweepOptions.getDefaultInstance())) {
        throw CliException.usage(
            "--max-running, --max-failures and --deadline need --array, --each or --product.");
      }
      return new Plan.Single(job);
    }
    var request =
        SubmitSweepRequest.newBuilder().setJob(job).setOptions(options()).mergeOptions(byRow);
    if (!files.equals(Files.getDefaultInstance())) {
      request.setFiles(files);
    }
    if (each != null) {
      RowFile file =
          new RowFile(
              terminal,
              each,
              rowFile,
              new Mentions(job, files)
                  .and(estimates.mentioned())
                  .and(Lists.transform(RowSetting.ALL, setting -> setting.column(byRow))));
      Rows rows = file.read(columns -> RowChecks.of(request, columns, checks));
      return new Plan.Table(
          request.setJob(withExactColumn(job, rows.columns())).build(), rows, estimates);
    }
    if (array != null) {
      IndexRanges.checkCommas(array);
      Plan.Array all = new Plan.Array(request.clone().setIndexes(array).build());
      return estimates.areGiven()
          ? new Plan.Table(request.build(), rowsFor(all.indexes()), estimates)
          : all;
    }
    List<Axis> axes = Axes.parse(product, rowFile, terminal);
    request.setJob(withExactColumn(job, axes.stream().map(Axis::getName).toList()));
    Plan.Product all = new Plan.Product(request.clone().addAllProduct(axes).build());
    InlineCode code = new InlineCode(job.getCommandList(), all.columns());
    axes.forEach(
        axis ->
            axis.getValuesList()
                .forEach(it -> checks.run(() -> code.checkValue(axis.getName(), it))));
    if (!estimates.areGiven() && !RowSetting.anyIn(byRow)) {
      return all;
    }
    Rows rows = Rows.ofProduct(axes, RowChecks.of(request, all.columns(), checks));
    return new Plan.Table(request.build(), rows, estimates);
  }

  private static Rows rowsFor(RoaringBitmap indexes) throws IOException {
    if (indexes.first() != 1 || indexes.last() != indexes.getLongCardinality()) {
      throw CliException.usage(
          "With --like, --array must count from 1 with no gaps, such as 1-100. For other numbers,"
              + " list them in a file for --each.");
    }
    return Rows.ofIndexes(indexes.last());
  }

  /** Letter case does not matter in a placeholder, and does to the servers. */
  private static JobSpec withExactColumn(JobSpec job, List<String> columns) {
    String typed = job.getTimeoutColumn();
    String exact = columns.stream().filter(typed::equalsIgnoreCase).findFirst().orElse(typed);
    return job.toBuilder().setTimeoutColumn(exact).build();
  }

  private SweepOptions options() {
    var options = SweepOptions.newBuilder().setMaxRunning(maxRunning).setMaxFailures(maxFailures);
    options.setEstimateColumn(estimates.column());
    if (deadline != null) {
      options.setDeadlineMs(Quantities.deadlineMs(deadline));
    }
    return options.build();
  }
}
