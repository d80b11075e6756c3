# Other cases answered for a failed one

toolbox-1, toolbox-4 and toolbox-9, found by a model that ran real Surefire and CTest. keeper-7, found by one that tested upgrades.

| How it showed | Cause | Fix |
|---|---|---|
| One board's set-up failed, was listed as skipped in the rerun, and the gate passed | Any pass in its class cleared it | What a run says under a stand-in's very name decides, after a retry, a rerun, a save or a hand-back |
| A resumed job passed a case named `/w/x.js`, and failed | It was taken for a stand-in of unknown cases | The same |
| A CTest test of such a name was skipped after a reclaim, and the job passed | The same, and any pass in the report cleared those | A case with a class is no file of Node's. In TAP, only the case at its position clears a stand-in of unknown cases |
| After a reclaim, one folder's `smoke` cleared another's | Only retries and reruns had to run as many namesakes | Saves and hand-backs carry the last namesake too |

**What stays.** A run that leaves one board out, and does not list its set-up, looks like one whose teardown was mended: `EarlierFailuresTest.aRerunThatLeavesOutTheBoardWhoseSetUpFailedDoesNotPass` is expected to fail. A job that resumes from a checkpoint still fails for an earlier `setup_file` of bats: nothing tells that it ran the same file again. A rerun clears that.

**Tests.** `EarlierFailuresTest.onlyAPassOfWhatFailedClearsIt`, and in `ReportWatchTest`, `afterAHandBackNoOtherCaseAnswersForTheFailedOne` and the two after it.

**Cost.** A job that fails for a namesake lists the last of that name as failed.
