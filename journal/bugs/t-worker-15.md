# A suite resumed from the saves that it had made without its tests

Found by a tester, a model, who emptied a setup folder under a job that saves after each step.

**How it showed.** The pass was rightly handed back. The next attempt resumed from "step 4 of 4", ran nothing, and passed.

**Cause.** The folder was checked after verdicts, but not after saves.

**Fix.** A save is passed on only if the folder is whole after it, or is the job's own. Otherwise it is dropped, and the output says so. The job is not stopped, since a failure of its own may still count.

**Test.** `faults/test_worker_setups.py`. **Cost.** One check of the folder for each save, shared among the jobs that ask together. A job that removes a file of its shared setup saves nothing from then on.
