# One Executor changed to other code in mid-run

Found by a model that tested the clients and connectors (connectors-8).

**How it showed.** After an edit and any new import, the same call answered `FAIL` and then `pass`.

**Cause.** Every file was read again whenever the number of modules changed.

**Fix.** A file is read once for each import or reload, which each give the module a new spec. A call keeps the archive of the moment when it was submitted.

**Test.** `test_a_call_runs_the_code_that_the_program_would_run_whatever_is_on_disk`, which draws edits, imports and reloads from a seed.

**Cost.** Each `submit` looks at the specs of the program's own modules. A file that changes between its import and the first Executor is still shipped as it then is, as with a spawning process pool.
