# Calls that were unsent at the program's end never ran

Found by a model that tested the clients and connectors (connectors-7).

**How it showed.** After `shutdown(wait=False)`, 0 of 10 calls ran, and the program exited with 0 in silence.

**Cause.** By the time of `atexit`, Python has removed the script's `__file__`, and thread pools, which transfers use, take no work.

**Fix.** The sources are read early. The wait moved to the hook that the standard library's own pools use, ahead of theirs. Plain threads would not do, as newer Pythons start none in `atexit`. A call that fails after the end is logged.

**Test.** `test_calls_that_are_unsent_at_the_programs_end_still_run`.

**Cost.** That hook, `threading._register_atexit`, is not public.
