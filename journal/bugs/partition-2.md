# partition-2: after a partition went back, pools had the wrong size and dependants never started

Found by the models that searched 0.2.0 for bugs.

A delivered notice is never repeated. When `remove --lost` took one partition back, permits that had moved were doubled or gone,
and questions about prerequisites, or their answers, were forgotten.

A parcel now names the notice before it. If that is not the last that its addressee heard, one of the two has gone back, and all
partitions are told; the greetings of [hosts-1](hosts-1.md) see to it that a parcel goes each way. `Repairs` then has partition 0
issue the brake and every policy with new permits, lift those that it has lost, and has every dependant ask again. Rounds count
each partition once, so a late answer cannot stand for another's. Repairing at every branch was rejected: after a plain reboot it
would void all permits, and stop every pool while any partition is down. `LostNoticesTest` shows each, and that a reboot changes
nothing.

It costs the entry format 4.

A spread sweep of which a partition had lost its part, or its home the whole, was 404 while its other jobs ran, and could not be deleted.
In a repair, its home and each other partition now tell one another that they hold it, and `LostSweeps` mends what differs:

| What was lost | What follows |
|---|---|
| A part, or the home's | It is made again from another's header, with its jobs cancelled. To run them could undo a cancel or a hold, and their rows may be gone |
| Its files, with the home's part | The rest is cancelled too, and it cannot be rerun |
| A delete | It is carried out again |
| The end of a wait for `after` | The part asks its prerequisites itself. A tester, a model, found this too: 320 jobs of a sweep stayed queued for ever |
| A count of failures, or the cancel for too many | It is sent again |

Each partition now keeps the bitmap of a spread rerun's indexes. One that was submitted in a format up to 3 has none, so its part is made again with every job that it may have had.
A part that survives but has lost a cancel, a hold or a priority stays without it, as any other job of that partition does.

A server could also keep the lanes of the lost history, if the new one had passed their version before it asked. Hints now name
their branch, and a board that meets another asks for everything. See `BoardTest`.

What a lost part of a rerun did to verdicts is in [pass-over-a-lost-rerun](pass-over-a-lost-rerun.md).

A queue's delete now needs an age, which the first reproduction lacked where it cleared its probes. With that added, it held in 9 runs of 10.

In the other, on a crowded machine, a pool of 2 gave 4 leases. That run was not traced, but `LostNoticesTest` showed the same 4 leases in the time before the repair.
To grant nothing until the greetings are answered would stop pools after a plain reboot while any partition is down, so this first stayed open.
But a roll call already says whether its leader rests on `remove --lost` or `trust`. Only then does the partition forfeit its permits, and call for the repair itself.
