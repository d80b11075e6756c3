# partition-2: after a partition went back, pools had the wrong size and dependants never started

A delivered notice is never repeated. When `remove --lost` took one partition back, permits that had moved were doubled or gone,
and questions about prerequisites, or their answers, were forgotten.

A parcel now names the notice before it. If that is not the last that its addressee heard, one of the two has gone back, and all
partitions are told; the greetings of [hosts-1](hosts-1.md) see to it that a parcel goes each way. `Repairs` then has partition 0
issue the brake and every policy with new permits, lift those that it has lost, and has every dependant ask again. Rounds count
each partition once, so a late answer cannot stand for another's. Repairing at every branch was rejected: after a plain reboot it
would void all permits, and stop every pool while any partition is down. `LostNoticesTest` shows each, and that a reboot changes
nothing.

It costs the entry format 4. Until the repair, a tick for every 20 policies, a pool may still grant from doubled permits.

Open: a spread sweep of which a partition has lost its part, or its home the whole. It is then 404 while its other jobs run.
Installing a part again needs its rows, which may be lost too, and every action since.

A server could also keep the lanes of the lost history, if the new one had passed their version before it asked. Hints now name
their branch, and a board that meets another asks for everything. See `BoardTest`.
