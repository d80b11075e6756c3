# The manual said that a copy of any shipped JUnit report is noticed

user-8. Found by a model that tested as a user.

**How it showed.** A job copied a tree with `target/surefire-reports`, ran no test, and passed.

**Cause.** A copy is known only by its `timestamp`, which Surefire 3.5.2 does not write.

**Fix.** Only the manual was mended: it gives the true rule, and names Surefire. Such a job still passes. Equal bytes alone [would fail
sound jobs](copied-report-passes.md).

**Cost.** None.

**Test.** None is new. `test_a_report_that_the_job_copies_anew_is_believed` shows the limit.
