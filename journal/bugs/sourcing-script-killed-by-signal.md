# The end of a slice killed test scripts that source a file

Partly open. Found by a tester, a model, whose runner saved between tests, each a bash script with `source env.sh` and a trap on `EXIT`.

**How it showed.** The checkpoint signal killed the running test, the runner saved that exit code, and the sound suite failed.

**Cause.** Any `source` was taken for a possible trap on the signal (worker-1).

**Fix.** `ShellLibraries` reads the sourced files, up to 16 of 64 KiB each, where their paths are certain.

**Still open.** A shell that uses `eval`, or sources a path from a variable, is still signalled. The kernel shows no difference between it and one that traps the signal.
Sparing it whenever a process above it has a handler was rejected: `make` has one, and a script under it whose library saves on the signal would silently lose its saves.
The manual names the way out, `trap '' USR1`.

**Tests.** `CheckpointFileTest.aWrapperIsJudgedWith…` and `aWrapperThatChangesFolder…`. `aWrapperThatSourcesAPathFromAVariable…` is expected to fail.

**Cost.** Those files are read before the signal goes. One that has been rewritten since it was sourced is judged by its new text.
