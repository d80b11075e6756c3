# The checkpoint signal killed a suite's running test, and the suite saved that as its result

Found by a tester, a model, whose suites set a flag on the signal, finished their test, and saved. Earlier releases had the bug too.

**How it showed.** At the end of a slice, sound suites failed. One that judged by its test's output passed, though it always fails.

| What died | Cause | Fix |
|---|---|---|
| Each subshell of a bash that trapped `EXIT` and then the signal | It catches the signal only to die, and its table still lists its parent's traps | `BashTraps` also reads the flag by which bash knows that table to be stale |
| A test under Valgrind or QEMU's user mode | Both catch every signal for their guest, and nothing shows whether that has a handler | `Recipients` spares a process whose wish is unknown if one above it handles the signal |

The second rule also covers [shells whose traps cannot be read](sourcing-script-killed-by-signal.md). A shell that begins while the others are being judged is no longer signalled unjudged.

**What would not do.** To spare every program that catches all signals: each one in Go does, and many of those save. So emulators are known by their file's name.

**Test.** `SignalledProcessesTest`.

**Cost.** Such a process that does save on the signal, below `make` or a wrapper with a trap of its own, now gets it only if that passes it on. The job then resumes from an earlier save, which repeats work, where a killed test gave a wrong verdict.

**Closed [by rule](../saves-by-rule.md).** One process gets the signal. `CheckpointSignalTest` shows it.
