# With `#SBATCH --output`, a failed case passed, `kill 0` failed a sound job, and a secret showed

Found by a model that tested the clients and connectors (connectors-1, connectors-13, connectors-14).

**How it showed.** `--report tap:-` passed a job whose `not ok` was followed by 50 KB, or whose file another task had truncated. A script that ran `kill 0` and exited with 0 failed with 143. A secret 32,000 bytes before the end was stored with only its first letter cut.

**Cause.** A shell stayed above the script, and after its end printed the file's last 32,000 bytes as the job's output.

**Fix.** The script is the job's command. Its streams go through `tee`, which is no child of it and ignores signals, so the worker sees and masks all of this job's output and none of another's. Errors with a file of their own are held, and added at the end: two live copies would cut each other's lines and secrets. A script that names its own output file writes straight to it, since the copy lags. `tap:-` is refused for such a script, and for one that saves checkpoints.

**Not taken.** Having the worker write the files needs a second pipe, blocks its event loop on a shared disk, and would open files as the worker's user.

**Test.** `test_no_directive_for_files_changes_a_verdict_or_hides_output`, `test_a_secret_is_masked_wherever_the_output_is_cut`, and `SbatchTest.aReportOnTheOutputIsRefusedIfTheScriptReadsItsOwnFile`.

**Cost.** One or three more processes a job, and a copy of its errors in `$TMPDIR`. A program that reads the job's file under a name that no visible script shows may miss its last lines for a moment.
