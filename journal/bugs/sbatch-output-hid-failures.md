# With `#SBATCH --output`, a failed case passed, `kill 0` failed a sound job, and a secret showed

Found by a model that tested the clients and connectors (connectors-1, connectors-13, connectors-14).

**How it showed.** `--report tap:-` passed a job whose `not ok` was followed by 50 KB, or whose file another task had truncated. A script that ran `kill 0` and exited with 0 failed with 143. A secret 32,000 bytes before the end was stored with only its first letter cut.

**Cause.** A shell stayed above the script, and after its end printed the file's last 32,000 bytes as the job's output.

**Fix.** No verdict rests on that copy: `tap:-` is refused beside a written file, which other tasks, or a `> /dev/stderr` in the script, may truncate. The shell above the script ignores signals, and resets them for the script. A job with secrets or a kept log gets all that was written, so nothing is cut before it is masked.

**What failed.** The first fix sent the streams through `tee`, so that `tap:-` could work. A model that tested it found two false passes (tool-fixes-1, tool-fixes-2). `tee` hid a full disk from the script. And 42 of 200 tasks that searched their own log missed its last line, under a name that a check of the script's text did not know. A copy by the worker would lag in the same way.

**Test.** `test_no_directive_for_files_changes_a_verdict`, `test_a_secret_is_masked_wherever_the_output_is_cut`, and `SbatchTest.aReportOnTheOutputIsRefusedIfThatGoesToAFile`.

**Cost.** Such a job needs `tap:FILE`. With a file that several tasks share, a job's output may show another's text.
