# Two sound Slurm scripts of 0.4.0 fail

courier-5. Found by a model that tested the connectors. Both came with earlier fixes, and are open, with tests in `faults/test_submitters.py`.

- `module load gcc || true` ends the job. A script that goes on without its module may test the default build, and the hook cannot tell which kind it has.
- A script that names its `--output=logs/test.out` fails in a fresh folder, which has no `logs`. A `mkdir -p` in the wrapper's `prepare` mended the case, but came too late for the release.
