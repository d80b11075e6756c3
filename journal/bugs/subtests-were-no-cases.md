# TAP subtests were no cases

suites-1. Found by a model that tested real test suites.

**How it showed.** An `it` of node's newly failed beside an old failure in its `describe`, and `compare --cases` passed. A rerun skipped a failed check of a Test::More subtest, and passed.

**Cause.** The reader kept only a flag of a subtest's points.

**Fix.** Each point is a case, named `parent > child`. A parent's line comes last and may say TODO, so `Subtests` holds its points until then. The parent stays a case, so exports of 0.4.0 still match it. One whose subtests were all skipped is skipped.

**What was set aside.** Naming subtests by their `# Subtest:` comment as they come. Not every tool writes it, and it cannot know of the parent's TODO.

**Test.** `ReadersTest` and `EarlierFailuresTest`.

**Cost.** Lists are longer, and reach their limits sooner. A subtest that fails counts as new against an export of 0.4.0.
