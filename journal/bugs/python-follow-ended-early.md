# Python's `as_ended` stopped early after a loss, and `follow` looked idle while behind

Found by a model that tested the clients (clients-4, clients-9).

**How it showed.** After an accepted loss, `as_ended` yielded one job twice and never the failed one. On a huge queue, empty pages came before a failure that had already ended.

**Cause.** One counted jobs without telling them apart. The other dropped the reply's `behind`.

**Fix.** A job that ends again raises `ConflictError`, since earlier answers may be void too. An empty page that is behind is not yielded.

**Test.** `test_a_job_that_ends_twice_does_not_stand_in_for_the_last`, `test_follow_is_not_idle_while_it_is_behind`.

**Cost.** A bit for each job.
