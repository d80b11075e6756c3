# A script whose interpreter was missing was replaced by the next in the PATH

Found by a tester, a model, who read the fix that passes over programs which only the worker can reach.

**How it showed.** With two firmwares' `run-tests` in the PATH and the first one's interpreter gone, the second ran, and the job passed.

**Cause.** That fix took any ENOENT or EACCES of `execve` for a program out of reach.

**Fix.** The child first asks `faccessat` about the file itself, and only that answer moves the search on. It costs one system call for each start.

**Test.** `TroubleTest.aProgramWhoseInterpreterIsMissing…`.

The job's output used to say only "No such file or directory", of a script that was there. It now names the interpreter, or the Windows line end after it (`StartTest`).
