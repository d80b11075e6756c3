package squall.cli.rows;

import java.util.List;

/** A row of a file, and the number of the line on which it begins. */
record Line(long number, List<String> cells) {}
