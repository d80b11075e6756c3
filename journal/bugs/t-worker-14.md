# Counting one job's memory stretched the time limits of all

Found by a tester, a model, who ran a job of 2 GiB with 200 forked children under `--memory`.

**How it showed.** Beside it, `sleep 20` passed with `--timeout 10s`, and another job lost its last save.

**Cause.** Each exact count took seconds on the event loop, whose clock takes a gap of over a second for a freeze.

**Fix.** Two threads of their own do the counts, one at a time for each job, which then rests for as long as its count took.

**Test.** `MemoryTest` in `faults/test_worker_verdicts.py`, with a slow `/proc`. **Cost.** Two threads. A job whose count takes seconds is checked that much less often.
