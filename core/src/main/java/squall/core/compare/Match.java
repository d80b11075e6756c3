package squall.core.compare;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import squall.api.Columns;
import squall.api.CompareRequest;
import squall.api.Job;
import squall.api.Sweep;

/**
 * The columns that name a test. A test is known by 124 bits of a hash of its values and its case.
 */
public record Match(List<String> columns) {
  private static final String INDEX = "index";
  private static final HashFunction HASH = Hashing.murmur3_128();

  /** That hash. */
  public record Key(long first, long second) {}

  /** Throws an IllegalArgumentException, for the user to read, unless both sweeps have them. */
  static Match of(CompareRequest request, Sweep old, Sweep now) {
    List<String> asked = request.getMatchList();
    if (request.getByName()) {
      checkArgument(asked.isEmpty(), "Cases that go by name alone match on no column.");
      return new Match(List.of());
    }
    List<String> common = now.getColumnsList().stream().filter(it -> has(old, it)).toList();
    boolean byIndex = old.getColumnsCount() + now.getColumnsCount() == 0;
    List<String> columns = !asked.isEmpty() ? asked : byIndex ? List.of(INDEX) : common;
    checkArgument(
        !columns.isEmpty(),
        "%s and %s have no column in common. Match them on 'index'.",
        old.getId(),
        now.getId());
    for (Sweep sweep : List.of(old, now)) {
      for (String column : columns) {
        checkArgument(
            has(sweep, column) || Ascii.equalsIgnoreCase(column, INDEX),
            "%s has no column '%s' to match on. It has: %s.",
            sweep.getId(),
            column,
            String.join(", ", Iterables.concat(sweep.getColumnsList(), List.of(INDEX))));
      }
    }
    return new Match(columns.stream().distinct().toList());
  }

  /** The name is empty for the job itself. */
  public Key key(int index, Map<String, String> params, String name) {
    StringBuilder text = new StringBuilder(64);
    for (String column : columns) {
      String value = value(index, params, column);
      text.append(value.length()).append(':').append(value);
    }
    ByteBuffer hash = ByteBuffer.wrap(HASH.hashString(text.append(name), UTF_8).asBytes());
    return new Key(hash.getLong(), hash.getLong());
  }

  Map<String, String> values(Job job) {
    return Maps.toMap(columns, column -> value(job.getIndex(), job.getParamsMap(), column));
  }

  private static boolean has(Sweep sweep, String column) {
    return sweep.getColumnsList().stream().anyMatch(column::equalsIgnoreCase);
  }

  private static String value(int index, Map<String, String> params, String column) {
    String value = Columns.lookUp(params, column);
    return value == null ? Integer.toString(index) : value;
  }
}
