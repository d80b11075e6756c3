# Saves that stayed open until the next were never read

Found by a tester, a model, who wrote a loop that renames each save into place, and closes it only when it opens the next.

**How it showed.** After 15 saves the job resumed from nothing.

**Cause.** The worker reads no file that is open for writing, and the next rename followed each close within a millisecond.

**Fix.** It reads a renamed file while that is open, and passes the copy on if a close and then the next rename follow, with no write between. An open file alone still counts for nothing, as its writer's buffer may hold more.

**Test.** `CheckpointFileTest.aSaveThatStaysOpen…`. **Cost.** One more read of such a save. Such a job resumes from its last save but one.
