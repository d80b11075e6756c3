# A container loses its saves and result data, with no failed write

inherited-2. Found by a model that tried the known issues on real processes. **Partly open.**

**How it shows.** A job starts a container that mounts only `$SQUALL_JOB_DIR`, and runs `mkdir -p` before it saves. The files land in the container's own root, and vanish.

**Why it stays.** Only what lies inside the mounted folder is the same on both sides.

| Way out | Why not |
|---|---|
| Put the files, or a link to them, in the job's folder | That [breaks `git clone .`, `git clean` and `tar .`](../job-folders.md#containers-that-mount-only-the-jobs-folder) for jobs with no container |
| Let `$SQUALL_JOB_DIR` name the folder above | Every `$SQUALL_JOB_DIR/FILE` of 0.4.0 breaks, and a mount of `$PWD` still loses the files |
| A path that no container can make | Tried, as a link followed by so many `..` that without the link it ends in `/proc`. `mkdir -p` then failed in the container, and a shell's save still worked outside. But Python's `mkstemp` shortens such a path by its text, so a sound job with no container could not save |

**Mended for saves.** Every 1 to 10 s, `StraySaves` looks through `/proc` into each mount namespace of the machine, so it does not matter that Docker's are no descendants of the job. If one has the job's checkpoint in another folder than the worker's, the job fails and is told what to mount. To fetch that save would not do, as the next attempt's container could not read it. `StartTest.norCanOneThatMakesTheFolderOfItsCheckpoint` shows it. Docker itself was not tried. At first it also wanted the job's folder at the same path, which missed `-v $PWD:/src` (warden-5, from a model that tested the fix).

**Cost.** Such a job used to pass if no reclaim met it. One that copies its container's saves out by itself fails if the first copy comes late. Looking takes about 1% of a core at most, up to some hundred jobs.

**Still open.** Result data is written just before a container ends, so no look sees it, nor a save made then. A worker without root cannot look into root's containers.

**Test.** `StartTest.aContainerThatMakesTheFoldersItLacksLosesNoResultData`, which is expected to fail.

**Checked** by a model that reviewed the checks. It stands. Only a path inside the mounted folder reaches the worker, and a job that saves nothing looks the same from outside.

**Closed by rule.** The search for such saves failed sound jobs, and [is gone](../job-folders.md#containers-that-mount-only-the-jobs-folder).

**It came back** as regress-1, found by a model that ran the earlier cases again. With no search, such a job resumed from nothing after a reclaim, and passed with no result data and no word. One that is longer than its machines' lives would never end.

**Mended again, by acting later.** `StraySaves` is back, but a find only adds a line to the output. An attempt that is handed back with such a find and no true save gets the cause `SAVED_IN_CONTAINER`. A later attempt then fails by name
unless a save or result data reaches the worker, which it does in a job that carries them out. After three such hand-backs the job fails without running.

| Not chosen | Why |
|---|---|
| Fail the job at its first such hand-back | A sound job may be reclaimed just before it carries out its first save |
| Take the save out of the container | The next attempt's container cannot see it, and a root worker would read a path that the job controls |
| Put the files in the job's folder from then on | It breaks `git clone .` for that sound job |

**Cost.** The search, for jobs that have not saved. A job that carries saves out, but less often than it takes to run, fails if it was reclaimed once and leaves no result data.

**Still open.** Result data that is written as a container ends is lost unseen, if no attempt was handed back. A machine that vanishes takes the find with it.

**Tests.** `StartTest.aHandBackSaysThatTheOnlySavesLayInAContainer`, `afterThatAJobPassesOnlyIfSomethingComesOut` and `aJobMayCarryItsContainersSaveOutLate`. `noJobPassesWithoutTheResultDataThatItWroteInAContainer` is expected to fail.
