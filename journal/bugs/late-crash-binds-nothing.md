# A crash that was heard of late bound nothing

cases-7. Found by a model that tested verdicts and late word.

**How it showed.** A suite died of SEGV while its worker was stalled. The next attempt skipped that case, and `wait` passed, though the first attempt read "lost (it had failed)".

**Cause.** A crash goes with no standing, and only `failed_unheard` raises it. The worker sent that as soon as it knew of the loss, often before it had read the reports.

**Fix.** If a lost attempt shows a crash, the worker sends the word again once the job has gone and all that it owes is answered. The first word stays, since the machine may not last.
The servers could have kept the fact with the lost lease, but that changes stored data. We first repeated the word for each failed suite. But the loss itself abandons uploads, which might then read as a failure.

**Cost.** One more message. If a pause trips a suite's own watchdog, a later pass with an undeclared skip is now in doubt, as timely word would have it. Only the race had spared it.
A command that the worker stops for the loss before it has seen the exit still shows no crash, since our own kill looks the same.

**Test.** `LossesTest.wordOfAFailureFollowsACrashThatIsReadAfterTheLoss`.
