# Three ways in which a cleaner made a failing suite pass

Found by a tester, a model, who tried the fixes of worker-3. The first two were in 0.2.0 too. Two ways are still open.

| How it showed | Cause | Fix |
|---|---|---|
| A cleaner came while the setup script ran, and the gutted folder was cached | The seal was made after the script | It is made before. If it has gone, the setup has failed, and is tried again |
| A cleaner took a job's shipped tests, and it passed with none run | Only failures were doubted after a cleaner | Passes are too. The fifth fails if shipped files are gone |
| A cleaner that goes by age took unpacked tests at every attempt, and the fifth passed | The seal was new, so it stayed, and the job seemed to have removed them itself | The seal is dated like the folder's oldest file |

**Tests.** `TroubleTest`: `aSetupIsNotWhole…`, `aPassProvesNothingIfACleanerCame…` and `aCleanerThatGoesByAgeIsNotTaken…`.

The same tester then found two holes. A plain `sleep` failed beside a cleaner that took only the seal, since at first any fifth pass failed. And a suite resumed from the saves that it had made
without its shipped tests; such a save now hands the job back, as after the loss of a setup's file. See `aCleanerThatTookNone…` and `aSaveThatFollowsTheLoss…`.

**Cost.** A job that a cleaner did no harm runs again too, up to five times on a lone machine.

**Open.** A cleaner that goes by age is missed if it takes files while the script that unpacks them still runs, be it the setup's or the job's own. Nobody knows yet which files there should be.
A very old seal would show that such a cleaner came, but not that it took anything. Beside one that runs more often than a sound job is long, that job could never pass.
For the same reason, a job that loses files which it made itself keeps its saves, and its fifth pass counts.
`aCleanerThatGoesByAgeIsMissedWhileASetupScriptRuns` shows the missed cleaner, and `aSaveThatFollowsTheLossOfAJobsOwnFilesIsKept` the kept save.
