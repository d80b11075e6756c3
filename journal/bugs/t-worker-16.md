# A save from before the signal was taken for its answer

Found by a tester, a model, who stopped a worker whose jobs saved every 50 ms, and needed 2 s for their last save.

**How it showed.** Each got TERM in the middle of that save.

**Cause.** Saves are passed on up to 0.3 s late, and the first to arrive after the request stopped the job.

**Fix.** Saves are numbered as they are made, and only one that follows the request stops the job. A periodic save that ends just after the signal still looks like its answer.

**Test.** `faults/test_worker_saves.py`. No cost.

**Open in part.** On a busy machine the tester's case still lost the last save of 1 and 3 jobs of 8, where it had lost all. `faults/test_worker_answers.py` shows the cause. Left to try: number the saves
when the signal is sent and not when it is decided on, and count one as the answer only if its file was made after that.
