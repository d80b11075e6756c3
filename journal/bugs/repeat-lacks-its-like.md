# A repeat failed once the sweep of its `--like` was deleted

Suspected by a model that read the code of keys, and shown on real processes.

**How it showed.** `submit --key k --like SWEEP` exited with 2, where it should have printed its first ID.

**Cause.** The command read that sweep before any server had seen the key.

**Fix.** If the sweep is not found, the command sends its request without staging rows. A known key gets its first answer. A new one is refused, and the command then names the missing sweep as before.

**Test.** `EstimateOptionsTest.aRepeatGetsItsFirstIdThoughTheEarlierSweepIsGone`.

**Cost.** One more call before that refusal.
