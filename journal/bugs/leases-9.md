# A finally script turned a reclaim into a failure

Found by the models that searched 0.2.0 for bugs.

**How it showed.** After a reclaim notice, a job that died of TERM was queued again, but with `--finally true` it failed with 143.

**Cause.** The rule for 143 was applied when a held verdict was sent. A failure's finally script waits out that hold, so it went by another path.

**Fix.** The exit is voided when it is decided, or when the notice comes within a second, by the code that does so for a shutdown. No provisional result is sent.

**Test.** `VerdictsTest.aFinallyScriptDoesNotTurnAReclaimIntoAFailure`.

**Cost.** None.
