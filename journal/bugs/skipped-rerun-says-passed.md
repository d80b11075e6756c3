# The webhook of a rerun that skipped a failed test said `passed`

A lead of a model that tested the clients. It repeated at once on real processes.

**How it showed.** A test failed, and its rerun exited with a `--skip-on` code. The failure stood, but the receiver's last event had `passed: true`.

**Cause.** A rerun was folded only with its own reruns, where a skip passes. The failure that it skipped is in an older sweep.

**Fix.** When a rerun with a webhook ends, each partition also folds the whole family at the skipped indexes. If one of those tests does not pass there, neither does the event. This is decided in the log, so every repeat says the same. A `late` event is made outside the log, and for a rerun with skips it claims a pass only if the original passes too.

**What was set aside.** Giving a rerun its original's verdict would fail a rerun on a new build for the old build's failures. Recording the skip as a failure would break the promise that a `--skip-on` code succeeds. So `wait` and `--after` on the rerun's own ID still pass its skips, and the gate is `wait ORIGINAL --with-reruns`.

**Test.** `WebhooksTest.aRerunThatSkipsATestWhoseFailureStandsHasNotPassed`.

**Cost.** One more fold for such a rerun, if it has skips, and a flag in entries of format 10.
