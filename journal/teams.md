# Teams

A team with seven queues got 14 of 16 running jobs against a team with one. A cap of two jobs let two wide jobs take every slot.

## A team is kept as a pool is

It is a queue with no jobs of its own, whose policy has a prefix. Its permits count slots. So notices, generations, repairs after a loss,
backups and the broker all serve it as they are. A new prefix is a new generation, since running jobs then change their team.

Prefixes may not nest. With "the longest wins", a change to one team would move jobs out of another, whose permits would need issuing anew too.

On the board a team is one `Rival` in each group, and ranks its own queues. With its share in each queue's rank, every grant would have moved all its queues.

## Wide jobs under a limit

Permits of one slot each can starve a wide job in two ways: narrow jobs take each as it comes back, or two partitions each hold half.
So a team saves up for one wide lane at a time (`WideTurn`). A choice that sticks until the job starts was rejected on paper: two servers could stick to
different lanes, and hold half the permits each for ever. The choice is therefore a function of the board.

Saving for a job that fits no machine left a team with 5.8 of its 8 slots, although such a lane rests between tries. Asking the servers whether any machine
fits (`WideFits`) brought that above 7.

## Leases are not slots in use

The rig showed shares of 25.21% and 74.79% for weights 1 and 3, and we took that for done. Real workers with jobs of a few seconds then missed by far.
A worker frees a slot at once, but reports the result a second later, and leases short jobs ahead. So a job of 0.3 s counted for four times what it used.

The first team's share of `usage`, in percent, on 32 slots of real workers over 45 s, one run each. Equal lengths make jobs end in waves. Varied ones are from half to 1.5 times as long.

| Job lengths, and the right share | 3.1 s and 1.3 s: 50 | 2.3 s and 0.3 s: 25 | Both 2 s: 25 |
|---|---|---|---|
| Equal lengths: by leases | 59.0 | 53.4 | 26.2 |
| Less the mean of unused slots over 5 s | 66.3 | 56.6 | 25.7 |
| And swings damped by 0.9, up to the unused slots | 59.2 | 37.4 | 27.7 |
| Over 20 s, and swings of up to three times that (kept) | 53.1 | 29.2 | 25.6 |
| Varied lengths: the third design | 50.8 | 30.5 | 25.7 |
| Varied lengths: the one kept | 49.9 | 25.3 | 24.9 |

Taking off the unused slots alone made it worse. The count of short jobs swings, and long jobs keep what they gain at each swing. Damping is bounded by the
unused slots, so it does nothing when jobs are long, where an overshoot would last.

On toy machines, damping by 0.97 left one team with 5.6% for 25%. A team that is given nothing has no hints, so its estimate never aged. The board now ages estimates by itself.

## A mean that forgets when a rival comes

That design left two known issues. Jobs that all take the same few seconds missed their share by 3 to 4 points, and a team's first queue got 1 or 2 starts where its
six later ones got 15 or more. Looking for their cause, we found a worse third: beside short jobs, a late queue of hour-long jobs took 27 to 29 of 32 slots, and kept them.

The last two are one fault. The mean still held the time when the first queue had the fleet to itself, and counted that against it. So when a queue or team
gets a backlog, the windows of those that it competes with shrink to a second, and grow again. With many sharers they shrink less, as each gives up little.

The first is the tenth of each swing that was not damped: for jobs of 0.3 s that is ten slots. What a new lease really adds to a mean is the time that it still has to run,
over the window. The damping now follows from that, so it is nearly whole for short jobs and none for long ones.

Toy machines, 32 slots, results withheld for a second. The error is in slots, over eight pairs of job lengths, each with equal and with varied lengths. Each row adds to the one above.

| Design | Error from 15 to 45 s: mean, worst | From 90 to 150 s | Late long jobs, due 16 |
|---|---|---|---|
| As it was | 0.55, 3.07 | 0.76, 2.84 | 29 and 27 |
| Windows shrink when a rival comes | The same | Not run | 27 and 21 |
| Damping by the jobs' length, none in a window's first seconds, and swings of up to ten times the unused slots | 0.36, 1.01 | 0.54, 1.73 | 19 and 18 |
| Half a lease counts, in a window of 60 s | 0.32, 1.07 | 0.10, 0.48 | 18 and 18 |
| The window grows at two thirds of the time (kept) | 0.23, 0.81 | 0.09, 0.41 | 17 and 17 |

- A window of 30 s passed the old test, but its lasting error was up to 1.26 slots. We did not keep it.
- Shrinking only the teams' windows when a team came left its rival's queues with 13 to 29 starts. Their windows must shrink too.
- The test allows 0.16 slots in its first 45 s, which is less than the scatter between pairs of lengths. It passes, but with a growth of three quarters it would miss by 0.34.
- Workers could say at once whose job has ended, and so make the count exact. Only their own server would hear it, and it would add to every message. That was not built.

## Cost

Java samples of two servers under `release-day-short.toml` at x0.25, with its 420 queues in three teams, and a limit on the team of 300 queues:

| Code | Share |
|---|---|
| Usage, while it still scanned, and the estimate of used slots. Only these run without teams | 0.9% |
| Ranking queues within teams, in place of ranking them in their group | 1.5% |
| The broker, reviewing the limited team after every change | 10.2% |
| The same, at most once in as many milliseconds as the team has lines, up to 100 | 3.5% |
