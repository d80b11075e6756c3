# The TERM that stopped a stale copy made it delete the finished output

Found by a model that tested the callers (callers-1).

**How it showed.** A machine woke after its job had passed elsewhere. `make` got TERM and deleted the finished target, and so did Snakemake.

**Cause.** A lost lease's processes were stopped like any others, with TERM and 5 s to clean up. What they cleaned up was by then another attempt's.

**Fix.** Once a later attempt has taken its place, they are all stopped and then killed, with no TERM. A container's client still gets TERM: killed, it would leave its
container to run to its end. The first fix did so for every lost lease, which [caused a false pass](killed-copy-left-half-a-target.md).

**Test.** `ReportingTest.aCopyMayCleanUpUnlessAnotherMachineHasTakenItsPlace`, `OrphansTest.withNoGraceOnlyAContainersClientGetsTerm`.

**Cost.** Such a job's traps do not run, so a board that it must release needs `--finally`. A program inside a job's own container still gets TERM, and may clean up.
[So does a copy whose worker has not heard](cut-off-copy-deletes-finished-output.md).
