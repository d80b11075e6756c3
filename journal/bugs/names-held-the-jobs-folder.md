# `compare` failed every night if a name held the job's folder

verdict-fixes-7, caused by comparing by case. Found by a model that tested the fixes to test cases.

**How it showed.** Node lists a helper file by its full path, which was missing from each next night.

**Cause.** The folder differs in each attempt.

**Fix.** Cases leave out the job's and the setup's folders. For names that change in other ways, `--by-job` compares as 0.4.0 did.

**Test.** `ReportsTest.aNameLeavesOutTheJobsFolder` and `ComparisonTest`.

**Cost.** Messages have relative paths too.
