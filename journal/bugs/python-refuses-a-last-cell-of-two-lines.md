# Python's `sweep` refuses a sound CSV whose last cell has a line break

Open. Found by a model that tested the clients and connectors (courier-7). A regression of e0bcfeaa.

**How it showed.** A `csv.DictReader` whose last cell was a quoted note of two lines got a `ValueError`. With a `restval`, any such cell does.

**Cause.** A reader that is not strict gives the same values for a closed quote as for one that is open at the end of the file. [The check for open quotes](python-short-rows-lost-to-a-quote.md) sees only those values, and refuses both.

**Why it is open.** Time ran out, and no fix was tried. To undo the check would lose rows in silence, which is worse. A fix must see the text itself.

**Test.** `test_the_last_cell_may_have_a_line_break`, expected to fail.
