# A job that sent its worker TERM never ended

Found by the models that searched 0.2.0 for bugs.

The worker handed it back for free, like any job on a machine that is shut down, and it stopped the next one.

The signal's handler now reads the sender's mark, at once, since `killall` is gone a moment later. The release of the job that bears it says
"it told its worker to stop", and after six of those the job fails as one that kills machines. Its neighbours, and jobs on machines that are
shut down from outside, are charged nothing: counting every shutdown would fail sound jobs on a churning fleet.

Shown by `StraySignalsTest` and `faults/test_worker_signals.py`. It costs nothing.

## A job that reboots its machine

There the init system sends the signal, and no mark tells who asked. The release now says that the machine was shut down with no notice, unless a cloud's notice, Ctrl-C or a known
sender explains it. If the job saved nothing, the servers count a lost machine when the shutdown came at the same point of its run as the last one did, or when its history already
holds ten machines that went. Any other ends the row. The rule for lost machines does the rest: from three a job is a suspect, which parts it from its neighbours, and at six it fails.
A suspect waits 10 s, or a fleet that is shut down over half a minute could meet one job six times.

Counting in the worker alone was rejected: neighbours are queued together, move together, and would have failed with the culprit.

Shown by `faults/test_worker_blame.py` and `LeasesTest.shutdownsCountAsLosses…`. Cost: a sound job with no checkpoint fails if a script sends its workers TERM six times at one interval, or after up
to 16 shutdowns with no notice, where six vanished machines always did that. Three fields, and a rule of entry format 4. A job that saves a checkpoint before each reboot counts as making progress.

On a busy machine a sender that exits at once may be gone before the handler runs. That attempt then counts as a shutdown.
