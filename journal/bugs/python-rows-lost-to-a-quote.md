# Python's `sweep` lost rows to an open quote or to ditto marks

Found by a tester, a model, who gave `rows=csv.DictReader(file)` two files that `submit --each` refuses.

**How it showed.** 1 job of 3 rows, and 3 of 4. The failing test never ran, and `all_succeeded` was true.

**Cause.** The reader takes all up to the next quote, or the end of the file, for one value. The row can still have the right number of cells.

**Fix.** A `DictReader`'s row or header is refused if two of its lines each have the delimiters of a whole row. The manual's recipe has `strict=True`, since a reader cannot be made strict afterwards.
Without that, an open quote is still missed if every line that it takes is too short to be a row.

**Test.** `test_a_quote_that_takes_rows_into_one_value_is_refused`.

**Cost.** A true value of several lines is refused if they hold that many delimiters, and in a file of one column always. The message names the way round, `list(reader)`.
