# The checkpoint signal killed the subshells of a wrapper

Found by a tester, a model, who ran scripts with a trap on `EXIT` and `main | tee log` or `out=$(./test)`, in slices.

**How it showed.** A sound test failed with exit code 138, and another job lost its last save.

**Cause.** A subshell keeps the handlers of its bash but closes the script. The worker read its command line instead, found no trap there, and took the handler for real.

**Fix.** A shell with no script of its own is judged by the shell that it is a copy of. And an exit with 128 plus the signal that the worker sent is never a verdict, however late. A sliced job that ended so is not asked again.

**Tests.** `CheckpointFileTest.aShellThatOnlySeems…` and `aJobThatStopsLongAfter…`. No cost.
