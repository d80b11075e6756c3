# The close of an earlier save was taken for the signal's answer

Found by a tester, a model, who stopped a worker whose jobs keep each renamed save open until the next.

**How it showed.** Each job got TERM while its last save was open, and resumed from the one before.

**Cause.** The close of a renamed file was numbered as a new save, so one that followed the checkpoint signal stopped the job.

**Fix.** Such a save keeps the number of its rename.

**Test.** `faults/test_worker_saves.py`, `test_the_close_of_an_earlier_save…`. **Cost.** A job that answers only by that close, and does not exit, uses all its save time.
