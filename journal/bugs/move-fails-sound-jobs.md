# A move off a slow machine failed sound jobs

verdicts-9. Found by a model that tested verdicts.

**How it showed.** A shell ran its handler only when its slow step had ended, and exited with 1. That stood as a failure, for 4 jobs of 4.

**Cause.** A move asked for a save just as a slice does, so the exception for an ignored slice applied.

**Fix.** The request says whether a later exit may count. After a move's signal none does, and the attempt counts as one of the job's three
moves.

**Cost.** A job that ignores that signal and then truly fails runs once more. Its failed cases are still owed.

**Test.** `CheckpointSignalTest.aLateExitWithAnErrorStandsAfterASliceButNotAfterAMove`.
