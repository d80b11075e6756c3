# Usage

Usage summed from an export was 58 slot-seconds of a true 106, since a job keeps 20 attempts. `delete` erased it too.

An attempt is charged by the entry that ends it, behind the fence, so that happens once. The question was how to count those that still run.

| Design | Verdict |
|---|---|
| Running slots times the lease clock | Free, but a lost attempt is charged for a whole lease after its machine went, or else usage must go down again |
| Charge at each renewal | Exact, but a renewal touches neither its batch nor its queue today, and there are 200,000 a second |
| Scan the running jobs now and then, up to their last renewals | Built first. It took 0.8% of the Java samples, but stopped every replica for 15 to 21 ms at x1.3, all at once |
| Running slots times the lease clock of a lease ago, less the sum of their starts | Kept. No walk, and it charges no time that a lost machine may not have run. It lags by 30 to 40 s |

A queue remembers only the sum that its running attempts have been charged. An end uses that up first, and the next reading restores it.

Periods are kept by their count. Pruning by age would let one jump of a wall clock erase a year.

Ticks did not carry the lease's length. So a lost attempt's `least_run_ms` ran to its expiry, and not to its last renewal. The partition's own tests had put the length in every entry.

`scenarios/teams.toml` kills a server and then a zone. The servers charged 87,642 and 211,270 slot-seconds where the rig counted 87,509 and 210,821: 0.15% and 0.21% more.

A lost attempt was then charged for half a renewal's interval beyond its last one, taken as a twelfth of the lease. But a small fleet renews every second, and a partition cannot
tell. Eleven jobs on a machine that was killed had run for 140 slot-seconds, and were charged 166. With all servers down for 15 s before the expiry, it was 159 for 142, so neither
the wait for the expiry nor the outage was charged. A lost attempt now counts until its last renewal. In a large fleet that is 2.5 s too little on average, but it is never time that nobody saw.

## Cost, sweeps and submitters

An attempt must be priced as its own machine, which may be gone by the time that it ends. So a grant carries the price of a slot, and the started job keeps it in 40 spare bits.

| Question | Choice, and why |
|---|---|
| One table by queue, sweep and submitter together, or three | Three. In one, many small sweeps would push the queues' names out of the bounded table. And the new two can start at the upgrade with no conversion, while the old one replays by its own rules |
| Doubles or whole numbers | Running sums are whole: replicas rebuild them in different orders after a restart, and doubles would then differ. Filed totals are doubles, as millionths times milliseconds overflow at a cost of 2.5 million |
| Idle cost from sampling free slots, or as the rest | The rest: connected machines' price, less the rows, less what running attempts have yet to be charged. The bill then adds up. Samples would be noisy, and servers take the highest count that they hear, which would ratchet noise upwards. That was reasoned, and not tried |

An attempt now costs two look-ups by its batch's number at each end, and some additions in three accounts, in place of look-ups by its queue's name. That was not measured by itself.

A sweep's cost was the first double directly in a `Sweep`. The walk that hides variables from a limited token knew no fields of a fixed size, so about one such read in three failed. Only the test in a browser showed it.
