# A waiver missed a failure that only a rerun had

ledger-5. Found by a model that tested the record of runs and reruns.

**How it showed.** A test passed, and then failed in a rerun. `waive SWEEP --where test=usb` waived nothing.

**Cause.** `Family.failedRuns` went on to the reruns only from jobs that had failed themselves.

**Fix.** From entry format 10 it goes on from every selected job. The dashboard selects only failed ones, as it shows no others.

**Tests.** `WaiversTest.aWaiverOfATestCoversAFailureThatOnlyARerunHad`, and one in `tools/web/acting.test.js`.

**Cost.** A waiver may cover more than it did. `--state failed` selects as before.
