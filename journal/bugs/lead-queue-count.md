# `wait` passed a queue that always had an unfinished job

A lead of the models that searched 0.2.0 for bugs, which was wrongly dismissed by reading. A tester, a model, then showed it on real processes.

**How it showed.** Each job submitted the next to the same queue before it ended, and the last one failed. Beside 20,000 older submissions, Python's `wait(...).all_succeeded` was true ten times in 35 s.

**Cause.** A count reads partitions at different moments. It read one before the next job came there, and another after the job that submitted it had ended. Python's `wait` went by one count.
The command made a second, but did not compare them, and both can miss.

**Fix.** Both end only after two counts in a row in which all jobs have ended, and which are of the same jobs. A job that was unfinished between the two is either unfinished in the first, or new in the second.
The API's manual says the same for gates on `Count`. The server does not do it for them: under a steady stream of short jobs it might never get two that agree, and `status` must still answer.

A delete and a submission of as many jobs, both between the two counts, would still pass unseen.

The lead's other half does not hold: a sweep's submission is answered only once every partition has its share, which the planted bugs `sweep-answered-early` and `notices-not-awaited` guard.

**Tests.** `VerdictTest.waitOnAQueueEndsOnly…` and Python's `test_wait_ends_only_when…`. Both failed.

**Cost.** One more count at the end of Python's `wait` on a selection.
