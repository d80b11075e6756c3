# One Executor changed to other code in mid-run

Found by a model that tested the clients and connectors (connectors-8).

**How it showed.** After an edit and any new import, the same call answered `FAIL` and then `pass`.

**Cause.** Every file was read again whenever the number of modules changed.

**Fix.** A file is read once for each import or reload, which each give the module a new spec. A call keeps the archive of the moment when it was submitted.

**What failed.** The first fix also kept the parts of a package that were not imported for the whole process, so a second executor ran the first checkout. A model that tested it found that (tool-fixes-3). Each executor now reads those for itself.

**Test.** `test_each_executor_ships_the_rest_of_a_package_as_it_finds_it`, and `test_a_call_runs_the_code_that_the_program_would_run_whatever_is_on_disk`, which draws edits, imports and reloads from a seed.

**Cost.** Each `submit` looks at the specs of the program's own modules. A file that changes between its import and the first Executor is still shipped as it then is, as with a spawning process pool.
