# A `--skip-on` code hid a failure that was heard of late

verdicts-13. Found by a model that tested verdicts.

**How it showed.** The history said that a lost attempt had failed. The next one exited with 77, and `wait` passed.

**Cause.** The rule for a skip after a failure left out `failed_unheard`.

**Fix.** It counts, from format 12. If the word comes after the skip, that result is put in doubt.

**Cost.** A job that failed only because it was cut off, and then skips itself, fails.

**Test.** `LateWordsTest.aFailedCommandIsAnsweredByAPassButNotByASkip`.
