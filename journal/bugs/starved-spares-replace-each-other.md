# Starved spares replaced each other for ever

A lead from testing, reproduced by the model that then fixed it.

**How it showed.** One of three servers died, and four spares waited. Each got a twenty-fifth of its time between its admission and its start. In seven minutes 13 were admitted, and none served.

**Cause.** A spare's 15 s of silence count from its admission. One that needs longer to start loses its place, becomes a spare again, and takes that of the next.

**Fix.** A spare gets 15 s more for each in a row that lost the place before it was heard, up to five minutes (`Newcomers`). The same case then healed with its sixth spare, after 311 s.

**Not chosen.** A longer wait for every spare would delay healing when one dies as it starts, and only move the limit.

**Test.** `HealingTest.sparesThatAreSlowToStartDoNotReplaceEachOtherForEver`.

**Cost.** After several spares that never came up, the next such keeps a sound one waiting for longer. Each server counts for itself, and starts over when it restarts.
Healing still takes long if starts do: on a busier core they took four minutes, and five rounds were not enough.
