# Early skips let a broken machine fail a sound sweep

answers-8. Found by a model that tested [the fix for skips](skip-convicts-a-sound-machine.md), which caused it.

**How it showed.** The first 50 of 100 tests skip everywhere. A machine that fails everything failed 22 for good, and was not quarantined.

**Cause.** Those failures kept it from new work until they stood, so it never came to a test that could judge it.

**Fix.** While their batch has unstarted jobs, they count as paused: they stay open, and the machine goes on.

**Test.** `ReviewsTest.itsMachineIsFreeToTryTheRestOfTheSweepFirst`.

**Cost.** Unless its machine passes like work, such a failure stands only once the rest have started, or after 50 minutes. Past 256 in a partition, or at `--max-failures`, they stand as before.
