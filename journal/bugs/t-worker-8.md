# A broken machine's doubts used up a job's allowance for trouble

Found by a tester, a model, who let a broken machine hand a sound job back four times, and then removed its folder once on another.

**How it showed.** The job failed for good at the first trouble that it met.

**Cause.** `Troubles` counted every attempt that was handed back in doubt.

**Fix.** It counts only its own, which their `detail` marks.

**Test.** `VerdictsTest.aBrokenMachinesDoubts…`. **Cost.** Trouble that an older worker recorded is not counted.
