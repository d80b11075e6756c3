# Telling a bad machine from a bad job

## The problem

A machine that fails everything in 10 ms is always free, so on a full fleet it gets nearly every job. A recorded failure
is final, and the servers keep no table of machines, so the worker must catch itself before it reports. Three cases look
the same from inside: the machine is broken; the sweep is broken; or a few jobs simply fail. In the last two, users
expect each job to run once and to hear of it promptly.

## The design

`Judge` holds the verdict of a quick failure while the slot takes another job. A success, or half a second without a
further failure, releases the verdicts. A long run of failures is handed back as `MACHINE_IN_DOUBT`, and the worker
pauses and reads its victims' fates. Only when they pass elsewhere does it quarantine itself.

No single threshold for "a long run" works. A low one runs every small failing sweep twice; a high one lets a broken
machine fail the whole of a small good sweep. So there are two. At 24 failures the worker doubts itself in any case.
From 4 it asks whether others do better: are other machines busy, or did the neighbouring indexes pass?

"Are the neighbouring jobs still running?" was the first idea, and cannot work: when a sweep fails everywhere, every
machine holds its verdicts, so each sees the others' jobs as running. Busy slots break that symmetry, because a held
verdict occupies no slot.

## Options rejected

| Option | Why not |
|---|---|
| Hold verdicts only on a machine with no recent success | A machine whose disk fills after hours of good work would fail hundreds of jobs a second until "recent" ran out. Holding always costs under a second and no slot time. |
| Report plainly any job that another machine doubted | With one machine in 20 broken and the rest full, the broken ones are the only takers and confirm each other. Only a machine with a recent success may confirm at once. |
| Resume after a fixed pause, and report whatever comes back | On a full fleet the victims wait at the head of the queue, and come straight back. The pause grows fourfold while others are busy. |
| Quarantine for good | An outage of a licence server also fails jobs that later pass elsewhere. Ten minutes bounds that mistake. |

## What the simulation caught

`BadMachineTest` runs the real worker on simulated time. The first version failed two of its seven black-hole cases.

- Two broken machines among 40, with jobs of 60 s: between them they used up a job's five doubts before any healthy slot
  came free. The bound is now five for each machine and 15 in all, once a second machine has seen the job fail.
- One among three, with 30 jobs of 200 ms: the healthy machines had finished before the broken one asked, so nobody was
  busy. That added the look at neighbouring indexes.

## What it still costs

An all-failing sweep of 400 jobs a machine runs under 20% extra, and one of up to about 20 a machine runs exactly once.
The slow case is a machine with no recent success that gets four or more truly failing jobs while all others are full:
their verdicts wait for a free slot elsewhere, or for a success here, however long that takes ([leases-5](bugs/leases-5.md)).

This design was replaced: see `other-machines-judge.md`.

## The numbers, as built

| Trouble | How the worker knows |
|---|---|
| The job cannot be started: no descriptors, processes, memory, inotify watches, space or inodes, or a work folder that cannot be written | The system's error. A missing program or `--cwd` is the job's own failure. |
| The work disk is full, out of inodes or read-only | Under 1/32 of it is free, and under 64 MiB or 64 inodes. It looks four times a second, and at each save and failure. |
| The job's program or `--cwd` gives an I/O error, or its storage does not answer | The system's error, or no start within a minute. Other jobs run on meanwhile. |
| The job's folder, or anything that its setup script made, is removed while it runs | It is gone. Exit code 0 does not count either. A lost file excuses a failure only if an earlier job left that setup folder whole. |
| Something else removes files from the worker's folder | A file or link dated 1970, which the worker keeps there, is gone. A running setup fails, and running jobs can neither pass nor save. |
| The kernel kills a process for want of memory | The count of the worker's control group has risen; or the machine's has, and the job exits with 137 |
| A process could not be started | `pids.events` of the worker's control group has risen; or the user's tasks, plus the machine's forks since they were counted, reach `ulimit -u` |

The worker then offers only the slots that are in use, and tries more after half a second. That wait doubles, up to 30 s, for as
long as the trouble returns. While it offers none, `squall fleet` shows it as quarantined, with the reason.

A job can cause such trouble itself, so a pass after such a failure is flaky. Its fifth attempt to meet trouble that began while it ran gives a verdict, and the
output names the trouble. If all five were on one machine and there are others, it has up to 16. Once three jobs of a
sweep have ended so in a row on a machine, the rest get one attempt there. A job that has lost its setup's files three times gets a setup folder of its own. A fifth
attempt that lost files, its own or its setup's, passes only if no other job or cleaner can have removed them, and otherwise fails. A disk that was full before the job started counts against it
only if an earlier attempt left it so, by writing at least a quarter of the room that it found.

A worker that cannot watch its jobs for two minutes, as when its work disk hangs, hands them back and exits with 1.

A work folder that a cleaner removes between jobs is made again, and so is a setup folder that has lost any file. Time for which the machine was frozen counts
for one second at most towards any time limit.
