# On a busy machine the checkpoint signal still killed bash wrappers

Found by a tester, a model, who stopped a worker whose busy jobs outnumbered its cores, each behind a wrapper of 400 lines with a trap on `EXIT`.

**How it showed.** About half the wrappers were signalled, their traps removed the scratch files, and the last saves were lost.

**Cause.** The worker gave itself 0.5 s to read all scripts, parsed each anew for every shell and subshell, and after that time spared nobody.

**Fix.** It waits for up to 4 s, or half the job's save time, and parses each script once.

**Test.** `faults/test_worker_saves.py`, `test_a_wrapper_is_spared…`.

**Cost.** A job whose script is on dead storage gets its signal that much later. Up to 16 scripts stay in memory.
