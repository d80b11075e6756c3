# Slurm scripts, Python calls and webhooks

## `--sbatch`

Directives become arguments, and the command line is parsed again. So every check of `submit` holds for them, and nothing is described twice.

Directive lines from 20 public scripts, picked for their variety, were tried with `--dry-run`: nine were accepted as they were. Two were wrong for Slurm too, and one needed two nodes.
Eight were refused only for `--mail-type`, `--qos`, `--exclude`, `--clusters` or `--signal`, which is why there is `--sbatch-ignore`.
They showed what a manual does not: `--out=` and `--mail-typ=`, `--mem=100Mb`, `--tasks-per-node`, `-n 4` for four cores, and comments after values.

Many call `srun` for their one task. With none on the worker, such a script prints "not found" and may pass. So a stand-in is shipped, which kills the job if it is asked for more.
It was first only on `PATH`, which `#!/bin/bash -l` resets, and such a script did pass. Bash now gets it as an exported function too.

`--output` is a plain redirection, and the files' ends are printed afterwards. `tee` was rejected: a background child would hold its pipe open.
Windows line ends are refused, as Slurm refuses them.

## `squall.Executor`

Pickling functions by value needs `cloudpickle` on both sides, and the client has no dependencies. So the executor does as a spawning process pool does, and ships the program's own modules in one archive.

`bench/executor.py`, with three servers and 8 slots on ten shared cores, best and worst of three:

| | Seconds |
|---|---|
| 10 bytes there and back | 1.15 to 4.07 |
| 1 MiB | 1.20 to 1.36 |
| 100 MiB | 1.83 to 2.03 |
| 1,000 calls | 6.8 to 7.7 |
| A million, in 100 chunks | 4.2 to 4.5 |
| One that raises | 2.2 |
| 200 that raise | 5.0 to 12.5 |

A second of each is the time for which a worker holds any exit. A call that raises exits with 1, so it may get second runs. Exiting with 0 would be faster, but would show a queue of failures as green.

## Webhooks

A webhook waits as a dependant does, so spread sweeps, deletes and losses needed no new rule, and nothing polls for an end. Only a sweep with both a webhook and a deadline is polled, for its forecast.

Events and their next tries are in the home partition's store, in a line for each webhook. A cursor on the completion log was rejected: every job would pay for it, and one refused event would block the rest.

Beside 1,000 events for a receiver that never answered, 1,000 more reached a Python receiver over TLS in 8.7 s, each once, on crowded cores.
