# A job that sent its worker TERM never ended

The worker handed it back for free, like any job on a machine that is shut down, and it stopped the next one.

The signal's handler now reads the sender's mark, at once, since `killall` is gone a moment later. The release of the job that bears it says
"it told its worker to stop", and after six of those the job fails as one that kills machines. Its neighbours, and jobs on machines that are
shut down from outside, are charged nothing: counting every shutdown would fail sound jobs on a churning fleet.

Shown by `StraySignalsTest` and `faults/test_worker_signals.py`. It costs nothing.

Not mended: a job that has the init system send the signal, as `reboot` does, looks like any other shutdown. On a busy machine a sender that exits
at once may be gone before the handler runs; that attempt is then not counted.
