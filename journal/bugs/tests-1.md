# tests-1: caps on queues with jobs took the last of the memory

Found by the models that searched 0.2.0 for bugs.

Settings put a queue into every partition, for good. The check for room was skipped if the board knew the queue, as it does one
with a single job, so caps on 1,600 such queues left every submission with 429.

Room is now checked whenever a call would give a queue or a pool its first settings, holds included. Changing or lifting settings
is never refused. Nor are the first settings of a queue with jobs while all settings take under a tenth of the room, since a flood
is just when an operator needs to hold or cap its queue. `MemoryShortageTest` shows both. The cost is a 429 for such a cap or hold
when memory is short.
