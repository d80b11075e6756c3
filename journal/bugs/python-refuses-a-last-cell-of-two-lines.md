# Python's `sweep` refused a sound CSV whose last cell had a line break

Found by a model that tested the clients and connectors (courier-7). A regression of e0bcfeaa.

**How it showed.** A `csv.DictReader` whose last cell was a quoted note of two lines got a `ValueError`.

**Cause.** A reader that is not strict gives the same values for a closed quote as for one that is open at the end of the file. [The check for open quotes](python-short-rows-lost-to-a-quote.md) saw only those values, and refused both. Counting lines does not help if the file has no final line end.

**Fix.** The client comes between the reader and its file. A quote was left open only if the file ended before the row was given. With a `restval` any line is a row, so a value of several lines is still refused there: the text cannot tell it from two ditto marks.

**Tests.** `test_the_last_cell_may_have_a_line_break`, `test_a_closed_quote_may_end_the_file`.
