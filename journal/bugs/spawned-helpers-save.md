# A Python job's spawned helpers saved over its checkpoint

Found by a tester, a model, who ran the suite of [forked-helpers-save](forked-helpers-save.md) with `spawn` and `forkserver`, which is Linux's default from Python 3.14.

**How it showed.** On a reclaim, 3 to 6 of 6 jobs went from step 8 or later back to step 0.

**Cause.** Such a helper imports the main file again. So it loads the checkpoint of that moment, and sets the saving handler anew. Only handlers that were set before a fork were marked as inherited.

**Fix.** If `squall` is imported in the course of that import, nothing is saved until the helper's task starts, and the handlers that are set by then count as inherited.
That also silences a fork server which has imported the main file. To refuse every save in a helper's handler would have lost those of a job that does its work in one `Process`.

**Tests.** `test_spawned_saves.py`.

**Cost.** It rests on two private names of `multiprocessing`, `_inheriting` and `_bootstrap`. A Python that lacks either behaves as before. So does a program that first imports `squall` inside a function.
As with a fork, if only the helper has the current state and both have the handler, the parent's save always wins.

**Closed [by rule](../saves-by-rule.md).** Helpers no longer get the signal, so the client's guard is gone. `test_saver.py` shows it.
