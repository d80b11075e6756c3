# Fewer wake-ups, and a longer beat under strain

## The problem

After [describing jobs](describing-jobs.md) had become cheaper, the callers' side had no large item left. But two surviving servers took 1.2 cores each at x0.25 and 3.1 at x1.5, so about 0.8 core did not depend on the load.
Their threads took 87 turns on a core in each beat of 10 ms, where the path of a call needs about 20.

A replica's loop woke a callers' loop for each partition's answer. That loop then polled its sockets, wrote a few replies, flushed and slept again. The links to peers were woken in the same way.

## What each change gained

Switches took turns of 2 s inside one run of `release-day.toml` at x1.5, on an idle machine, with one server dead. Each row adds to the one before it. The CPU is that of one server's loops, without RocksDB's and the JVM's threads, in two spells of 72 s.

| | % of a core | Turns a second | A submission in the server: p50; p99, ms |
|---|---|---|---|
| As it was, with a beat of 10 ms | 221; 192 | 6,830 | 10; 29 |
| Replicas and the front wake a callers' loop once for a run of tasks | 207; 196 | 6,800 | 9; 30 |
| And each other, the log and the links | 207; 187 | 6,320 | 10; 32 |
| And a resting loop that an answer wakes leaves its sockets alone | 196; 182 | 6,390 | 6; 27 |
| With that, leaders wait 1 ms for a wave, as on the quick beat | 197; 182 | 6,480 | 7; 29 |
| Or instead, a beat of 20 ms | 181; 168 | 5,040 | 8; 31 |

So the first three save 8% together, and the longer beat 8% more. **The times in the last three rows flatter them.** They count from when a loop read the call, and so leave out its wait in the socket, which is half a beat on average.

On five crowded cores at a sixth of that load, the first three saved only 0 to 2%, and the longer beat 10%. With those cores saturated nothing made a difference, since busy loops gather by themselves.

## What was kept

**Busy loops hold their wake-ups back** until they run out of tasks, or for half a millisecond (`WakeUps`). Unlike in the trial, the log is woken at once. Only the first append of a wave asks for that, so a replica's loop that got stuck while it owed
the wake-up would have stopped the log for all the others.

**The beat follows the time of an entry,** from 5 to 20 ms. It doubles once entries take twice as long as it, and halves once they take under 70% of it. A healthy server at x1.5 therefore keeps its 10 ms. One that is short of CPU, as when its host takes cores away,
adds 5 ms to calls that already take over 25. Short jobs never get the longest beat, since their slots would wait for it.

| A fixed beat, in separate short runs at x1.5 | CPU with 3; 2 servers | A submission: p50; usual p99, ms | Jobs refused when cold |
|---|---|---|---|
| 10 ms | 256; 314 | 15; 31 to 46 | 22,000 |
| 25 ms | 227; 258 | 28; 46 to 53 | 108,000 |

A long beat throughout would nearly double the median, so it was not taken. Its bad cold start may have been the host's doing, and was not traced.

With the beat that follows entries, but before the wake-ups were held back, one short run at x2 on a quiet host kept its worst p99 at 91 ms. We did not record which beat it used.
Past capacity, at x0.4 on servers of one core and with both changes, all jobs were accepted in the end and no healthy lease was lost. That too is one run.

## Wrong guesses

- That waking the callers' loops once would be the large part. Not reading the sockets at each answer saved as much as all the rest.
- That waves would pay at this load too. They add a timer, and so as many turns as they save.
