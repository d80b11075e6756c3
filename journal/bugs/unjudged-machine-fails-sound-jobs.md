# A broken machine that is never judged fails sound jobs

inherited-9, inherited-19, and the second script of inherited-12. Found by a model that tried the known issues. **Open.** [Two parts were later mended](../compare-with-the-fleet.md#machines-that-break-together).

**How it shows.** A broken machine leaves before 16 relapses, and its failures stand. A job that then skips itself elsewhere fails too. If the job had a false finding accepted there, so do its retries.

**Why it stays.** A sound machine with tests that fail their first run leaves the same record, so to erase on passes elsewhere would pass flaky tests. Promise 3 makes each retry resume from an accepted save, and the worker cannot tell a false finding from a true one.
What could be mended is: [retries now cover a machine that leaves](withheld-save-takes-effect-late.md), and [one that stays is soon kept from that work](saves-held-on-suspicion.md).

**Tests.** `BrokenMachinesTest.aRetryResumesFromAFalseFindingThatWasAccepted`. Two more are expected to fail: `thoseOfABrokenMachineThatLeavesUnjudgedAreNamedForARerun` (K3, L8) and `jobsWhoseFalseFindingsWereAcceptedPassInTheEnd` (regress-3, K9).

**Checked** by a model that reviewed the checks. Both stand. A rerun that the servers began would only be a restart from an older checkpoint under another name. Each fault gives a false failure, and each way out would give false passes.
