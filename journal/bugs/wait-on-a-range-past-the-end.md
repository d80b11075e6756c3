# `wait SWEEP:3-100` passes on a sweep of 6 jobs: not changed

Found by a tester, a model, who tried odd commands.

A range is a filter, and the verdict is true of the four jobs that it selects, whose count `wait` prints. A range that selects none exits with 2.

To refuse indexes that have no job would break sound uses. A sweep may have gaps, as from `--array 0-10:2`, and a rerun keeps only the indexes that failed.
A script that goes through a sweep by hundreds also ends on a range that is too long. `docs/campaigns.md` now says that a range may have more than the sweep.
