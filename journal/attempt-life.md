# The typed life of an attempt, and one count of strikes

## The problem

Rules for ending an attempt had been added bug by bug. In 0.5.0:

- The worker's `HeldLease` had 36 mutable fields, of which 14 were flags. Why a job was handed back was a lambda that any class could replace.
- The log's `Finish` had seven flags and two verdicts. One method turned any mix of them into a move, with checks of the entry's format among its branches.
- Four separate limits bounded how often a job could be handed back: `losses` in the partition, and `CrashLimit`, `TermLimits` and `Troubles` in the worker. Each read the job's history in its own way.

A stress test found the worst result. After the workers' link to the servers had failed three times, **2 of 32 jobs ran on 32 healthy slots.** Each lost lease had counted against its job, three made a suspect, and a machine ran one suspect at a time, to its end. Killing and restarting all workers three times did the same.

## The types

| | Option | Verdict |
|---|---|---|
| Worker | One sealed type for the whole lease | Not built. The job's processes, what was asked of them, their own end and the lease all move apart. A lost lease may have a job that is being stopped and has already failed. One type would need a case for each mix |
| | **Four sealed types, one for each of those** | Chosen. `HeldLease` now has 8 mutable fields, and none is a flag. Its saves, its command's clock and its reports in flight have small classes of their own. The reason for a hand-back is a fifth type |
| Log | Translate old entries into the new cases | Not built. A worker could send any mix of the old flags, and replay must be exact for all of them |
| | **A new message with a oneof, and the old code kept whole in `OldEndings`** | Chosen. It costs about 220 lines that never change, and the new rule checks no format |

To check the replay, 0.5.0's own code wrote 400 random logs of formats 3, 4, 8, 9 and 10, with the old flags mixed at random. Both releases replayed them, and all 44,067 grants and final jobs were the same. Those jobs had no reports or files.

The public `ReleaseRequest` keeps its flags, since workers of 0.5.0 send them. The front is the one place that turns them into a case.

## One count

A *strike* is an attempt that gave no verdict, for a reason that the job may have caused. The partition counts them, in the column that held `losses`.

The old limits all had one shape. Strong evidence ended a job after five or six attempts, and weak evidence, such as shutdowns at different points or trouble on one machine only, after about sixteen. So each ending is now weighed as nothing, as chance, or as against the job. Chance starts a new count, until the job has had twelve strikes.

| Option | Verdict |
|---|---|
| Weights, such as 5 for a vanished machine and 1 for a weak strike, up to 30 | Not built. Workers of 0.5.0 read `losses` in whole attempts, and stored counts are in that unit. Outages would also have made suspects, only later |
| Let any four strikes make the next doubtful exit stand | Rejected on paper. Four lost machines and then one real shutdown would turn a trapped TERM's exit code 0 into a pass. So an ending stands only after four of its own kind, and a mixed count fails the job by name |
| Reset the count when a checkpoint is accepted, as before | Rejected on paper. A job that saves a timestamp and then fills the disk would never end, which it did in 0.5.0. The count is now reset at the attempt's end, where trouble after progress counts as chance |

**A hole that reading found.** A job's history lists its last twenty attempts. Harmless hand-backs between the strikes pushed those out, so the twelfth never came, and chance excused the job for ever. The last twelve strikes now stay listed, and the model test mixes such hand-backs in.

**What is progress.** Any accepted save was, at first. A model that tried it as a user wrote a job that saves the step it has resumed at, and then kills its worker: it still ran after 36 dead workers, as it had in 0.5.0. A save with the same bytes as the last is now no progress. Nor does it earn another slice: a job whose step outlasted its slice used to begin that step for ever. A job that puts a timestamp in such a save and then kills its machine still never ends, since it looks like one that works on a churning fleet.

**A wrong guess.** At first only progress reset the count. An earlier trial then failed: a job that loses six machines, with a healthy hand-back between each two, had always been spared. Such a hand-back resets the count again, until the twelfth strike.

### Losses that the worker outlived

A worker that hears that its lease ran out now says so, and the loss is struck off. That costs one refused report for each lost lease, and none if the attempt had saved. The other option was to have the partition notice that a whole fleet's leases expire together. But a sweep whose every job reboots its machine looks the same, and so does one poison job on a fleet of one.

Taken literally, "never count" breaks promise 1: a firmware test that takes its machine's network down for a minute would run for ever. So a job that has had 24 leases, and whose listed attempts were all lost with no progress, is forgiven no more. It fails at its thirtieth, as in 0.5.0.

**A wrong first form.** The servers refuse that report as stale, and the worker took the refusal for another lost lease. It sent 2,499 reports in a test's ten simulated seconds.

### Suspects

When all workers were really killed, nobody can say that the jobs were innocent. They have to show it, by running past the point of their strikes.

| Option | Rounds until a machine runs 16 suspects | |
|---|---|---|
| One at a time, to its end (0.5.0) | 16 whole jobs | |
| One at a time, until it is past its strikes | 16 | By arithmetic, 160 s in the stress case, and seven hours if the outages came 25 minutes into the jobs |
| Each cleared suspect earns more places, and nothing else changes | 3 | On paper, an innocent job can share three more deaths with the poison job, and fails with it |
| **The same, but a job with a fourth strike runs alone** | 3 | Chosen. Company costs an innocent job one strike at most |

On real processes, with leases of 5 s and one run each, all 32 jobs now run **2 s** after the third outage of the link, and **27 s** after the third kill of all workers. In the simulation, a poison job among 24 long ones kills six machines wherever it stands in the line, and all 24 pass.

A round still takes as long as the longest earlier attempt. Three kills that each came 25 minutes into jobs with no checkpoints cost about an hour of a nearly idle fleet.

## A starved machine

A test that needs 2 s of CPU timed out after 8 s beside eleven busy loops, and no other machine tried it.

| Option | Verdict |
|---|---|
| The machine's pressure, from `/proc/pressure/cpu` | Not built. It cannot tell a job's own overload from another's, and a hung job that sleeps would be excused |
| Each thread's total wait, read at the timeout | Not built. It misses processes that have exited. A job that overloads its slot for a while and then hangs would look starved on average |
| **Sample the runnable threads sixteen times in the time limit** | Chosen. Each sample compares the cores that they got with the least of their number and the job's slots. A job with no timeout, or one that ends before the first sample, costs nothing |

A job is starved if it lost a third of its time, and at least a second. Those two numbers are a judgement, and not measured: a miss is a false failure, and a wrong finding costs only runs. A row of processes that each live for under 5 ms is not seen.

## A retry avoids its last machine

A hard bar would strand a retry on a fleet of one, and second runs' placements bring priorities that a retry should not have. So the job waits in a lane that names the machine, and that machine leaves the lane to others for half a second, or for 10 s after measured trouble. It takes other work meanwhile. At first every retry waited 10 s, and three tests of jobs that retry beside a full machine missed their limits. A queue with 128 lanes gets no more of these, which bounds the memory when a bad build fails everywhere.

## No room for inputs

A disk that was too full for a job's inputs used to count against the job, which failed at its fifth attempt. An earlier try to excuse it quarantined the whole fleet. Now it is an ending of its own, with no strike and no quarantine, and the job pauses for up to a minute. The worker checks the free space before it fetches, so these attempts do not fill the disk under other jobs. It holds the slot for 2 s, or one such machine would rush through a whole sweep.

## A cancelled attempt's files

A cancel ends the job before its worker knows. So the cancelled lease may upload for an hour of the lease clock, and names its files once, in its last words. The collector's rule that an object which is once unneeded stays so still holds, because that window opens with the cancel and never opens again. The files lie apart from results' files, so no dependant can take them as inputs.
