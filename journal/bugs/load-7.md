# The rig called promises broken on a sound cluster

Found by the models that searched 0.2.0 for bugs.

**How it showed.** With outputs of 20,000 bytes it reported promise 1 broken, since jobs "could not be read at the end". And when its own polls were starved, it reported promise 5 broken for orphans that it had not seen.

**Cause.** It read back fixed pages of 5,000 jobs, which passed the limit on a reply. And a poll that failed left no trace, so it could not be told from an orphan that did not move.

**Fix.** A page that is too large is halved. If a poll failed between the last sight of an orphan and its late or missing requeue, the run has no verdict and exits with 3. An orphan that is seen running late still breaks the promise.

**Test.** `RunTest`, whose toy server now refuses replies of over 25 jobs, and `CheckerTest.butIfThePollsFailedThereIsNoVerdict`.

**Cost.** A cluster that answers no reads while its requeues are late gets no verdict, where it got a failure. It does not pass.
