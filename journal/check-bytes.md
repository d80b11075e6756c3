# Files are checked by their bytes

## The problem

With Windows line ends, `set -e` fails and a script goes on to pass. A script that reads `$SGE_TASK_ID` tests the first board in every job.
To refuse those without refusing data, the submitter traced which files a job would run: through `cd`, variables, loops, rows and other scripts.
That took about 1,100 lines in Java, and a protocol of several rounds for Python. It still missed `cat a | bash`, `find -exec` and `xargs`, and it had to stop after 200 scripts.

## Options

| Option | Result |
|---|---|
| Trace more | What a shell will run is undecidable, and each miss is a false pass |
| Check only the main script, as Slurm does | It misses every helper |
| Convert line ends | It changes users' files |
| **Check every text file, unless the user excuses it** | Chosen. A miss is now a refusal with a remedy |

A rough scan refused 2 of 105 installed source trees, for 17 of 27,441 files. Data from Windows will fare worse, so the excuse takes a glob: one for
the whole input would excuse its scripts along with its tables. The table of `--each` and the script of `--sbatch` need no excuse, since the command has read them itself.

Directives such as `#SBATCH` are still refused too. `--export=FW=4.3` that nothing obeys is as wrong as a missing index.

## What counts as text

Git's rule, no NUL in the first 8,000 bytes, would refuse about one in 1,300 random vectors of 64 bytes, so an input of 20,000 nearly always.
Any control character but those of layout makes a file binary here, unless it begins with `#!` or is UTF-16. Of 20,000 random vectors none was then refused.

Only the first 1 MiB of a file is read. That is the most that `--file` takes, and it bounds the cost for an input of terabytes.

A command cannot be sent as it is, so its comments and its fallbacks to `$SQUALL_INDEX` are still spared.

## One rule for all clients

The Python client only finds the files that might be refused, and sends those to the servers, which run the command's code. Sound inputs cost no call.
