# A machine stayed idle while another team's long jobs ran

lineage-4. Found by a model that tested [the fix for wide jobs](wide-job-stops-its-team.md), which caused it.

**How it showed.** A wide job stood by, and long jobs took all its team's limit. The bench came free, and was kept from all other teams until those ended.

**Cause.** The kept room had no bound.

**Fix.** After 15 s the machine goes on, and keeps room again only once the permits are together. The team then keeps them until the job starts, or the two could miss each other for ever.

**Test.** `TeamsTest.itKeepsNoRoomForLongWhileTheTeamsJobsRunOnAndTheWideOneStillStarts`.

**Cost.** In that case the team's slots lie idle until the machine's jobs have ended once more.
