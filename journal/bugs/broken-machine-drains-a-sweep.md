# A broken machine failed a whole sweep while the others were full

inherited-10. Found by a model that tried the known issues on real processes.

**How it showed.** 200 of 200 jobs failed with two retries, while the only other machine was full for 70 s.

**Cause.** A machine that had ever passed a job waited 20 s for room elsewhere, and after that seconds.

**Fix.** After five failures in a row any machine waits an hour, unless three have failed the job. Its limit of 16 open failures stops its intake meanwhile. Only a whole hour in vain shortens later waits, so that a sweep which fails everywhere ends.

**Test.** `BrokenMachinesTest.theyTakeFewJobsAndFailNoneWhileOtherWorkFillsTheFleet`.

**Cost.** A sweep that truly fails, beside machines that stay full, waits that hour too, and [idles its machine](failing-sweep-idles-a-new-machine.md). Two tests that asked for its verdicts within a minute now allow for that. The two cases [cannot be told apart](leases-5.md).
