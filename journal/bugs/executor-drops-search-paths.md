# An Executor dropped folders from search paths, so its calls tested the last release

clients-2. Found by a model that tested the clients.

**How it showed.** The program found the candidate, and its call the worker's last release, if a folder of `PATH` was not built yet, if one of `PYTHONPATH` also held `squall`, or if `CLASSPATH` had `lib/*`. So it did after `PATH=$PATH:candidate/bin`.

**Cause.** Only entries that existed on the submitter were sent. And a folder that only the worker had was merged in before some of the program's.

**Fix.** Each path goes whole, and the worker's folders follow, as under `--sbatch` and Snakemake. Only a relative entry is changed, into an absolute one.

**Cost.** This undoes [an earlier fix](call-searched-other-folders.md): a tool that is both in the program's `/usr/bin` and in a folder of the worker's own is now taken from `/usr/bin`, as the program would take it.
No order serves both once the program has a folder after `/usr/bin`. To prefer the worker's, put its folder first in the program's path.

**Test.** `test_a_call_gets_the_whole_of_each_search_path_and_then_the_workers`.
