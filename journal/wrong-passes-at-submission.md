# Wrong passes that begin at submission

Each of these was shown on a real cluster of 0.3.0, and each ended in a green gate:

- `rerun --set firmware=4.3` kept a setup that fetched 4.2.
- A script with `#SBATCH --array=0-2` became one job.
- `${boards[$SLURM_ARRAY_TASK_ID]}` tested the first board four times.
- With Windows line ends, `set -e` failed, and the script went on past its failing step.

The servers now refuse all four, so every client gets the rule. `JobScripts` is in `api` so that `--dry-run` can use it too.

## Reruns

| Option | Why not |
|---|---|
| Look for the old value in the setup | `./fetch-latest.sh` does not name it |
| Refuse if anything is kept | Nearly every sweep ships a script. `--reuse` would become a habit. |
| Refuse only a setup | `--file fw.bin`, `--cwd /builds/4.2` and a column that is only a label fail in the same way |

So `KeptInputs` refuses what it cannot see into, and a column that nothing is seen to use. A script that uses the column and also has the old path written in it gets through.

Being able to replace a setup opened the reverse fault: with no `--set`, a pass on the new build would have cleared a failure of the old. So a replacement needs `--set`.
That was not enough: `--set firmware=4.2 --file fw.bin` named the old value, and the gate went from two failures to "2 succeeded (2 flaky)". So did a second rerun that set the value back.
A refusal would have to compare every row with every other rerun. Instead `Fold` takes runs with another setup or other files for other tests.

A setup or files that were given again unchanged also counted as replaced, though workers then use the old setup's cached folder. `KeptInputs` now compares them.

## Scripts

- Setting other schedulers' variables for every job would tell MPI and workflow tools that they run under Slurm. Converting line ends would change users' files. Both were dropped for a refusal.
- Taking any `NAME=` as setting the variable is wrong: real scripts log `echo NAME=$NAME`, and default with `${NAME:=0}`. Only a value from an argument or from Squall's own variables counts.
- An argument counts only if the script gets one: `${1:-$SLURM_ARRAY_TASK_ID}` was first accepted without. A fallback serves only its own line, and `NAME={i}` only in a command, since in Python it is a line of a log.
- The index was not enough: with no `SLURM_ARRAY_TASK_COUNT`, a script takes a wrong share of the tests. Counts and bounds are now refused too.
- A sound `if` over several schedulers' variables was refused. It now passes if each use of the other's variable has a twin that uses Squall's.
  To accept any `if` that mentions `SQUALL_INDEX` would pass one that only names a log by it. A loop over variables' names is still refused.
- The right to execute does not mark a script, since files on a Windows drive all have it. Nor are line ends a fault in `python3 a.py`.
- Splitting statements with a regular expression took 430 µs for a script of 2 KB on a busy machine, more than the rest of a submission. Splitting by characters takes 80 µs, and a plain command 0.3 µs.
- It is no shell parser. It misses a script with no `#!` and no usual ending that is run through a variable, and any script that is not shipped.

## Empty folders

They were first shipped as files with a mark. A worker of 0.3.0 passed over the mark, and silently made an empty file, so even the job's own `mkdir -p` failed.
They now have a list of their own. Such a worker leaves them out, as its release always did.

## Deleting after an export

`delete --queue` took a sweep that came after `export --queue`. The export's time is no safe bound: it is from the client's clock, and says nothing of filters or unfinished jobs.
So `delete --from FILE` names each exported submission, at one call each. A queue's delete, which goes by slices, now needs an age.

Servers of 0.3.0 pass over that field, except in JSON: `delete --queue q --older-than 30d` took a sweep that was a second old. They also kept the old setup for `rerun --setup`.
Those two commands now first ask for the servers' `apiLevel`. The version would not do, as a build between releases carries the last one's.
