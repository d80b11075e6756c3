# A Python job's forked helpers saved over its checkpoint

Found by a tester, a model, whose suite saved in its USR1 handler and used `multiprocessing.Pool`.

**How it showed.** On a reclaim, 11 of 12 jobs went from step 8 back to step 0.

**Cause.** The signal goes to each process that has a handler, and a fork inherits both the handler and the state of that moment. The last rename won.

**Fix.** `save_checkpoint` does nothing in a handler that a child inherited. At first that held only while the parent lived, and a tester, a model, lost saves when the parent answered TERM first. The worker could have spared forked children, but it cannot tell an inherited handler from a child's own,
or one that saves from one that sets a flag, and those jobs work today.

**Tests.** `test_forked_saves.py`.

**Cost.** If only the child has the current state and both have the saving handler, the parent's save now always wins, where it was a race. A program that writes the file itself must check its process ID, as `docs/jobs.md` says.

**Closed [by rule](../saves-by-rule.md).** Helpers no longer get the signal, so the client's guard is gone. `test_saver.py` shows it.
