# A resumed job forgot a failed set-up

verdict-fixes-5, caused by the fix for stand-ins. Found by a model that tested the fixes to test cases.

**How it showed.** A file of bats always failed its set-up. After a save and a reclaim, the job passed.

**Cause.** That stand-in had every case in its scope, so any case cleared it.

**Fix.** Under prove its scope is its program. Otherwise no attempt that resumes clears it.

**Test.** `ReportWatchTest.aFailedSetUpOfUnknownCasesIsClearedByNoOtherCase`, and the next.

**Cost.** Such a job needs a rerun, as in 0.4.0.
