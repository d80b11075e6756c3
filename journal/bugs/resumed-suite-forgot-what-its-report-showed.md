# A resumed suite forgot what its report had shown

inherited-13. Found by a model that read the admitted limits, and tried them.

**How it showed.** A suite that always fails passed after one reclaim: its failure was in an unfinished subtest, or had no name, or a crash had cut a report short.

**Cause.** A save carried only whole, named cases, and a number counted as a name.

**Fix.** A save also carries failed subtests whose parents have not ended, and each unfinished report of a glob, until the job writes that report again. A number clears a nameless case only under the same plan, given before the cases.

**What was set aside.** A failure that no report showed at the save stays open: `ResumedReportsTest.aFailureThatNoReportShowedAtTheSaveIsStillForgotten`. All that Squall sees of that job, it also sees of a sound one.

**Test.** `ReportWatchTest`.

**Cost.** A job that saves in mid-report and names its reports by chance or by its attempt fails after a resume. A time of eight digits or more may differ. A nameless failure before a save, with the plan at the end, needs a rerun and not a retry.

**Checked** by a model that reviewed the checks. What is open stands. A sound job that keeps its results in its checkpoint, and writes its report at the end, shows the same saves and the same report.

That twin is now a test: `aSoundSuiteThatWritesItsReportAtItsEndResumesAndPasses`. The failure was only ever in a variable of the first job's shell, and went with its machine. So whatever is done to one is done to the other. To fail it is a wrong verdict. To drop saves that no report backs, or to run it again from the start, breaks the promise that a job resumes from its latest checkpoint, and a long one would never end on machines that come and go.
