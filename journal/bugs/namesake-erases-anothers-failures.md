# A broken machine erased the failures of another with its name

`Reviews:316`, found by a model that reviewed the design, by reading.

**How it showed.** Two workers with one name fail a job, and one is found broken. The other's attempts were marked as erased too. Its crash left the job's owed cases, so a later run could skip the case that had crashed, and pass.

**Cause.** A review tells machines apart by name and instance. Attempts and owed cases have only the name, and were erased by that.

**Fix.** From format 12, an open failure lists the epochs that its machine failed, and only those attempts are erased. Owed cases are erased only once no failure under that name still counts.

**Cost.** A few bytes for each open failure. A failure that had already stood on the broken machine is no longer marked as erased, and its crash stays owed. The manual always said that only undecided failures go.

**Left.** From reading: if the namesake's attempt showed a failed case and was then lost, it is no failure among the attempts, and that case is still marked as erased. It stays owed, but no longer makes the pass flaky. To mend that, a grant must record the worker's instance.

**Tests.** `ReviewsTest.aMachineThatSharesItsNameErasesOnlyItsOwnAttempts` and `OwedTest.aBrokenMachineErasesNoCrashOfAnotherWithItsName`. Both failed before the fix.
