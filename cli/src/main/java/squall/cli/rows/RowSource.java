package squall.cli.rows;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file's table, one row at a time. Whatever is wrong with it is thrown as a {@link BadRow}. */
interface RowSource {
  List<String> columns();

  /** The next row that is not empty, with a value for each column; null after the last. */
  @Nullable List<String> next() throws IOException;

  /** The line on which the row last returned, or at first the header, begins. */
  long line();

  /** Whether its format lets titles, headings and comments pass for rows. */
  default boolean isFreehand() {
    return false;
  }

  /** Whether an empty row comes just before the row last returned. */
  default boolean followsEmptyRow() {
    return false;
  }
}
