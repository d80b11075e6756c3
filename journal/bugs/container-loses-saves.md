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
