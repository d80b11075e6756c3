# An urgent job is leased first, and its worker picks the victims

## The problem

On a full fleet, priority only waits for the next free slot. To start sooner, something must stop a job and give its slot to the right one. But no server knows
the machines of another, no partition knows which jobs share a machine, and every server sees the same urgent job on its board.

## The options

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A server evicts, and the freed slot is dispatched as usual | Each server evicts for the same job. The job may start elsewhere meanwhile, or lack a permit. The victim may take its own slot back |
| The same, with one server in charge and reservations | It needs an owner, a handover at its death, and a timeout for each reservation |
| The partition picks victims | It would need a table of machines |
| **Grant the lease beyond the machine's free room, and let the worker make room** | |

A grant happens once, and has already passed holds, caps and pools. So there is one eviction for each job that really starts, and the lease is the reservation: it is
renewed, expires and is cancelled like any other. The price is that the job counts as running while its victims save.

Servers still ask each other for their cheapest openings, but only to prefer free room and the least urgent victims. A silent server is left out after 300 ms.

## What we got wrong

**A worker knows a job's priority only as of its grant.** A job that had since been moved up could have been evicted for a less urgent one. Renewals' answers now carry changed priorities,
and the worker renews once before it chooses. If it then has too few victims, it hands the urgent job back and stops nobody.

**Grants arrive in any order.** The simulation found an urgent lease that overtook an ordinary one, saw a free slot and started. The ordinary job then overfilled the machine.
The worker now hands that one back unstarted, which also spares a victim.

**A lease is not a start.** We wrote above that there is one eviction for each job that really starts. But victims went before the job's setup ran. One job with a typo in its setup
stopped 48 jobs on 12 slots in 150 s, since each machine tried it again once it had forgotten the failure.

| Option | Verdict |
|---|---|
| A job that has failed to start no longer preempts | On a full fleet it would not start once it was mended. And each job of a sweep would still evict once |
| Evict ever more rarely for it | The same, but less so |
| **Fetch its inputs and image and run its setup while the victims still run** | Chosen. It stops nobody, and the wait is the same sum in the other order |

The price is that a setup runs beyond the machine's slots and memory for a while. At a team's limit the victims must go before there is a lease, so there the second option is the only one (`FailedStarts`).

## Measured

Three real workers, each on its own server, on a busy host. Times are from the submission to the command's start.

| The victim | Runs | Started after |
|---|---|---|
| Saves at once | 2 | 0.22 to 0.25 s |
| The same, with a server frozen or killed | 3 | 0.17 to 0.26 s |
| Takes 2 s to save | 3 | 2.1 to 2.3 s |
| Never saves and ignores TERM, with `--save-time 3s` | 1 | 4.2 s |

## The rules, as built

- Victims are jobs of lower priority, in any queue, that have a `--checkpoint-signal`. The lowest priority in the fleet goes first, and only as many as
  are needed. None goes if the job would still lack slots, memory or resources, or if a hold, a cap or its pool stops it.
- A victim gets its signal, and TERM once it has answered. A second after its [save time](../docs/jobs.md#saving-on-a-reclaim-warning) it gets KILL. It goes to the head of its line with
  its latest checkpoint, and uses no retry.
- The job's command starts within that save time and 2 s, plus any `--finally` script of a victim. It counts as running from when it is leased to the machine.
- A victim's attempt names the job that it made way for. `squall explain` shows that too, or that there are too few victims.
