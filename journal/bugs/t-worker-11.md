# A program that only root could reach hid the job's own

Found by a tester, a model, who ran a worker with `--job-user`, and a private folder first in its `PATH`.

**How it showed.** Sound jobs failed with "cannot run python3: Permission denied", though a shell in the same job found the next one.

**Cause.** The worker searched with its own rights, and the job's user tried only what it had found.

**Fix.** If that is refused or hidden, the next in the `PATH` is tried, as a shell does. With none left, the first one's error stands.

**Test.** `ProgramsTest` in `faults/test_worker_verdicts.py`. **Cost.** One more start for each such program.
