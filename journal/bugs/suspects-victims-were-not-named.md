# `squall failures` did not name the victims of a quarantined machine

checks-2, found by a model that reviewed the checks. It came with [an earlier fix](saves-held-on-suspicion.md), which also dropped the assertion that showed it.

**How it showed.** A machine whose jobs saved its false findings was quarantined, but nothing said which failures to run again.

**Cause.** The servers learned of a broken machine only when it erased a failure. One that is quarantined for failing what others pass erases none.

**Fix.** Its inquiries say that it is suspected, and the partition notes that as it notes a conviction. No verdict changes.

**Tests.** `find_broken_machine` in `faults/test_worker_blame.py` has its assertion back, and `BrokenMachinesTest.oneWhoseFalseFindingsAreAcceptedStopsGettingThatWork` has one too.

**Cost.** A sound machine that met 32 true failures in a row is named too.
