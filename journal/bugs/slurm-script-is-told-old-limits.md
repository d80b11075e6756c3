# A Slurm script was told its old memory and time limit

field-11, found by a model that tried public scripts.

**How it showed.** After `update`, or a rerun with more memory, `SLURM_MEM_PER_NODE` and `SLURM_JOB_END_TIME` were as at submission. A script that sizes its heap by them failed again.

**Cause.** The command wrote both into the job when it was submitted.

**Fix.** The worker gives each attempt `SQUALL_MEMORY_MIB` and `SQUALL_TIMEOUT_MS`, and `job.sh` derives Slurm's variables from those. `SLURM_MEM_PER_GPU` is still as submitted.

**Test.** `test_submitters`: `test_a_script_is_told_the_limits_of_its_attempt`.

**Cost.** Two more variables in every job.
