# A Slurm script that printed all the time failed as silent

field-1, found by a model that tried public scripts.

**How it showed.** With `--cwd`, `--silence` and an `#SBATCH --output` or `--error` line, a script that printed twice a second timed out, "as it had neither printed nor saved".

**Cause.** Its streams go straight to those files, and the worker heard only its pipe.

**Fix.** The job's shell keeps the two files open on descriptors 5 and 6, and the script writes through those. The worker reads their offsets in `/proc` (`ScriptStreams`), which only this job's writes move.
So another job that appends to the same file hides no hang, and a shared disk that hangs does not hold up the worker.

**Not chosen.** A line in the job's output whenever a file has grown needs no change of the worker, but clutters every log. To count any command's redirected streams would change what `--silence` means for other jobs.

**Test.** `test_submitters`: `test_a_script_is_silent_only_if_it_writes_nothing_to_its_files_itself`.

**Cost.** A write is noticed at the worker's next look, so such a job can time out some 10 s late, and never early. It needs both a new command and a new worker.
