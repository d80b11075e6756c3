# An Executor's cancelled calls ran on

callers-11 and callers-21, found by a model that tested the clients and connectors.

**How it showed.** Ctrl-C came while the end of a `with` block waited, and the script handled it: nothing was cancelled, and the program hung. Or `cancel()` returned true during an outage of 70 s, and the call started after it.

**Cause.** `__exit__` looked only at the error that it was given. A cancel was given up after one call's time.

**Fix.** `__exit__` also cancels if its own wait is interrupted, and a cancel is repeated until it is answered.

**Tests.** `test_executor.py`: `test_ctrl_c_cancels_the_calls_that_the_end_of_a_block_waits_for` and `test_a_cancel_outlasts_an_outage`.

**Cost.** In an outage, a program that has cancelled calls ends only when the cluster is back, or on a further Ctrl-C.
