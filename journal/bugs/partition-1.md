# partition-1: a release while memory was short stranded other jobs

Found by the models that searched 0.2.0 for bugs.

A batch with two lanes was held, and released while there was no room for one of them, so it was blocked. Its old entry in the
other lane still granted its jobs, which that lane had not counted. The count reached 0 early, and the lane was dropped with the
entries of other batches, whose jobs then stayed queued for good.

`Grants` now drops the entry of a blocked batch, which gets new entries when it is freed. Entries of format 3 grant as they did.
`LaneRoomTest` shows both.

It costs the entry format 4. Lanes that an earlier release has already damaged are not healed: cancel their stranded jobs' queue
and submit them again.
