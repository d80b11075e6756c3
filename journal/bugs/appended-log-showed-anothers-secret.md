# An appended log showed another job's secret

callers-2. Found by a model that tested the clients and connectors.

**How it showed.** Two Slurm scripts appended to one file. The second had no secret, and its recorded output had the first one's in clear.

**Cause.** The end of the file was shown, whoever had written it, and a worker masks only the job's own secrets.

**Fix.** Only what came after the job's start is shown. Jobs may also write at once, so a script with a secret is refused unless its files' names have `%j` or `%A`. The finder's case gets that refusal, and these tests stand for it.

**Test.** `SbatchTest.aSecretGoesToNoFileThatAnotherSubmissionWouldShow`, and `test_no_directive_for_files_changes_a_verdict` in `tools/tests/test_tools.py`.

**Cost.** Such scripts must rename their logs.
