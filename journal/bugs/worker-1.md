# The checkpoint signal killed a bash wrapper, and the last save with it

Found by the models that searched 0.2.0 for bugs.

A bash with `trap ... EXIT` catches every fatal signal, only to run that trap and die. `/proc` shows that as a handler, so it got
the signal. At the command's exit the rest of the job got TERM within 200 ms, in the middle of its save.

Two things mend it. Processes that were asked to save now keep their save time though the command exits. And such a bash is not
signalled at all, since its trap would delete the program's scratch files or kill it. The kernel cannot tell it from a bash that
also traps the signal, so `ExitTraps` reads the script. It spares the shell only if the script sets a trap, never names the signal,
and evaluates nothing, counting the files that it sources. In any doubt the shell is signalled, as before.

Signalling the shell later than its children was rejected: one that does trap the signal would take its child's exit for a finished step.

Shown by three tests of wrappers in `CheckpointFileTest`. Cost: the script is read on another thread, for at most 4 s, before the
signal goes. A helper with a handler that outlives the command delays the hand-back until the save, or the end of the save time.
