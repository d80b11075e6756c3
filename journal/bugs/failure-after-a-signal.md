# A failure that is seen only after a signal may be left out (L5, open)

**Found by** a model that reviewed `docs/limits.md`, which called this a limit.

**How it shows.** A tool reports a true failure only once Squall has signalled it. A later attempt leaves that case out, and passes.

**Cause.** The signal itself makes many tools print a failure, such as `not ok - killed`, which no run could pass. So a failure
after a signal only forbids a skip. But the two can often be told apart.

**Not mended, and nothing was built,** for lack of time. Left to try:

- Owe the case in full if an earlier attempt, run or fellow job listed it as passed or skipped. `killed` never is.
- Place a JUnit case before the signal by its own time.
- Name the omitted case in a note on the pass, which fails no sound job.

**Test.** `ReportWatchTest.aRealCaseThatFailsAfterASignalMayNotBeLeftOut` is expected to fail.
