# A job under `timeout` that waits for its signal is not sliced

Open. Found by a tester, a model, after the last fixes. No fix was tried. No verdict is wrong.

**How it shows.** `timeout 1h PROGRAM` takes HUP by `sigwait`. None of six such jobs gave way at the end of a slice, where all did in f32f5017. With a wrapper script above the `timeout`, a preempted one also loses its save.

**Cause.** A slice signals only processes with a handler. `timeout` was one, and passed the signal on. It is now spared, since it [killed tests that way](killed-test-saved.md), and a false pass is worse.

**Test.** `TerminationTest.suchAProgramIsToldThatItsSliceIsOver` is expected to fail.

**Closed [by rule](../saves-by-rule.md).** Slices and reclaims pick their process by the same rule. `CheckpointSignalTest` shows it.
