# Ways in which a cleaner made a failing suite pass

Found by a tester, a model, who tried the fixes of worker-3. The first two were in 0.2.0 too.

| How it showed | Cause | Fix |
|---|---|---|
| A cleaner came while the setup script ran, and the gutted folder was cached | The seal was made after the script | It is made before. If it has gone, the setup has failed, and is tried again |
| A cleaner took a job's shipped tests, and it passed with none run | Only failures were doubted after a cleaner | Passes are too. The fifth fails if shipped files are gone |
| A cleaner that goes by age took unpacked tests at every attempt, and the fifth passed | The seal was new, so it stayed, and the job seemed to have removed them itself | The seal is dated like the folder's oldest file |

**Tests.** `TroubleTest`: `aSetupIsNotWhole…`, `aPassProvesNothingIfACleanerCame…` and `aCleanerThatGoesByAgeIsNotTaken…`.

The same tester then found two holes. A plain `sleep` failed beside a cleaner that took only the seal, since at first any fifth pass failed. And a suite resumed from the saves that it had made
without its shipped tests; such a save now hands the job back, as after the loss of a setup's file. See `aCleanerThatTookNone…` and `aSaveThatFollowsTheLoss…`.

**Cost.** A job that a cleaner did no harm runs again too, up to five times on a lone machine.

## Files that a script makes as it runs

Two more ways stayed open for a release. A cleaner that goes by age was missed while the script that unpacked the files still ran. And a job that lost files of its own making kept its saves,
so its next attempt resumed at "all done". The cause of both: nobody knew yet which files there should be, and the kernel does not say who removed one.

**Fix.** `Baits` keeps two empty files beside each running script's folder. One is kept at the [greatest age](fresh-files-beside-a-cleaner.md) that a periodic look has seen in it, so its loss means a real one. The other is dated 1970, and covers
the time between two looks: its loss is suspect if a folder changed at about that time. After either no pass counts, not even the fifth.
Only the first also drops saves and [excuses a failure](harmless-cleaner-erases-a-failure.md).

**What failed.** The 1970 file alone shows that a cleaner came, but not that it took anything. Beside one that runs more often than a sound job is long, that job could never pass.
So a job gets that bait only until it has been handed back for a cleaner. From then on its folder is looked at every 20 ms.

**Tests.** `OwnFilesTest`, and `TroubleTest.aSetupIsNotWholeIfACleanerThatGoesByAge…`.

**Cost.** One more empty file for each job, and from half a second on a second one and a walk of its folder, at most every 4 s and for 1% of a thread. A passing job whose folders change as a harmless cleaner comes runs
once more, from its last save. One that really loses a file at five attempts now fails, even if it no longer needed that file.

**Open.** In a job that was already handed back for a cleaner, files that are made and taken between two looks are missed: 20 ms, or ten times what a look takes. All that they leave is a changed folder, as
does a sound job that makes and removes a scratch file, so closing the gap would fail that job for good. `OwnFilesTest.aSecondLossIsMissed…` shows it, by holding the worker up.

## Saves after a loss between two looks

In a first attempt looks are up to 4 s apart. A suite that lost its files between two had its pass voided, but kept its saves, so it resumed at "all done" and passed.
To drop every save after such a suspicion [erased failures](harmless-cleaner-erases-a-failure.md).

**Fix.** The save's fate can wait for the job's. `SuspectSaves` keeps saves back for 20 s from the suspicion, and drops them only with a pass, which has no failure to erase.
A failure, a request to save, a stop or the end of that time sends them on. See `OwnFilesTest.aSaveGoesWithThePass…`, and `aJobThatIsStoppedJustAfter…` for the other side.

**Cost.** Once in an attempt, saves reach the servers up to 20 s late. A sound job that passes in that time runs again from the save before.

**Open** for a robbed suite that runs on for longer, or is interrupted (`suchASaveCountsIf…`). A wait with no end would cost a sound job hours at each visit of a nightly cleaner.
Only fanotify says who removed a file, and only to root outside a container.

**Closed** by [moving work out of temporary folders](../job-folders.md). The planted files and their tests are gone.
