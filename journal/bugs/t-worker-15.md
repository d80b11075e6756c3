# A suite resumed from the saves that it had made without its tests

Found by a tester, a model, who emptied a setup folder under a job that saves after each step.

**How it showed.** The pass was rightly handed back. The next attempt resumed from "step 4 of 4", ran nothing, and passed.

**Cause.** The folder was checked after verdicts, but not after saves.

**Fix.** A save is passed on only if the folder is whole after it, or is the job's own. Otherwise it is dropped, and the job is stopped and handed back as one that lost its setup.

**What failed.** The first version let the job run on. A tester showed that one which removes a scratch file then never advanced under churn, nor did its neighbours. Now it has a folder of its own after three saves.

**Test.** `faults/test_worker_setups.py`. **Cost.** One check of the folder for each save, shared among the jobs that ask together. A job that removes a file of its shared setup is stopped at its first save, three times.

`TroubleTest.aJobThatSavesAfterRemovingAFileOfASharedSetup…` shows that a dropped save hands the job back, until it has a folder of its own.
