# An older run that passed last hid a rerun that was in doubt

Suspected by the model that wrote the one verdict, and shown by a test of the state machine.

**How it showed.** A rerun lost its lease and then passed, skipping `crc`. The original, which had been held, passed after it, and skipped `crc` too. Word then came that `crc` had failed. Only the rerun was put in doubt, and the original stood for the test.

**Cause.** Late word bound the runs that were *submitted* later. But a run also stands over those that *ended* before it.

**Fix.** It binds both. The fold is unchanged: to rank a doubt over every older run would fail one that has truly passed the case.

**Cost.** An older pass that kept no trail of its cases is put in doubt even if it passed that case.

**Test.** `LateWordsTest.andAnOlderRunThatPassedAfterThatRerun`.
