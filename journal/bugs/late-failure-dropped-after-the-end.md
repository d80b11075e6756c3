# A late failure was dropped once its job had ended

verdicts-6. Found by a model that tested verdicts.

**How it showed.** A rerun skipped that case, and passed the gate.

**Cause.** Late word was taken only for a job that had not ended.

**Fix.** It joins the list of any job of a sweep, and binds reruns that wait, run or have passed. See [Late word](../late-word.md).

**Cost.** A rerun that is running may have to run once more.

**Test.** `LateWordsTest.itBindsTheRerunOfAJobThatHasEnded` and `andARerunThatRunsOrHasPassed`.
