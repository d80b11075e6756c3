# `compare --cases` called a job fixed that skipped everything

suites-5. Found by a model that tested real test suites.

**How it showed.** A job crashed one night, and skipped all its cases the next. It was listed as fixed.

**Cause.** Any job that its cases explained, and that had not failed, counted as passed.

**Fix.** A skipped job has a mark of its own. It is missing unless the old job's cases are missing in its place.

**Test.** `ComparisonTest.aCrashIsNotFixedBySkippingEveryCase`.

**Cost.** Nothing.
