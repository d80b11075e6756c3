# Scripts still tested the default build, by reads that no check knew

Leads of the models that tested the connectors, shown by the model that mended them.

**How it showed.** Each of these failed where it was submitted, and passed as a job.

- A Slurm script or a Snakemake rule read a variable by `[[ FW -eq 0 ]]`, `${!v}`, `${a[FW]}`, `env | grep` or `envsubst`.
- A rule or a Python call started a program that `PYTHONPATH` or `PATH` chose.
- A Python call ran a script that read `$FW`.
- After `id=$SLURM_JOB_ID`, `$((id % 4))` was 0 in every task, as it was in awk.

**Cause.** The checks listed the ways to read a variable, and there is no end to those. Only Slurm's jobs got the search paths. `SLURM_JOB_ID` was no number.

**Fix.** A name that stands bare, or the start or end of one, counts as a read, whatever is then done with it. So does `$NAME` in any text file that is named. All three connectors pass the search paths on. A call's runner reads what each process is given, with Snakemake's reader. `SLURM_JOB_ID` is a number.

**Tests.** `SbatchTest.aVariableThatIsSetHereAndReadThereIsNotDropped` and `aVariableWhoseNameIsPutTogetherIsNotDropped`, `test_snakemake.py`, `test_a_calls_processes_test_what_the_programs_would_or_name_what_they_lack`, and the array in `tools/tests/test_tools.py`.

**Cost.** `run --level DEBUG` is refused while `DEBUG` is set. An executor stores the names of its program's variables, and the folders of its search paths. A log that is named by `%j` no longer shows Squall's ID.

**Still open.** A compiled program's reads, and a name that comes wholly from data, go unseen: `SbatchTest.aVariableThatOnlyACompiledProgramReadsIsNotDropped`. No fix was built, for these reasons. The program may exist only on the workers, so no check at submission can read it, and a worker cannot see `getenv`, which is no system call. To refuse whenever any variable is left out would refuse everyone. To pass them all, as Slurm does, would store each user's keys and tokens in the cluster, its exports and its backups.

A model that tested the connectors found that Snakemake's check also missed make's `FW ?= old` and Perl's `$ENV{FW}` (courier-8). Both now count: `test_a_default_of_make_and_a_read_of_perl_count`. It still misses a script that a wildcard or a configuration names (`test_a_script_that_a_wildcard_names_is_read`), and make's `$(FW)` with no default, for which there was no time.

**Closed by rule.** Nothing is scanned any more: [the user chooses](../chosen-variables.md).
