# Trouble on the machine erased a failed case

stoker-1. Found by a model that tested the worker's fixes.

**How it showed.** A case truly failed, and then the disk was full for a second, or a cleaner took a log. The next attempt skipped that case, and passed.

**Cause.** An attempt that was handed back for trouble carried no failed cases, and servers took them only with a plain release.

**Fix.** It carries them, and a later attempt must pass them. A report that is only missing or cut short asks for nothing more than before.

**Test.** `test_worker_verdicts`: `test_a_skip_clears_no_case_that_had_failed_before_the_disk_was_full`.

**Cost.** Cases that the trouble itself failed are owed too. So the pass is flaky, and a suite that lists a case only when it fails cannot pass.
