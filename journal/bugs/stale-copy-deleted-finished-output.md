# The TERM that stopped a stale copy made it delete the finished output

Found by a model that tested the callers (callers-1).

**How it showed.** A machine woke after its job had passed elsewhere. `make` got TERM and deleted the finished target, and so did Snakemake.

**Cause.** A lost lease's processes were stopped like any others, with TERM and 5 s to clean up. What they cleaned up was by then another attempt's.

**Fix.** They are all stopped and then killed, with no TERM. So is a cancelled job if its worker has had no renewal confirmed for a lease, since the
user may have run the work again. A container's client still gets TERM: killed, it would leave its container to run to its end.

**Test.** `ReportingTest.onlyACopyThatIsStoppedInTimeMayCleanUp`, `OrphansTest.withNoGraceOnlyAContainersClientGetsTerm`.

**Cost.** Such a job's traps do not run, so a board that it must release needs `--finally`. A job that is cancelled just as a long outage ends gets
no grace either. A program inside a job's own container still gets TERM, and may clean up.
