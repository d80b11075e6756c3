# A truncated program was handed back for ever

Found by the models that searched 0.2.0 for bugs.

`execve` says EIO for a program that ends before its loader's name. The worker took every EIO for the machine's fault, which never
counts against a job, and each machine that got the job stopped taking others.

EIO from `execve` or `chdir` is now trouble that the job may have caused. Like a full disk, it gives a verdict at the fifth attempt, and
the output says why. Shortages that no job can cause, such as descriptors, still count against none: those jobs must wait for a sound machine.

Shown by `TroubleTest.aProgramThatWasCutShort...` and `faults/test_worker_verdicts.py`. Cost: on a fleet's only machine, a disk that
fails every read of a program now fails its jobs.
