# A third machine hid a late one from a broken one

Found by a tester, a model, who stopped a sound worker for 8 s, beside a broken one and a third that lacked the jobs' label.

**How it showed.** The broken machine failed 200 of 200 sound jobs.

**Cause.** Neither the fleet's count nor `Fit` includes a machine that is late with a renewal. The worker heeded a short count only when it seemed to be alone.

**Fix.** It also asks again, for up to 30 s, when the count is short and no other machine fits.

**Tests.** `BadMachineTest.aBrokenMachineWaitsForALateOne…` failed before. `failuresThatNoOtherMachineCouldRunAreReportedThough…` bounds the wait.

**Cost.** While any machine is late or a server is silent, the only machine that fits some quickly failing jobs takes no work for up to 30 s each time that it asks.
