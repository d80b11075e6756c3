# An export by the command of 0.5.0 passed `compare` where the cluster failed

operator-2. Found by a model that tested the operator's tools.

**How it showed.** That command left out a failed attempt's cases, so a missing test went unseen. `delete --from` then took the only true record.

**Cause.** The delete trusted any file of level 2. `compare` took an attempt with no report for one that 0.5.0 had recorded.

**Fix.** The delete refuses any file below the servers' level. `compare` refuses by name a file of that command which has a failed attempt with no cases at all.

**Cost.** Such a file does not say which servers it came from. So one from servers of 0.5.0 is refused too, if an attempt crashed before any case failed. `--by-job` and every other command still read it.

**Test.** `OlderExportsTest.casesAreNotComparedIfAnOlderCommandMayHaveLeftSomeOut`, and `CampaignTest.anExportByTheCommandOfTheLastReleaseDeletesNothing`.
