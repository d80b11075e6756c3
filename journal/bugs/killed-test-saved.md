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

**Cost.** Such a job loses a sound save on TERM too, as does anything under `npm`: the worker cannot tell who wrote a file, or why. It resumes from the save before. With `--checkpoint-signal USR1` it keeps it.
We kept the fix, as a false pass is worse. `aSoundSaveOnTerm…` is expected to fail.

## Further ways

Each was run on real processes, before its fix and after.

| Way | Before | Fix | Cost |
|---|---|---|---|
| A Python suite ignores TERM, or takes it by `sigwait` | 24 of 24 verdicts wrong | Those count as handling it. Without threads, only if no process has a handler, since a wrapper may ignore TERM to let its program save | Saves in the grace period |
| `timeout` passes a checkpoint signal of TERM to the test below it | 6 of 8 wrong | `timeout` is spared that signal | A program below it that takes the signal by `sigwait` hears of it only if `timeout` is the command and no process has a handler, or at the stop |
| `java ... \| tee` lost its sound save | 3 of 3 lost | A `tee` that is the only other process gets no TERM, so nothing dies. Not if a wrapper outlives TERM, as it may pass that on or save | A `tee` that reads a device lasts until KILL |

A tester, a model, then found three more.

| Way | Before | Fix | Cost |
|---|---|---|---|
| An asyncio suite comes to its simulator's death before its handler | Up to 8 of 12 wrong | A process with an epoll or a signalfd counts as one with threads. A loop on plain `poll` or `select` is not recognised | Its sound save on TERM, beside other processes |
| A checkpoint signal that none handles kills the wrapper, whose trap on `EXIT` stops the simulator | 8 of 8 wrong | The whole job is stopped instead | A save in that trap is dropped if a program with threads runs beside others. Trap the signal itself |
| The KILL for too much memory reaches the simulator before a suite in another group | Up to 11 of 24 wrong | Saves end before any KILL | None known |

## A shutdown that sends TERM to all processes

It kills the test before the worker hears of it, and 9 of 16 Java suites got the wrong verdict.

**Fix.** The worker notes at each look at a job's memory whether such a TERM could mislead it. `FreshSaves` keeps each save of such a job back for half a second, and drops it if the watchdog reports a TERM.
See `MisjudgedSavesTest.aSuiteWithThreads…`.

**Cost.** Those saves, and an end that follows one, are half a second late. A sound one is dropped too at such a shutdown. A program with threads is looked at every second until it has had company.

## What these fixes broke

A tester, a model, compared them with the last release.

| What broke | Fix |
|---|---|
| The half second also put off the stop. A suite that answered its checkpoint signal and then closed its simulator saved that death: 4 of 4 passed falsely | An answer does not wait, and is dropped only for a TERM that is already known. The race with the stop itself is old, and stays |
| Below `timeout`, a program in `sigwait` never got its checkpoint signal | It gets it if `timeout` is the command and catches the signal. We first did so below any `timeout`, which killed tests that waited for other signals, and their suites saved that |
| A trap on `EXIT` had the grace period in place of its save time | KILL waits for the save time |
| A worker with `--job-user` and no `SYS_PTRACE` did not see a `sigwait`, and sent TERM: 4 of 4 saves lost | It looks as the process's owner. Checked on real processes only, as it takes root |

**Still lost.** A shell under `timeout` whose trap waits for a foreground command does not save; the manual says to use `& wait`. A program in `sigwait` below a wrapper's `timeout` may get TERM in place of its signal.
Saves on TERM are dropped for an asyncio program with a child or a pipe, also a `tee` below `timeout` or a trap on `EXIT`; for a shell suite whose simulator is such a program;
for a program with threads in `sigwait` before a pipe; and for a job whose processes all ignore TERM. We kept these costs, as a false pass is worse.

## Open

**A handler without threads may let its program go on and save** (`norDoesAShell…` is expected to fail). We tried to distrust each save that follows the TERM of another process.
That mended this test, and lost the sound saves of four others, among them `trap 'save; exit' TERM`. A shell runs its trap only once its command has died, so the sound save follows that death just as the false one does,
and so it would if the worker watched for deaths. A job that saves only on TERM would then start from nothing at every reclaim, so the attempt was undone.

**A test may handle its suite's checkpoint signal by dying,** as a JVM does TERM (`norOneWhoseTestDies…`). No fix is possible. A simulator that writes its state on the signal and exits, below a script that then saves that state,
gives the same signals, exits and file events, and its save is the very one that was asked for.

**At a TERM to all,** the fix above misses a job whose first test began since the worker's last look, a suite that goes on beyond the grace period, and one with no handler whose own TERM comes late. The shipped unit keeps `KillMode=mixed`.

**Closed [by rule](../saves-by-rule.md).** Saves are sealed before any kill, one process gets the signal, and every save waits for the sentinel. `TerminationTest` shows it.
