# `up` stopped its servers when a drained worker left

Found by a tester, a model, in 2 runs of 5.

**Cause.** After `fleet drain worker-1 --now`, that worker exits with 0 as soon as it joins. `up` took any exit for a failed start, unless it had happened to see the worker first.

**Fix.** A worker that exits with 0 has left, and `up` says so and goes on. It costs nothing.

**Test.** `LocalFolderTest.upKeepsItsServersWhenDrainedWorkersLeaveAtOnce`.
