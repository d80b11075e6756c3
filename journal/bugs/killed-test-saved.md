# A suite saved a test that its hand-back had killed

Found by a tester, a model, who sent TERM to a worker that ran Java suites, each of which saved after every test.

**How it showed.** Four of four suites that always fail passed, and three of four sound ones failed. A Python runner with a handler for TERM and a thread pool did the same.

**Cause.** TERM went to all of a job's processes at once. A JVM runs on for some milliseconds, saw its test die, and saved that as the result. The attempt gave no verdict, but its save carried one to the next.

**Fix.** `Termination` gives a program that handles TERM a head start of half the grace period. Its children get TERM when it is gone. If it is still there then, saves end before they get it.
To drop every save after TERM would lose those of handlers, which [a tester found before](whole-save-dropped-at-shutdown.md). To send the children no TERM would keep tests from freeing their devices.

**Tests.** `TerminationTest`.

**Cost.** Such a program's children stop up to 2.5 s later, and have that much less time before KILL. A save that it makes after that, with children left, is dropped.

**Open.** Two ways remain, and in both the worker sees the same events as for a wanted save. A shell runs its trap only once its command is dead, so a trap that saves looks like one that lets the script go on and save
(`TerminationTest.norDoesAShell…` is expected to fail). And a shutdown that sends TERM to all processes kills the test before the worker hears of it; the shipped unit has `KillMode=mixed` for that reason.
