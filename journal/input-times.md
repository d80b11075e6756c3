# Every job's files are dated at its start

**The problem.** `make` compares times. A setup, or an earlier job in the same folder, builds after the user has saved a broken source. The job lays that source over the build, `make` finds
nothing to do, and the job passes. Or a source is dated ahead of the worker's clock: ninja then fails, and a makefile that remakes its includes loops until its timeout.
Models that tested the clients and the worker found both.

Under 0.4.0 files got fresh times, in no order, so `make` passed on [a stale build that was shipped beside its sources](bugs/files-lose-their-times.md). 0.5.0 kept the times, which mended that and caused this.

**The rule.** `GivenTimes` dates a job's files and folders in their own order, ending just before its start. The job first waits 11 ms, since a file system's clock lags by up to a tick, and the last job may have built in that tick.

## Who has times of its own

Jobs shared one cached copy of an input, and a file has one time for all who see it.

| Option | Verdict |
|---|---|
| Date the shared copy when it is fetched | Sources A, then B, then A again pass on B's build. Two inputs also lose their order |
| Date it again whenever other sources have run here | The build may lie on a shared disk, or come from something that is no job |
| Date the shared copy at each start | Times change under running jobs. `tar` fails on that, and their inputs lose their order |
| Date only small files, and share the large ones | A guess. A netlist or a firmware image is a large source |
| Copies only for jobs with a `--cwd`, a setup or an image | Built first. `make -C /build` still passed on old code, and a source from a fast clock failed ninja |
| An overlay for every job, of dated stubs over shared bytes | Built second, and removed. It is another file system, so [`find -xdev` found no tests](bugs/inputs-are-another-file-system.md) |
| A copy for every job, which later jobs reuse | Chosen. A sweep needs its simulator's disk and page cache once for each slot |

Measured with the overlay, on one worker of 25 slots, with ext4, on two shared cores of a very crowded host. Each cell lists all runs. Only the disk and the last row are beyond the noise.

| Sweep | Shared, with kept times | Overlay | Copies |
|---|---|---|---|
| 500 jobs with no file | 15 s; 24 s | 13 s; 13 s | 16 s |
| 500 jobs with a tiny input | 20 s; 21 s | 18 s; 13 s | 19 s |
| 50 jobs of 2 s with one file of 400 MiB | 18 s; 16 s | 13 s; 12 s | 22 s |
| The disk that this took | 0.4 GiB | 0.4 GiB | 10.2 GiB |
| 50 such jobs with 20,000 tiny files | 22 s; 27 s | 66 s; 74 s | 96 s |

Measured again when the overlay was removed, on one worker of 4 slots and three cores of a crowded host, in two alternating runs. The input has 20,000 tiny files. The first two rows include the servers' own delays.

| | Shared, with kept times | Overlay | Copies |
|---|---|---|---|
| From the submission to the first start | 2.2 s; 2.2 s | 4.1 s; 4.4 s | 2.5 s; 2.4 s |
| From one start to the next, with a copy to reuse (median of 10) | 1.10 s; 1.10 s | 1.35 s; 1.27 s | 1.37 s; 1.37 s |
| Until four jobs run at once, three of them on new copies | 0.1 s; 0.1 s | 2.9 s; 3.2 s | 5.6 s; 6.8 s |
| The same with one file of 200 MiB, which is not cached yet | 2.1 s; 1.9 s | 2.0 s; 2.0 s | 2.3 s; 2.4 s |

So dating such an input takes about 0.3 s at each start, and each slot's first copy about 2 s. A worker makes the copies of one input in turn, so that each sees whether the disk has room.

## How far apart

At first all files were a microsecond apart. Plain `tar` keeps whole seconds, so after `tar -c . | tar -x` a stale build was as new as its source, and `make` passed.

**No rule serves both without waiting.** Any file may be the source of a build that ended just before the start, so all must be newer than that. None may lie in the future. And any two that were written in different seconds may be a
target and its source, so they need different seconds. Files of 300 different seconds thus need 300 s between the last build and the start. Nothing in a job tells which of the two it will do, so neither can be refused.

| Option | It passes falsely if |
|---|---|
| Microseconds for all | A job ships a stale build, and copies with `tar`, or through a tool that does, as `docker build`. Inputs are read-only, so a job that builds in its tree must copy it. This had worked for plain jobs |
| True gaps, with the newest at the start | A job builds elsewhere, and a changed file is not the newest. The build may be hours old |
| A second back for each second that has a file | The same, but only if the build is newer than those few seconds or minutes |
| Microseconds only if other sources have lately run here | The first row's job meets another tree on its worker. A verdict would depend on the worker's past |
| Wait | Never. But each job of a large tree would wait for minutes |

A job with a `--cwd`, a setup or an image is likely to find a build, and is promised new times, so it keeps microseconds. Any other gets the third row, which needs the rarer use: a build folder that the job does not name with `--cwd`, as the manual asks.
[Both remainders are open.](bugs/no-times-suit-both-make-and-tar.md)

A disk that keeps whole seconds has no room for order either. There the job does wait, since it would otherwise pass on the last build, and such disks are rare.

## Folders

A target or a source may be a folder, so folders' times travel too. An entry for each folder would have changed every digest, and with it every key and rerun. So each time rides on the first file in that folder, innermost first,
which stays true when a job takes only part of a set, or gets it below an index. The field is not packed, since the Python client of 0.5.0 decodes all bytes in a list as text.

**What the rule nearly broke.** A report that a job copied from an input with `cp -p` used to be refused as older than the job. Dated, it would have passed. The worker now knows it by its size and its given time.

**Cost.** Room for each input once for each running job. A shipped build looks newer than sources that are already on the worker. A job that resumes with a build in its checkpoint may build again.

**Tests.** `GivenTimesTest`, `InputsTest`, the tests of `make` in `test_submitters`, and in `test_unseen_faults`, `test_a_shipped_source_is_newer_than_a_build_of_other_sources` and the three after it.
