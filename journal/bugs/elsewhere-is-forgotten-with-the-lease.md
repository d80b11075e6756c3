# After `requeue --elsewhere`, a job returns to a machine that froze past its lease

**Open.** verdicts-18, found by a model that tested verdicts. No fix has been tried yet.

**Cause,** from reading. `Endings.judge` applies the order only to a hand-back, a slice and a move.

**Direction.** Avoid the machine after every ending that queues the job.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
