package squall.server.jobs.submit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Axis;
import squall.api.Columns;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Placeholders;
import squall.api.RowSetting;
import squall.api.SubmitSweepRequest;
import squall.api.SweepOptions;
import squall.api.Token;
import squall.api.scripts.InlineCode;
import squall.api.scripts.JobScripts;
import squall.core.model.Codecs;
import squall.core.model.IndexRanges;
import squall.core.model.Lengths;
import squall.core.model.Templates;
import squall.core.proto.BatchHeader;
import squall.core.proto.SweepDefinition;
import squall.core.proto.SweepDefinitionOrBuilder;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.Rights;
import squall.server.jobs.input.Specs;

/** Checks a request for a sweep, and describes the sweep as partitions store it. */
final class SweepHeaders {
  /** A header is read often, and its bitmap is left out of those reads. */
  private static final int MAX_INDEXES_TEXT = 256;

  private static final int MAX_PRODUCT_BYTES = 1 << 20;

  /** Linux's usual limit for the arguments of a process. */
  private static final int MAX_FILLED_COMMAND_BYTES = 2 << 20;

  private SweepHeaders() {}

  /** For staged rows, the caller adds their ID and the size of the largest. */
  static BatchHeader.Builder of(
      SubmitSweepRequest request, String filesDigest, Token token, LateRefusal late) {
    Specs.checkCommand(request.getJob());
    JobSpec spec = Specs.complete(request.getJob(), filesDigest, token).build();
    SweepOptions options = request.getOptions();
    Checks.inRange("max_failures", options.getMaxFailures(), Integer.MAX_VALUE);
    Checks.inRange("max_running", options.getMaxRunning(), Integer.MAX_VALUE);
    Checks.inRange("deadline_ms", options.getDeadlineMs(), Long.MAX_VALUE);
    SweepDefinition.Builder sweep = jobs(request).setOptions(options);
    if (Lengths.areGiven(options) && !request.hasRows()) {
      throw INVALID.because("Estimates need `rows`. Stage a row for each job, with StageRows.");
    }
    if (RowSetting.anyIn(options) && !request.hasRows()) {
      throw INVALID.because(
          "Slots, memory and priority from columns need `rows`. Stage a row for each job, with"
              + " StageRows.");
    }
    sweep.setSpread(Table.isSpread(sweep.getTotal(), options));
    checkTimeoutColumn(spec.getTimeoutColumn(), sweep);
    late.check(() -> new JobScripts(request.getFiles(), request.getIndexes()).check(spec));
    late.check(() -> Placeholders.check(spec, sweep.getColumnsList()));
    Checks.passes(() -> Placeholders.refuse("the key", request.getKey(), sweep.getColumnsList()));
    InlineCode code = new InlineCode(spec.getCommandList(), sweep.getColumnsList());
    for (Axis axis : sweep.getProductList()) {
      late.check(() -> axis.getValuesList().forEach(it -> code.checkValue(axis.getName(), it)));
    }
    BatchHeader.Builder header =
        BatchHeader.newBuilder()
            .setSpec(
                spec.toBuilder()
                    .addAllPerJobEnv(Placeholders.perJobEnv(spec, sweep.getColumnsList())))
            .setSweep(sweep);
    return withLargestRow(header, largestRow(sweep.getProductList()));
  }

  /** A row may have no higher priority than its sweep could. */
  static void checkRowPriorities(SweepDefinitionOrBuilder sweep, String queue, Token token) {
    if (sweep.hasHighestRowPriority()) {
      Rights.checkSubmit(token, queue, sweep.getHighestRowPriority());
    }
  }

  /** Sets the size of the largest row, which decides how large a command can become. */
  static BatchHeader.Builder withLargestRow(BatchHeader.Builder header, long rowBytes) {
    long copies = mostCopies(Templates.of(header), header.getSweep().getColumnsList());
    Checks.atMost("Bytes in a row", rowBytes, Limits.ROW_BYTES);
    Checks.atMost(
        "Bytes that a command and its variables may take with columns filled in",
        copies * rowBytes,
        MAX_FILLED_COMMAND_BYTES);
    return header.setLargestRowBytes((int) rowBytes);
  }

  static Refusal noSuchColumn(String field, String name, List<String> columns) {
    String choices = columns.isEmpty() ? "it has none" : "it has " + String.join(", ", columns);
    return INVALID.because(
        Checks.abridge(
            "`%s` names %s, which is no column of this sweep: %s."
                .formatted(field, quote(name), choices)));
  }

  /** About what a value adds to a serialized row. */
  static int bytesInRow(String value) {
    return value.getBytes(UTF_8).length + 4;
  }

  private static SweepDefinition.Builder jobs(SubmitSweepRequest request) {
    boolean array = !request.getIndexes().isEmpty();
    boolean product = request.getProductCount() > 0;
    if (Stream.of(array, product, request.hasRows()).filter(given -> given).count() != 1) {
      throw INVALID.because("A sweep has exactly one of `indexes`, `rows` and `product`.");
    }
    if (array) {
      return array(request.getIndexes());
    }
    if (product) {
      return product(request.getProductList());
    }
    Table.checkColumns(request.getRows(), request.getOptions());
    return numbered(Integer.toUnsignedLong(request.getRows().getCount()))
        .addAllColumns(request.getRows().getColumnsList());
  }

  private static SweepDefinition.Builder array(String text) {
    RoaringBitmap indexes = Checks.parsed(() -> IndexRanges.parseNew(text));
    Table.checkTotal(indexes.getLongCardinality());
    SweepDefinition.Builder sweep = SweepDefinition.newBuilder().setTotal(indexes.getCardinality());
    return text.length() <= MAX_INDEXES_TEXT
        ? sweep.setIndexes(text)
        : sweep.setIndexBitmap(Codecs.encode(indexes));
  }

  private static SweepDefinition.Builder product(List<Axis> axes) {
    List<String> columns = axes.stream().map(Axis::getName).toList();
    Table.checkColumns(columns);
    long bytes = axes.stream().mapToLong(Axis::getSerializedSize).sum();
    Checks.atMost("Bytes in a product (stage rows instead)", bytes, MAX_PRODUCT_BYTES);
    long total = 1;
    for (Axis axis : axes) {
      if (axis.getValuesCount() == 0) {
        throw INVALID.because("The axis " + quote(axis.getName()) + " has no values.");
      }
      axis.getValuesList().forEach(value -> Checks.noNul("a value of an axis", value));
      total *= axis.getValuesCount();
      Table.checkTotal(total);
    }
    return numbered(total).addAllColumns(columns).addAllProduct(axes);
  }

  private static SweepDefinition.Builder numbered(long total) {
    Table.checkTotal(total);
    return SweepDefinition.newBuilder().setTotal((int) total).setIndexes("1-" + total);
  }

  private static void checkTimeoutColumn(String column, SweepDefinition.Builder sweep) {
    if (!column.isEmpty() && !sweep.getColumnsList().contains(column)) {
      throw noSuchColumn("timeout_column", column, sweep.getColumnsList());
    }
    sweep.getProductList().stream()
        .filter(axis -> axis.getName().equals(column))
        .flatMap(axis -> axis.getValuesList().stream())
        .forEach(value -> Checks.parsed(() -> Table.checkTimeout(value)));
  }

  private static long largestRow(List<Axis> axes) {
    return axes.stream()
        .mapToLong(
            axis ->
                axis.getValuesList().stream().mapToInt(SweepHeaders::bytesInRow).max().orElse(0))
        .sum();
  }

  /** How often some texts take the column that they take most. No text has a NUL of its own. */
  private static int mostCopies(List<String> texts, List<String> columns) {
    Map<String, String> marks =
        IntStream.range(0, columns.size())
            .boxed()
            .collect(toMap(columns::get, place -> "\0" + (char) (place + 1)));
    int[] copies = new int[columns.size() + 1];
    for (String text : texts.stream().map(Columns.filler(0, marks)).toList()) {
      for (int at = text.indexOf(0); at >= 0; at = text.indexOf(0, at + 1)) {
        copies[text.charAt(at + 1)]++;
      }
    }
    return Ints.max(copies);
  }
}
