# Out of processes, the worker dropped TERM for good

Found by the models that searched 0.2.0 for bugs.

The JVM starts one thread for a signal and another for a shutdown hook. With the limit on processes used up by jobs it could not, and forgot the signal.

`StopSignals` installs a handler of 13 instructions that writes to a pipe, and a thread that runs from the start reads it. A `signalfd` would need
the signal blocked in every thread, which the JVM undoes. A signal that was ignored at the start, as under `nohup`, stays ignored.

Shown by `faults/test_worker_signals.py`. Cost: one thread and two descriptors. The AArch64 instructions were assembled with `llvm-mc`, and not run.
