# A worker's first jobs failed when their setup lost a file

runner-6. Found by a model that tested the worker.

**How it showed.** One job moved a file of the setup, and its three neighbours failed for good.

**Cause.** The loss excused a failure only if some job had left the setup whole before.

**Fix.** It excuses any failure, unless the job had the setup to itself, which it gets after three such losses.

**Test.** `TroubleTest.theFirstJobToUseASetupIsInDoubtIfThatLosesAFile`.

**Cost.** A job that always spoils its setup and fails runs four times. A pass after that is flaky.
