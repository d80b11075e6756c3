# A suite saved a test that its hand-back had killed

Found by a tester, a model, who sent TERM to a worker that ran Java suites, each of which saved after every test.

**How it showed.** Four of four suites that always fail passed, and three of four sound ones failed. A Python runner with a handler for TERM and a thread pool did the same.

**Cause.** TERM went to all of a job's processes at once. A JVM runs on for some milliseconds, saw its test die, and saved that as the result. The attempt gave no verdict, but its save carried one to the next.

**What failed.** The first fix gave a program that handles TERM a head start over its children. A tester, a model, broke it five ways in a quarter of an hour. Processes below `make` got no TERM, a spared suite ran on
against its dead simulator and passed falsely, and `timeout` signalled its whole group anyway. It was undone: any order of signals lets somebody see somebody else die.

**Fix.** TERM goes to all at once, as before. If a program with threads handles it, and the job has a process that is neither that one nor its wrapper, saves end first, and the output says so if one is dropped.
To drop every save after TERM would lose those of plain handlers, which [a tester found before](whole-save-dropped-at-shutdown.md).

A second tester, a model, found that "at once" was one process at a time, so on busy cores a suite with no handler saved its simulator's death: up to 15 of 48 verdicts were wrong. All are now stopped first, and then each is sent TERM and continued, children first. With parents first, a third tester, a model, lost 9 of 15 saves under `timeout` to the HUP that a stopped group gets when its parent dies.
That tester also had a simulator start its own suite, so only shells, `timeout`, `make` and the like now count as wrappers.

**Tests.** `TerminationTest`.

**Cost.** Such a job loses a sound save on TERM too, as with `java ... | tee`, or anything under `npm`: the worker cannot tell who wrote a file, or why. It resumes from the save before. With `--checkpoint-signal USR1` it keeps it.
We kept the fix, as a false pass is worse. `aSoundSaveOnTerm…` is expected to fail.

**Open.** Three ways remain, and in each the worker sees the same events as for a wanted save. A handler without threads may let its program go on and save
(`TerminationTest.norDoesAShell…` is expected to fail). With `--checkpoint-signal TERM`, a test or a `timeout` that handles it dies of the request (`norOneWhoseTestDies…`). And a shutdown that sends TERM to all processes kills the test before the worker hears of it; the shipped unit has `KillMode=mixed` for that reason.
