# An earlier copy of `os.environ` put the submitter's keys in exports

clients-6. Found by a model that tested the clients.

**How it showed.** A library set one variable between `os.environ.copy()` and the making of an Executor. Every entry then became a named variable: the export held a key, nothing warned, and the call got the submitter's `HOME`.

**Cause.** A mapping counted as a copy only if it had every name that `os.environ` has now.

**Fix.** It counts if it has most of them, or one that only a shell sets, such as `SHLVL`. The calls get only what is in the mapping either way. We did not treat each unchanged entry as inherited,
since `env={"FW": os.environ["FW"]}` would then vanish from exports, and a `HOME` that is named on purpose would be dropped.

**What is left.** A copy that was filtered down to a few entries is a list of named variables, as is an entry whose value the program has changed since the copy.

**Test.** `test_a_call_has_the_scripts_arguments_and_the_chosen_variables`.
