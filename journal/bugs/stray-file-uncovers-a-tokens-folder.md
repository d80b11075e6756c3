# A stray file uncovered the folder of a worker's token

seams-6, found by a model that tried to break [the fix that hides that folder](token-replaced-under-a-job.md).

**How it showed.** An editor left its swap file beside the token, and later jobs read it.

**Cause.** The worker asked anew for each process whether the folder held only tokens.

**Fix.** It asks once, as it starts.

**Test.** `test_a_tokens_folder_stays_hidden_though_other_files_come`.

**Cost.** Jobs do not see what is put there later.
