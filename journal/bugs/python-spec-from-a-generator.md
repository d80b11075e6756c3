# A `JobSpec` made from a generator lost its dependencies at the second submit

Found by a tester, a model, who tried odd calls of the Python client.

**How it showed.** With `after=(... for ...)`, the second job of the same spec waited for nothing.

**Cause.** Each submit read the generator, and the first used it up. So it was for `command`, `secrets`, `retry_on` and `skip_on`.

**Fix.** The spec reads an iterator into a list when it is made. It costs nothing.

**Test.** `test_a_job_made_from_generators_is_the_same_each_time_it_is_sent`.
