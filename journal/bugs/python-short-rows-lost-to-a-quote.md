# Python's `sweep` lost short rows to an open quote

Found by a model that checked the manual's caveats against the promises (inherited-24).

**How it showed.** 1 job of 3 rows, and `all_succeeded` was true.

**Cause.** The check took only lines with all their delimiters for rows.

**Fix.** With a reader that is not strict, a last value of several lines is refused, since that is all that an open quote leaves. With a `restval`, any line is a row, so any value of several lines is refused.

**Test.** `test_a_quote_that_takes_short_rows_is_refused`.

**Cost.** Such a true value needs a reader with no `restval`, or `list(reader)`. [A last value is taken again](python-refuses-a-last-cell-of-two-lines.md) if its quote is closed.
