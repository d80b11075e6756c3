# A per-job variable hides that a setup failed on the other machine

Found by a tester, a model, who ran 50 failing jobs with `--setup` and `--env SEED={index}` on two machines. The setup failed on one of them. Open, as in f32f5017.

**How it shows.** No job had a verdict after 90 s. With `SEED=1` all had one in 10 s.

**Cause, from reading.** A machine in doubt asks `Fleets.Fit` whether another could run its jobs, and the server works out the setup's key from the needs that it sends.
The sweep's own key, under which the other machine reports its failed setup, covers `SEED={index}` as written. A lease has only the value, and `Failure.Background.needs` [leaves the variable out](leases-5.md).
So the keys differ, the other machine seems able to run the jobs, and the first waits for its opinion.

**No fix was tried.** These were weighed.

| Way | Why not |
|---|---|
| Leave per-job variables out of the key in `Shapes` | The key is part of the shape that partitions file jobs under, so old entries would replay differently. It needs new formats |
| Send the lease's key with the question | This is the fix to make. But `Fit` takes a bare `JobSpec`, so it changes the public API, and it widens when a machine reports failures with no second opinion. That needs more testing than there was time for |

**To avoid it.** Mend or stop the machine whose setup fails, or have the job read `$SQUALL_INDEX` in place of the variable.

**Test.** `test_a_failing_sweep_with_a_seed…` in `faults/test_worker_blame.py` is expected to fail.

**End.** The worker no longer judges itself: see `../other-machines-judge.md`. `BrokenMachinesTest` and `TrueFailuresTest` replace `BadMachineTest`.
