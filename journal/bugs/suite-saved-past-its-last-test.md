# A suite that saved past its last test fails when it resumes

deckhand-7. Found by a model that tested real workers under reclaims. **Open, with no safe fix.**

**How it shows.** The save is accepted, and the machine goes. The next attempt has nothing to run, writes no report, and fails. So does each retry.

**What was tried.** A save could note that its reports held a pass, and excuse the next attempt. But take a suite that runs `tool || true` and leaves the verdict to its reports. If it resumes where the tool is absent, it has the same save, exit code and lack of a report.
It would then pass with half of its tests unrun. To start either job afresh breaks the promise that a job resumes from its latest checkpoint.

**What changed.** The failure names this cause, and the manual no longer invites such a save.

**Tests.** `ResumedReportsTest.aSuiteThatSavedPastItsLastProgramPasses` is expected to fail. The test after it is its twin.
