# Every job's files are dated at its start

**The problem.** `make` compares times. A setup, or an earlier job in the same folder, builds after the user has saved a broken source. The job lays that source over the build, `make` finds
nothing to do, and the job passes. Or a source is dated ahead of the worker's clock: ninja then fails, and a makefile that remakes its includes loops until its timeout.
Models that tested the clients and the worker found both.

Under 0.4.0 files got fresh times, in no order, so `make` passed on [a stale build that was shipped beside its sources](bugs/files-lose-their-times.md). 0.5.0 kept the times, which mended that and caused this.

**The rule.** `GivenTimes` dates a job's files a microsecond apart, in their own order, just before its start. On a file system of whole seconds they are a second apart.
Moving all times by one amount would have mended only the newest source. The job first waits 11 ms, since a file system's clock lags by up to a tick, and the last job may have built in that tick.

**The obstacle.** Jobs share one cached copy of an input, and a file has one time for all who see it.

| Option | Verdict |
|---|---|
| Date the shared copy when it is fetched | Sources A, then B, then A again pass on B's build. Two inputs also lose their order |
| Date it again whenever other sources have run here | The build may lie on a shared disk, or come from something that is no job |
| Date the shared copy at each start | Times change under running jobs. `tar` fails on that, and their inputs lose their order |
| Date only small files, and share the large ones | A guess. A netlist or a firmware image is a large source |
| Copies only for jobs with a `--cwd`, a setup or an image | Built first. It guessed which jobs can find a build, and `make -C /build` still passed on old code |
| A copy for every job | Right, but a sweep needs its simulator's disk and page cache once for each slot. It is the fallback |
| An overlay for every job | Chosen. We had set it aside since the kernel allowed it only to root. Linux 6.16 allows it to all |

**The overlay.** The cache holds an input's bytes once, and for each running job a tree of *stubs*: sparse files with the right names, sizes and modes, marked as overlayfs marks a file whose data lies in a lower layer.
The worker dates the stubs as it would a copy, and the job's start mounts them over the bytes, in the job's own namespace. So no mount outlives a job or a killed worker. A stub that the kernel did not honour would read as zeros, so the worker
tries one as it starts, and uses copies unless that shows the right bytes and time.

**What the rule nearly broke.** A report that a job copied from an input with `cp -p` used to be refused as older than the job. Dated, it would have passed. The worker now knows it by its size and its given time.
An output that is a link to an input is stored with the time that the job saw, or the next stage would lose the order.

**Measured** on one worker of 25 slots, with ext4, on two shared cores of a very crowded host. Each cell lists all runs, which alternated. Only the disk and the last row are beyond the noise.

| Sweep | Shared, with kept times | Overlay | Copies |
|---|---|---|---|
| 500 jobs with no file | 15 s; 24 s | 13 s; 13 s | 16 s |
| 500 jobs with a tiny input | 20 s; 21 s | 18 s; 13 s | 19 s |
| 50 jobs of 2 s with one file of 400 MiB | 18 s; 16 s | 13 s; 12 s | 22 s |
| The disk that this took | 0.4 GiB | 0.4 GiB | 10.2 GiB |
| 50 such jobs with 20,000 tiny files | 22 s; 27 s | 66 s; 74 s | 96 s |

So the bytes cost nothing, and the number of files does: that last sweep makes half a million stubs, which later jobs reuse.

**Cost.** An input is a file system of its own, which `find -xdev` does not enter. A tool that keeps only whole seconds, such as plain `tar`, no longer sees the order of the files. A shipped build looks newer than sources that are already on the worker. A job that resumes with a build in its checkpoint builds again.

**Tests.** `GivenTimesTest`, `InputsTest`, the tests of `make` in `test_submitters`, and in `test_unseen_faults`, `test_a_shipped_source_is_newer_than_a_build_of_other_sources` and the three after it.
