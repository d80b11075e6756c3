# A list's first test was taken for its header

Found by a model that checked the manual's caveats against the promises (inherited-26).

**How it showed.** With a program on the workers that names no column, 2 of 3 tests ran, and `wait` exited with 0.

**Cause.** A header that nothing spoke for earned only a warning.

**Fix.** It is refused, until `--header` or `--columns` settles it. A name that the job uses speaks for a header, and so does a word above a column of numbers. Python's `sweep` refuses a `DictReader` of one column that the job does not name.

**Test.** `EachFileTest.firstLineThatMayBeAJobIsNotDroppedUnlessItIsCalledTheHeader`, `test_the_first_test_of_a_list_is_not_taken_for_its_header`.

**Cost.** Such a sound table needs `--header`.
