# Six losses that were not in a row failed a healthy job

Found by the models that searched 0.2.0 for bugs.

**How it showed.** A job alternated six times between a run that was handed back and a lost lease. A worker failed it unrun.

**Cause.** A release left the count of losses alone.

**Fix.** From entry format 4, the release of a lease that was renewed ends the row, unless it says `unstarted`, a new field. A failed setup does not end it.

**Test.** `LeasesTest.onlyAMachineThatRanAJobEndsARow…`, which also shows that an entry of format 3 applies as before.

**Cost.** One new field in `ReleaseRequest`.
