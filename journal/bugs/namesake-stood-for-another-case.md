# A case stood for another of its name

suites-6. Found by a model that tested real test suites.

**How it showed.** Two `describe`s each had an `it('resets')`, or each board its own TAP file. One was mended and another failed, and `compare` passed. A rerun left out the failed board, and passed.

**Cause.** Namesakes were numbered as they came.

**Fix.** Names stay as they were. Each case also has hashes of where it is, the most exact first (`CasePlaces`), and `SameCases` is the one rule that matches them, for reruns and comparisons. The first is its report and suites. Later ones leave out what may change between runs, but only so far as no other case of that run could be meant. A case with no place, as from 0.4.0, goes by its whole name.

**What was set aside.** The path in the name, which would fail every job that names its report by the time. The path only for namesakes, which renames a case when its namesake goes.

**What went wrong.** The places were the API's first `fixed32`, which the JSON printer did not know, so such a job's page got 500. `SuitesTest` now exports one.

**Test.** `EarlierFailuresTest` and `ComparisonTest`, each with drawn cases against a model.

**Cost.** Up to 18 bytes for each case, and none for a job with one named report and no suites of its own. Several TAP reports under random names need a waiver where a rerun did before. Two runs that each have a single report, under different names, are taken to be of the same tests: nothing tells a time or a board in that name from another suite.
