# A finally script was told `succeeded` of an exit that did not count

runner-12. Found by a model that tested the worker.

**How it showed.** A suite lost its tests and exited with 0. The job ran again and failed, but its script had heard of a success.

**Cause.** Whether trouble voids an exit was decided only after the script.

**Fix.** It is decided once, before the script. A job whose exit does not count is stopped first, so its script hears `released`. A suite that skipped every case is `skipped`.

**Test.** `EndingsTest.aFinallyScriptHearsOfAnEndInTroubleOnlyWhenThatCounts`, and `ScriptsTest.finallyIsToldOfASuiteThatSkippedEveryCase`.

**Cost.** None.
