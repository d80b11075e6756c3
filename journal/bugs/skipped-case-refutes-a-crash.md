# A run that skipped the crashing case erased the crash

answers-5. Found by a model that tested [the fix for skips](skip-convicts-a-sound-machine.md).

**How it showed.** One case crashed its suite on the machine with the device. Elsewhere it was skipped and the rest passed, so that machine was found broken, and the gate passed.

**Cause.** Only a run that skipped every case counted as a skip.

**Fix.** A run with any skipped case refutes only failures whose reports name their cases, since its worker has held it to those.

**Test.** `ReviewsTest.aRunThatSkipsACaseRefutesOnlyAFailureThatNamesItsCases`.

**Cost.** A broken machine's crashes of suites that always skip some case now stand, and need a retry or a rerun.
