package squall.cli.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Aligned columns. Whole numbers go to the right; every cell is made safe for a terminal. */
public final class Table {
  private record Cell(String text, boolean number) {}

  private final List<List<Cell>> rows = new ArrayList<>();
  private final boolean headed;

  /** With no headings, the table has no heading line. */
  public Table(String... headings) {
    headed = headings.length > 0;
    if (headed) {
      row((Object[]) headings);
    }
  }

  public Table row(Object... values) {
    rows.add(Arrays.stream(values).map(Table::cell).toList());
    return this;
  }

  private static Cell cell(Object value) {
    return value instanceof Integer || value instanceof Long
        ? new Cell(Text.count(((Number) value).longValue()), true)
        : new Cell(Text.line(value.toString()), false);
  }

  public boolean isEmpty() {
    return rows.size() == (headed ? 1 : 0);
  }

  @Override
  public String toString() {
    int columns = rows.stream().mapToInt(List::size).max().orElse(0);
    int[] widths = new int[columns];
    boolean[] numeric = new boolean[columns];
    for (List<Cell> row : rows) {
      for (int i = 0; i < row.size(); i++) {
        widths[i] = Math.max(widths[i], row.get(i).text().length());
        numeric[i] |= headed && row.get(i).number();
      }
    }
    return rows.stream().map(row -> line(row, widths, numeric)).collect(Collectors.joining("\n"));
  }

  private static String line(List<Cell> row, int[] widths, boolean[] numeric) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < row.size(); i++) {
      String text = row.get(i).text();
      String padding = " ".repeat(widths[i] - text.length());
      line.append(numeric[i] ? padding + text : text + padding).append("  ");
    }
    return line.toString().stripTrailing();
  }
}
