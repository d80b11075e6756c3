# Two attempts at a Snakemake step wrote one output, and the workflow passed

Found by a model that tested the callers (callers-2 and callers-3).

**How it showed.** Snakemake was started again after a hang-up, and passed with an output of `1 2 2 3 3 ...`. After a machine was cut off
from the servers but not from the disk, the retry found the old copy's half-written file, ran nothing, and a failing workflow passed.

**Cause.** Nothing stopped an earlier copy of a step before a later one began, and Snakemake's job takes any output that exists for finished.

**Fix.** [A fence on the shared disk](../snakemake-fence.md), in `_fence.py`.

**Test.** Four in `test_snakemake.py`, from `test_a_new_attempt_kills_the_copy_of_an_earlier_one_which_cleans_nothing_up` on.

**Cost.** A small Python process beside each step, which opens one file four times a second. A retry after a lost machine waits 10 s.
A copy that was still alive costs one of the six tries.

**Still open.** A whole machine that is frozen, and wakes after the retry has *ended*, runs its step for up to a quarter of a second.
What that appends stays: `test_a_copy_that_wakes_after_the_retry_has_passed_leaves_its_output_alone` is expected to fail. No process
can act before the frozen one does. Only outputs under a name of each attempt's own would mend it, and Snakemake's rules choose the names.
