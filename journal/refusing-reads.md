# Reads past capacity are refused, not left unread

## The problem

In `bench/overload.py`, 51,000 to 61,000 reads got neither an answer nor a refusal. The rig's readers send 1,000 a second on each of a few connections, so they count as heavy.
A heavy reader was paused for 0.75 s, then had a ration of refusals for one second, and was then paused again, however little of the ration it had used.
Each pause in a lasting overload also lowered its HTTP/2 limit to 128 calls. Those 128 then all waited in the server, so the client could send no more, and nothing was left to refuse.

## The rule

A reader that stays within its ration keeps it for as long as it is being refused. Only one that spends it is paused again, and has its limit lowered.
The ration is spent only while reads wait over 100 ms, or 512 of them do. So it lapses a second after the overload, and no burst can prolong it.

The first try renewed a ration only while the queue had never been empty. It was dropped on reading: calls that came together expire together, which empties a short queue.

| Servers of 2 cores, one run each | Refused | Neither answered nor refused |
|---|---|---|
| A cold start at x0.5, before | 52,342 | 42,381 |
| After, with bare Netty; and another run | 25,933; 73,005 | 0; 0 |
| After, at x1 on crowded cores: the first 29 s, with a rig that fell behind | | 58,165 |
| The other 56 s of that overload | About 10,000 a second | 0 |

`bench/overload.py` itself was not run again. `poll-storm.toml` ran once, and missed the submissions' p99 in its last window, at 130 ms. The code before had 147.

## Slow entries are not always overload

On nine machines whose entries took 300 ms, reads took 3.4 s while the servers were half idle: their window falls as the square of an entry's time, just when each needs its place for longer.
So while a server's own loops are quick, up to 6,000 reads a second on a loop keep the room that they have been using. This is tested on simulated time only. It [later became 9,000](one-buffer-a-turn.md#reads-that-fell-behind-in-a-slow-spell).

"Quick" first meant that the latest round had taken under 20 ms. On [noisy VMs](nine-servers.md#what-the-runs-showed) the front's loop alone is often held up for longer, so it now means any round of the last second.

## A stuck loop

When one signal of load replaced credit, four cases of `LoadSheddingTest` got another workload, and a stuck loop could swallow 512 reads where it had taken 128.
Now, while one round is under way, a loop begins no more calls than it did in about the half second before, or 192 reads and 256 changes if that is more. Rounds rest for 20 ms after their end, and nothing is counted then.
The bound was first fixed at those numbers. By arithmetic, that held reads back at x2 whenever a round took 60 ms.
The four cases are as they were, and two more bound what a stuck loop swallows.
