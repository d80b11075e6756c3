# A command passed its term's roll call

inherited-8. The simulation found it, in seed 120014144, and a model that reviewed the known issues showed it on real processes.

**How it showed.** A restored cluster granted a job under the same epoch as its original had, and took the report of the original's worker. With a sound backup, and the fault at the restored cluster's start, it gave a new job the ID of one of the original's.

**Cause.** A leader whose disk filled between its election and its first commit refused its own roll call, as it refuses any command. Those that it had admitted a moment earlier were then appended, with the numbers of the old branch.

**A wrong guess.** We first blamed a backup in a cluster's first second, and planned to change only `Branches.hear`. That would have left the repeated IDs.

**Fix.** What a machine proposes as it begins to lead is never refused, and nothing is appended before it (`Proposals.addOpening`). A restore now always marks its loss, so a backup that an earlier release cut before the first roll call gets a branch of its own too. No old entry is applied differently.

**Cost.** A full disk takes two more small entries in each term.

**Tests.** `OpeningTest`, and `BranchesTest.aBackupFromBeforeTheFirstRollCallSharesNoEpochWithItsOriginal`.
