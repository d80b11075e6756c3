# Reads past capacity are refused, not left unread

## The problem

In `bench/overload.py`, 51,000 to 61,000 reads got neither an answer nor a refusal. The rig's readers send 1,000 a second on each of a few connections, so they count as heavy.
A heavy reader was paused for 0.75 s, then had a ration of refusals for one second, and was then paused again, however little of the ration it had used.
Each pause in a lasting overload also lowered its HTTP/2 limit to 128 calls. Those 128 then all waited in the server, so the client could send no more, and nothing was left to refuse.

## The rule

A reader that stays within its ration keeps it for as long as it is being refused. Only one that spends it is paused again, and has its limit lowered.
The ration is spent only while reads wait over 100 ms, or 512 of them do. So it lapses a second after the overload, and no burst can prolong it.

The first try renewed a ration only while the queue had never been empty. It was dropped on reading: calls that came together expire together, which empties a short queue.

## A stuck loop

When one signal of load replaced credit, four cases of `LoadSheddingTest` got another workload, and a stuck loop could swallow 512 reads where it had taken 128.
Now at most 192 reads and 256 changes begin on a loop while one round is under way. Rounds rest for 20 ms after their end, and nothing is counted then, so this caps no throughput.
The four cases are as they were, and two more bound what a stuck loop swallows.
