# A delete and a submission made two counts of a queue agree (inherited-23)

Found by a model that read the journal, which had admitted it in [the fix of a single count](lead-queue-count.md). Shown with scripted counts.

**How it showed.** `wait --queue` ends after two counts of the same jobs, all ended. It went by their totals, which a delete and as many submissions leave equal. So it could pass while a job was unfinished.

**Fix.** A count whose jobs have all ended has a `deleteMark`, which rises with each delete in its queue. The command and Python's `wait` compare that too. Equal totals and no delete mean no submission.
The newest ID would not do, since that job can be deleted again between the counts. A partition's count of all its submissions would never hold still beside other queues.

**Tests.** `DecideOnceTest.twoCountsDiffer…`, `VerdictTest.aDeleteAndASubmission…` and Python's `test_wait_ends_only_when…`.

**Cost.** Up to 1,024 counters in a partition's image, which queues share by a hash. A gate counts again if a delete in such a queue falls between its two counts.
