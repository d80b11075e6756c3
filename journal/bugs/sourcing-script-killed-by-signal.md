# The end of a slice killed test scripts that source a file

Found by a tester, a model, whose runner saved between tests, each a bash script with `source env.sh` and a trap on `EXIT`.

**How it showed.** The checkpoint signal killed the running test, the runner saved that exit code, and the sound suite failed.

**Cause.** Any `source` was taken for a possible trap on the signal (worker-1).

**Fix.** `ShellLibraries` reads the sourced files, up to 16 of 64 KiB each, where their paths are certain.

That left a shell that uses `eval`, or sources a path from a variable. The kernel shows no difference between it and one that traps the signal.
But bash exports its table of traps, and `BashTraps` now reads the signal's entry from `/proc/PID/mem`. That is exact, so the script is read only where the table cannot be.

The table is closed for a bash that was built without that export, on a system that keeps a process from its descendants' memory, and for dash and INT. Nothing else holds the answer.
Such a shell is [spared if a process above it handles the signal](signal-kills-a-suites-test.md), so no suite saves its death.

**Open** where none does. The shell may then be the job's only saver, so it is signalled. Its attempt gives no verdict, and the programs below it keep their save time.
`CheckpointFileTest.oneWhoseTrapsCannotBeRead…` is expected to fail. The manual names the way out, `trap '' USR1`.

**Tests.** `CheckpointFileTest.aBashIsJudgedByTheTraps…`, `aWrapperIsJudgedWith…` and `aWrapperThatChangesFolder…`, and the two `…though_it_uses_eval` of `faults/test_worker_saves.py`.

**Cost.** Those files are read before the signal goes. One that has been rewritten since it was sourced is judged by its new text.

**Closed [by rule](../saves-by-rule.md).** No script or memory is read: the wrapper is paused, and the program below it gets the signal. `CheckpointSignalTest` shows it.
