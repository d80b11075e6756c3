# A suite passed because its neighbour kept emptying their setup folder

Found by a tester, a model, who ran four jobs with one setup, of which one removed the setup's files.

**How it showed.** All were handed back together and started together, five times. At the fifth, two failing suites that had found no tests were recorded as passed.

**Cause.** `Troubles` took the fifth attempt's exit for a verdict, even an exit code of 0 from a job whose files were gone.

**Fix.** After three such attempts a job gets a setup folder of its own, so bystanders come to their true verdicts. A pass with lost files stands only if the job alone can have removed
them: the folder was its own, and no cleaner's trace shows. Any other becomes a failure that says why. Failing all of them was rejected, since jobs that consume a file of their setup have always passed.

**Tests.** `faults/test_worker_setups.py` and `VerdictsTest.aPassWithoutItsFiles…`.

**Cost.** Up to two more runs of the setup script for each such job. A sound job fails if a cleaner meets five of its attempts.
