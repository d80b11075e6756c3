# The copies of one input filled the disk, and every job of a sweep failed

sent-4, found by a model that tried to break [the dated copies of inputs](../input-times.md), which caused it. It was never released.

**How it showed.** With 8 slots, a disk of 260 MB and an input of 40 MB, 16 of 16 sound jobs found no room for 25 MB of scratch. f2ec0117 passed them all.

**Cause.** A copy was made whenever it fitted.

**Fix.** A further copy must leave as much free as the inputs in use take, or half the disk. Otherwise its job is handed back for lack of room, which uses no retry. The first copy needs only its own size.

**Cost.** Such a worker runs fewer jobs than it has slots. Jobs that write more than their inputs take can still fill a disk that one shared copy would have left enough of.

**Test.** `test_copies_of_an_input_leave_room_for_the_jobs_that_read_them`.
