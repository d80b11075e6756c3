# A container loses its saves and result data, with no failed write

inherited-2. Found by a model that tried the known issues on real processes. **Open.**

**How it shows.** A job starts a container that mounts only `$SQUALL_JOB_DIR`, and runs `mkdir -p` before it saves. The files land in the container's own root, and vanish.

**Why it stays.** Only what lies inside the mounted folder is the same on both sides.

| Way out | Why not |
|---|---|
| Put the files, or a link to them, in the job's folder | That [breaks `git clone .`, `git clean` and `tar .`](../job-folders.md#containers-that-mount-only-the-jobs-folder) for jobs with no container |
| Let `$SQUALL_JOB_DIR` name the folder above | Every `$SQUALL_JOB_DIR/FILE` of 0.4.0 breaks, and a mount of `$PWD` still loses the files |
| A path that no container can make | It must still work in one that mounts the folder above, and any such path can be made |
| Look into containers through `/proc` | Docker's are no descendants of the job, and result data is written just before a container ends |

**Test.** `StartTest.aContainerThatMakesTheFoldersItLacksLosesNoResultData`, which is expected to fail.

**Checked** by a model that reviewed the checks. It stands. Only a path inside the mounted folder reaches the worker, and a job that saves nothing looks the same from outside.
