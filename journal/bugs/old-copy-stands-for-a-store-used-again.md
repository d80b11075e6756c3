# An old copy stood for a store that was used again

porter-1, found by a model that tested [the fix for silent stores](silent-store-is-given-up.md). No release had it.

**How it showed.** Store A was given up for B, and later set again. A move from B to C with `--only` then gave up A, which nobody had copied, and its new outputs were missing.

**Cause.** A store counts as copied if the new one has its marker. B still had A's, from the first time.

**Fix.** A store that is set again gets a second marker with a random name, and a copy needs both.

**Test.** `KeepingTest.aStoreThatIsUsedAgainIsGivenUpOnlyForALaterCopyOrLoss`.

**Cost.** One small object for each return.
