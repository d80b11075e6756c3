# `--memory` missed a program whose first thread had left

Found by a tester, a model, who ran a program that ends `main` with `pthread_exit`.

**How it showed.** It held 600 MiB under `--memory 100M`, and passed.

**Cause.** `/proc/PID` shows no memory once the first thread is a zombie.

**Fix.** For such a process the worker reads a thread that still runs.

**Test.** `MemoryTest` in `faults/test_worker_verdicts.py`. No cost.
