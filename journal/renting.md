# One autoscaler divides the jobs among all groups, and plans to the deadline

## The problem

A squeezed zone is the disaster that Squall is for, and nothing replaced its machines from elsewhere. Trials with stand-in clouds also showed:

| Trial | 0.5.0 | Now |
|---|---|---|
| Two autoscalers, and jobs that fill 5 machines | 10 machines | 5 |
| A plain group and one with GPUs, and 12 plain jobs | 6 of each | 6, and none with GPUs |
| Workers cannot reach the store; at most 14 machines | 14 at once, and no job began | 10, the first step |
| 2 of 10 machines come, and then the work ends but for one job | The order stood at 8, and 7 came for nothing | It falls to 1 |
| 400 slot-seconds, due in 8 hours | 10 machines | Not repeated. With `--to-deadline`, 100 jobs of 10 minutes get one machine of 4 slots |
| Every job fails; at most 30 machines | Not tried | 10 |

No real cloud was used for anything below.

## Who rents for a job

`divide` offers the waiting jobs to each group in turn. What a group has no room for goes on to the next ordinary group. What it was asked for and has not delivered goes on to
any group, and stays on order too.

It runs twice at each look. The first pass counts on every order that is not overdue, and says what to rent. The second counts only on machines that have come, and says what to keep.
With one pass, a restarted autoscaler, which knows of no overdue order, would give its whole fallback back. With two, nothing but the budget has to outlive a restart.

**A fallback's running jobs go on counting as demand.** Otherwise nothing waits once the fallback has come, the order for spot falls, and spot never returns. The cluster does not say what
running jobs need, so they count as whole machines of the jobs that the group was last rented for. By busy slots, a machine that is full of memory would seem nearly empty, and be given back and rented again.

For the same reason a fallback is not rented for jobs that only it can run: it would hand them to spot machines that cannot run them.

## When an order has failed

| Rule | Against it |
|---|---|
| The group has been short for the whole boot time | It is short throughout a ramp, and under steady reclaims, though every order is filled in a minute |
| It is below what was ordered a boot time ago | Half a fleet that vanishes counts as failed at once, with no time to replace it |
| Orders wait in line, and each machine that comes fills the oldest | Taken |

The first two were dropped on paper. An order is what the steps would allow, and not what the cloud accepted, so a quota, a dead API and an image that starts no worker all count.
A dry group has only 10 on order, so once one is overdue, all that it was not yet asked for is passed on too.

## What shows that a machine is of use

A worker says how far its jobs have come: none begun, begun, only failed, or saved or passed. A machine earns more when a command begins, and gives that back if it then only fails.

Waiting for a save or a pass before every step was the other choice. But with the longest jobs first, a sweep that does not save would sit at 10 machines for 40 minutes, and at 40 for as long again.
Jobs that hang look just like those, though, and took a group to 40,000 in 11 minutes. So a group stops at 160 until any job has saved or passed. A large sweep that never saves pays for that with one job's length.

We first counted any new machine that had held a lease as wasted when it went. The two that try a failing `--setup` then paused the group for five minutes, and a good sweep waited. Setups are left out again.

## The deadline

The servers already had the model, but gave no forecast until jobs ran. They now say how many slots would end a sweep by any time, and the autoscaler asks for a tenth of the window before the deadline.

- A tenth of the time *left* would be no slack: that plan ends just at the deadline. It is a tenth of the whole window.
- Close to that aim, a second's delay would ask for a huge fleet. So the aim is never nearer than half way to the deadline, and from then on no fallback is given back for being ahead.
- A cloud that gives 700 machines a minute has overdue orders for an hour, and yet needs no fallback. Its joins in the last boot time are counted on, for half the time that is left.
- **Reclaims were first averaged over four boot times.** Simulated, the loss of 113 of 225 machines then looked like a rate, and 152 on-demand machines came where about 115 were needed. It is now the median of the four, and under 135 come.

A large sweep's waiting jobs bear its name. A small one's share their lanes, so its queued jobs are taken off the like ones. Those are read before and after the waiting jobs: any that started
between would pass for jobs with no deadline, and add a machine at every look. Giving every sweep with a deadline its own lanes would be exact, but would change the order of jobs.

## A second autoscaler

Refusing it would break what 0.5.0's manual advised, and a warning alone leaves the bill doubled. So each tells the cluster what it takes and leaves, by a hash of the jobs' needs, and a later one gets
the lesser of "waiting, less what was taken" and "what was left". Both figures are a look old, and either alone could give too much. The servers keep that in memory only.

## The clouds' own documents

| Cloud | What they say | So |
|---|---|---|
| AWS | A lower size stops no protected machine | `grow` refuses to lower a group that is not protected |
| AWS | One wrong ID fails a whole `terminate-instances`, and stopped machines stay known for an hour | Names from `list` are safe |
| Google | A lower size deletes machines in an arbitrary order. The list also has those that do not exist yet, with no status | `list` leaves those out, so they are no longer billed or taken for duds, and a lower size deletes them by name |
| Azure | A lower capacity chooses by zone, fault domain and highest ID | It is lowered only for an empty set. An order there may therefore stand |
| Google, Azure | 2,000 and 1,000 machines in a group | The manual says so. A refused step is halved |

With the real `aws` 2.36 and moto 5.1.22, every call worked but `remove`: moto replaces a machine that is stopped from outside, whatever the size. We could not learn for sure whether AWS ever does.
The script now lifts those machines' protection before it lowers the size, which is the documented way to choose them. On moto the group then empties.

## A fault that the stand-in cloud showed

The cluster lists a vanished machine's worker for a while. Its name was no longer the cloud's, so it passed for a busy worker under a wrong name, which may be on any machine. At Corvane's 50 reclaims a minute there is
always one, so no machine without a worker would ever have been removed. Names that the cloud listed in the last ten minutes are now known to be gone.

## What stays open

While the autoscaler's whole machine is down, nothing keeps a limit. The servers could now be told when the budget ends, and send the workers away, and the test would pass. But the cloud would bill those machines all the same, so we did not.

Each group costs a list of all connected machines at each look: 0.9 MB at 40,000. Forty groups of Azure's would want one call for all.

A restarted autoscaler begins again from a step of 10, even for machines that were booting.

## Figures

Every run of `bench/renting`, in order. All shared a host with a load of 60 to 220 on 32 cores. A second there is a minute of the real release. The dry run said 54 machines and a cost of about 411 each time.

| Case, seed | Spare, s | Bill | Best plan | Rented: spot, on-demand | Note |
|---|---|---|---|---|---|
| calm 7700001 and squeeze 7700002, with 100 machines | | | | | Stopped. Two cores could not carry both, and workers took longer to start than `--boot-time`. The bench was made smaller |
| calm 7700001 | 40 | 428 | | 103, 0 | 36 were reclaimed. Usage gave 411 for jobs and 14 idle |
| squeeze 7700002 | 19 | 895 | 635 | 78, 68 | **Missed.** The cluster stalled for about a minute. No logs were kept, so the cause is not known |
| squeeze 7700003 | 41 | 730 | 637 | 75, 41 | 14.7% over |
| faults 7700004 | -36 | 1,033 | 649 | 81, 88 | **Missed.** Partitions went unanswered for up to 50 s. The bench killed servers without waiting for the last to catch up, and they had heaps of 512 MB |
| faults 7700005 | 48 | 717 | 647 | 76, 39 | With that wait, heaps of 1.5 GB, and two cores to itself. 12 kills |
| limit 7700006 | | 361 of 370 | | 73, 37 | 10 kills |
| return 7700007 | 48 | 589 | 629 | 112, 36 | |
| squeeze 7700008, with half the slack | -5 | 760 | 636 | 78, 40 | **Missed.** One server was slow for 15 s near the end |
| faults 7700009, with half the slack | | | | | **Missed,** and stopped after the deadline. The host's load was 217, and servers were silent again and again |

**Less slack beside a fallback lost.** A tenth of the window is bought at three times the price, which is about 8 of the 14.7%. Half of it should save 4%. But the first stall then made the release late, where a tenth would
have been enough, so "Halve a sweep's slack once it needs a fallback" was reverted.

With real workers, a machine whose jobs ran ten times slower than those of four others was named after 11 s, and replaced after 23.

A dry run of 3 million rows plays them by their kinds, and not one by one. It gave 8,016 machines where the work alone needs 8,009.
