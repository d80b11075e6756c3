# After many failed cases, a rerun failed for passing one more

suites-9. Found by a model that tested real test suites.

**How it showed.** 100 cases failed and one was skipped. The rerun passed all 101, and failed.

**Cause.** Past 2 KiB of names, a digest stood for the first cases that ran, and the new one shifted them.

**Fix.** Failures past the names' room are kept as hashes, for 125 to 500 of them. Past that, a second digest covers the skipped cases too, and the rerun may skip only those that were skipped.

**Test.** `EarlierFailuresTest.afterManyFailuresARerunMayPassMoreButNotLess`.

**Cost.** A hash has 32 bits, so a case that is left out goes unseen once in 4 billion times for each case that passed.
