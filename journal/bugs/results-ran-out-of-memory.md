# `results` and `export` ran out of memory within the stated limits

surge-1 and surge-2, found by a model that tested the limits.

**How it showed.** Both commands died on 260 jobs of 2,500 outputs each, and JUnit on one job with 190,000 failed cases.

**Cause.** Chunks were bounded by the jobs' size as sent. Lists of files were added only after that, and a job with all its cases was always one chunk.

**Fix.** A job gets its files before it is counted. Cases are laid out a thousand at a time, and a large job is written before the next is taken.

**Test.** `JobWriterTest.neitherListsOfFilesNorFailedCasesMakeAChunkLarge`.

**Cost.** Jobs of over 1 MiB are laid out one at a time. A JUnit report may spread one job's cases over several suites of one name.
