# A conviction erased a true failure of other work

inherited-15 and review-6. Found by two models, which tried the known issues and reviewed the code.

**How it showed.** A test with no retries failed once, before its machine was convicted over another sweep or as its trial. It passed elsewhere, and was not even flaky.

**Cause.** A conviction erased every open failure, and so did the quarantine.

**Fix.** A machine is broken only for the kinds of work whose relapses convicted it. Another kind needs three relapses of its own, for which a quarantined machine takes back the jobs that it failed.

**What did not work.** To let such a trial's failure stand would fail a sound job at each trial. To mark it flaky would still pass the gate. A failure of the convicted work itself gets no mark: the machine now fails all of that, so it would relapse whatever its first cause.

**Test.** `BrokenMachinesTest.aConvictionErasesNoFailureOfOtherWork` and `aTrialOfOtherWorkIsErasedOnceThatRelapsesToo`.

**Cost.** A trial of new work on a broken machine runs up to three times elsewhere, and fails if that machine leaves first.
