# `status --from` crashed on the export of a sweep that had not ended

clients-5. Found by a model that tested the clients.

**How it showed.** It exited with 70.

**Cause.** It copied counts into a sweep by their names, and a sweep has no `delete_mark`.

**Fix.** It uses the same function as the servers, `JobCounts.copyTo`.

**Cost.** None.

**Test.** `OneVerdictTest.anExportOfASweepThatHadNotEndedShowsHowItStood`.
