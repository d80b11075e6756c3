Found by the models that searched 0.2.0 for bugs.

One flipped bit, met by the first snapshot of a single server that was growing, made it delete the only copy of every partition.

The only copy was judged by how many servers were listed, and a damaged store was deleted at once.

Now the store is renamed aside with the log. A second damage gets another prefix, so it replaces nothing. `Copies` judges from the pulses
whether a group has another voter that may hold it, and `identity` caches the answer, since the memberships are in the damaged store. What
was set aside is deleted only while every group has a leader and a majority of voters that keep up, and then only once the server has caught
up or is short of room. A log without its store is damage too; it used to open as an empty disk.

Tests: `DamageTest`, and `faults/test_failing_disks.py` for putting data back.

Cost: a rebuild keeps two copies on the disk while there is room. `identity` gains a field. Servers that are all damaged at once still wait
for an operator, with their files kept.

At first, voters that kept up were taken as proof enough. But after `remove --lost` or `trust --accept-loss` a group may have gone on without
entries that only the damaged copy has, and that was then deleted. It is now kept, for an operator to delete, if either may have happened.
