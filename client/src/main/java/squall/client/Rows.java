package squall.client;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Axis;
import squall.api.Limits;
import squall.api.Row;
import squall.api.RowSet;
import squall.api.StageRowsRequest;

/**
 * A sweep's table of parameters, of any size. Add every row, then pass it to {@link
 * SquallClient#submitSweep(squall.api.SubmitSweepRequest, Rows)}.
 *
 * <p>Servers need the table's size and digest before its first row, so rows wait in a temporary
 * file. That also lets every row be checked before any is sent. For use by one thread.
 */
public final class Rows implements Closeable {
  private static final int CHUNK_BYTES = 512 << 10;

  /** An empty row still takes room in a call, with its estimate. */
  private static final int LEAST_ROW_BYTES = 8;

  /** Where a chunk is in the file. */
  private record Extent(long position, int length) {}

  private final List<String> columns;
  private final Hasher digest = Hashing.sha256().newHasher();
  private final List<Extent> spilled = new ArrayList<>();

  /** The newest chunk, as a serialized request. Each row is serialized only once. */
  private ByteBuffer last = ByteBuffer.allocate(1 << 10);

  private int lastBytes;
  private int count;
  private @Nullable FileChannel file;
  private @Nullable RowSet sealed;
  private @Nullable ToLongFunction<List<String>> estimates;

  public Rows(List<String> columns) {
    this.columns = List.copyOf(columns);
  }

  /**
   * A row for each combination, with the indexes that a product gives them. Only rows can have
   * estimates, or settings of their own. {@code check} sees each row first, and may throw.
   */
  public static Rows ofProduct(List<Axis> axes, Consumer<List<String>> check) throws IOException {
    Rows rows = new Rows(axes.stream().map(Axis::getName).toList());
    try {
      for (List<String> row :
          Lists.cartesianProduct(axes.stream().map(Axis::getValuesList).toList())) {
        check.accept(row);
        rows.add(row);
      }
      return rows;
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** Rows with no columns, for the jobs from 1 to {@code count}. Each is estimated by its index. */
  public static Rows ofIndexes(int count) throws IOException {
    Rows rows = new Rows(List.of());
    while (rows.count < count) {
      rows.add(List.of());
    }
    return rows;
  }

  /** Adds a row with one value for each column, or throws IllegalArgumentException. */
  public void add(List<String> values) throws IOException {
    if (sealed != null) {
      throw new IllegalStateException("These rows have been submitted, and cannot change.");
    }
    int size = 0;
    for (String value : values) {
      size += CodedOutputStream.computeStringSize(Row.VALUES_FIELD_NUMBER, value);
    }
    check(values.size(), size);
    if (lastBytes >= CHUNK_BYTES && count % Limits.ROWS_IN_PAGE == 0) {
      spill();
    }
    int needed =
        CodedOutputStream.computeUInt32Size(StageRowsRequest.ROWS_FIELD_NUMBER, size) + size;
    if (last.remaining() < needed) {
      last = ByteBuffer.allocate(2 * (last.capacity() + needed)).put(last.flip());
    }
    CodedOutputStream out = CodedOutputStream.newInstance(last.array(), last.position(), needed);
    out.writeTag(StageRowsRequest.ROWS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    out.writeUInt32NoTag(size);
    for (String value : values) {
      out.writeString(Row.VALUES_FIELD_NUMBER, value);
    }
    last.position(last.position() + needed);
    digest.putInt(size).putBytes(last.array(), last.position() - size, size);
    lastBytes += Math.max(LEAST_ROW_BYTES, size);
    count++;
  }

  private void check(int values, int bytes) {
    if (values != columns.size()) {
      throw new IllegalArgumentException(
          "The row has %d values for %d columns.".formatted(values, columns.size()));
    }
    if (bytes > Limits.ROW_BYTES) {
      throw new IllegalArgumentException(
          "The row takes %,d bytes, and the limit is %,d. Let the job fetch large inputs."
              .formatted(bytes, Limits.ROW_BYTES));
    }
    if (count == Limits.JOBS_IN_SWEEP) {
      throw new IllegalArgumentException(
          "A sweep holds at most %,d jobs. Split it.".formatted(Limits.JOBS_IN_SWEEP));
    }
  }

  private void spill() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile("squall-", ".rows"), READ, WRITE, DELETE_ON_CLOSE);
    }
    ByteBuffer bytes = last.flip();
    spilled.add(new Extent(file.position(), bytes.remaining()));
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
    last.clear().put(StageRowsRequest.newBuilder().setOffset(count).build().toByteArray());
    lastBytes = 0;
  }

  /**
   * Has longer jobs start first. The function gives a row's expected run time in milliseconds, or 0
   * if it has none, as {@link PastRuns#estimateMs} does. A repeat with the same key may differ in
   * them.
   */
  public void estimate(ToLongFunction<List<String>> estimateMs) {
    estimates = estimateMs;
  }

  boolean hasEstimates() {
    return estimates != null;
  }

  public List<String> columns() {
    return columns;
  }

  public int count() {
    return count;
  }

  /** All the rows, read back a chunk at a time. */
  public Iterable<Row> all() {
    return FluentIterable.from(() -> IntStream.range(0, chunks()).iterator())
        .transformAndConcat(
            number -> {
              try {
                return read(number).getRowsList();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  /** What a request names them by. No row may be added after this. */
  public RowSet seal() {
    if (sealed == null) {
      sealed =
          RowSet.newBuilder()
              .addAllColumns(columns)
              .setCount(count)
              .setDigest(digest.hash().toString())
              .build();
    }
    return sealed;
  }

  int chunks() {
    return spilled.size() + 1;
  }

  /** A request with only its offset and rows. */
  StageRowsRequest chunk(int number) throws IOException {
    if (estimates == null) {
      return read(number);
    }
    StageRowsRequest.Builder chunk = read(number).toBuilder();
    int index = chunk.getOffset();
    for (Row.Builder row : chunk.getRowsBuilderList()) {
      index++;
      row.setEstimateMs(
          estimates.applyAsLong(columns.isEmpty() ? List.of("" + index) : row.getValuesList()));
    }
    return chunk.build();
  }

  private StageRowsRequest read(int number) throws IOException {
    if (file == null || number == spilled.size()) {
      return StageRowsRequest.parser().parseFrom(last.array(), 0, last.position());
    }
    Extent extent = spilled.get(number);
    ByteBuffer bytes = ByteBuffer.allocate(extent.length());
    while (bytes.hasRemaining()) {
      if (file.read(bytes, extent.position() + bytes.position()) < 0) {
        throw new IOException("The temporary file of rows was cut short.");
      }
    }
    return StageRowsRequest.parseFrom(bytes.array());
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
