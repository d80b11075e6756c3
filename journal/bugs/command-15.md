# `reproduce` gave another verdict than the cluster

Found by the models that searched 0.2.0 for bugs.

It failed on a `--skip-on` code, gave the setup each row's `--env` values, gave the job the caller's input, and exited with 1 for a missing secret.

It now does as a worker does, and checks secrets and devices before it starts, with exit code 2. A setup that exits with a skip code is still a failure.

Tests: `ReproduceTest`. Cost: `run.sh` reads no input, so to debug a job interactively, edit its last line.
