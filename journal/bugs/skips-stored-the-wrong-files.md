# Skips stored the wrong files

tally-2 and tally-3, found by a model that checked a record of clients' requests.

**How it showed.** A suite whose cases were all skipped failed for lack of its `--output`. And a job that failed by skipping after a failure had no kept log and no `--output-on-failure`.

**Cause.** The choice of files had its own test for a skip, by the exit code alone.

**Fix.** It uses what the finally script is told: `JobSite.isSkip`, and the report.

**Tests.** `test_a_suite_that_skips_every_case_needs_no_output` and `test_a_skip_after_a_failure_has_the_files_of_a_failure` in `faults/test_store.py`.

**Cost.** None.
