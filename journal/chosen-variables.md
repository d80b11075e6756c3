# The user chooses which variables travel

## The problem

`FW=candidate sbatch job.sh` tests the candidate under Slurm, which passes on the whole environment. Squall stores a job's variables where
the queue's other submitters can read them, so it passed on only named ones. The script then took its default, and passed.

Three releases tried to find the variables that a job would read: a data-flow walk over shell scripts, regular expressions for
Snakefiles and Makefiles, and audit hooks inside Python calls. That came to about 870 lines. Every review found another way to read a variable:
a compiled program, a name that comes from data, a script that a wildcard names, `$(FW)` in a Makefile. No list of such ways can be complete.

## Options

| Option | Result |
|---|---|
| Go on scanning | Three known false passes were left, and one is undecidable: a compiled program |
| Pass all by default, as Slurm and LSF do | It stores cloud keys and tokens without a word |
| Pass none by default | It tests the default build without a word |
| **Refuse until the user chooses** | Chosen. It costs each user one line, once |

The choice is Slurm's own `--export` and `SBATCH_EXPORT`, with Slurm's precedence, so there is nothing new to learn. One point differs.
In Slurm the variable replaces a script's `#SBATCH --export=FW=candidate` whole. We tell users to set it for good, so that would drop
`FW` in silence, and the directive's names are kept. At first a directive's `ALL` was still dropped, and a tester's script passed on its default build.
Obeying it would store keys that the user chose to keep back, so that disagreement is refused.

Snakemake's `--envvars` does not count as a choice. A Snakefile may declare one token that way, and still read others.

Snakemake and the `Executor` pass on search paths whatever the choice. Those hold no keys, and programs that already gave `env=` would otherwise have
lost their `PATH` without any refusal.

## Where inherited values live

They must stay out of a key's digest, since a shell's variables differ from one login to the next, and out of exports.

| Place | Why not |
|---|---|
| The job's `env` | It is in the digest, in every lease and in every listed job |
| A new map in `Files`, which the worker applies | A worker of 0.5.0 would ignore it and test the default build, so it needs an ability and a field in every shape |
| **A shipped file with a mark, which the connector's own wrapper reads** | Chosen. It is stored once for each submission, any worker runs it, and it takes the path that files' times already had past the digest |

The cost is that `FW=b` under the key of `FW=a` gets the first ID. A named variable is in the digest, so the manual says to name what is tested.
The choice itself was at first in no digest either, so `ALL` under the key of `NONE` got the ID of a job that had tested the default. The wrapper's command now states it.

## Slurm's own variables

Helpers on a shared disk are no longer read, so the wrapper now sets every variable that Slurm always sets, and those of directives that are passed over.

`SLURM_JOB_ID` had 52 bits. `numpy.random.seed` refuses more than 32, and `atoi` wraps. It now has 31. Squall's IDs do not fit in that, so it is still a
hash, and two jobs share it once in 2^31 pairs. Slurm's own numbers repeat after 2^26 jobs.

## Slurm's default output file

`slurm-%j.out` was written only if some text that we had read named it. Once helpers on a shared disk were no longer read, one that ran
`! grep FAIL slurm-$SLURM_JOB_ID.out` found no file, and passed. The file is now always written, and that search is deleted.

| Option | Result |
|---|---|
| Send the output through `tee` | The file lags behind the script, so a `grep` just after an `echo` may miss the line |
| Write to the file, and show it at the end, as for `--output` | No Slurm job would have live output, and a killed one would have none |
| **Write to the file, and follow it with `tail`** | Chosen. It costs three idle processes, and up to 0.2 s at a job's end |

The followers were at first the wrapper's children. The worker then found no saver, since it walks down only through processes with one child. They are now orphans.

A script can truncate the file, as `echo x >/dev/stderr` does. So `--report tap:-` is now refused beside the default file too.
