# After Ctrl-C, cancelled futures left their jobs running

Found by a model that tested the clients and connectors (connectors-9).

**How it showed.** Ctrl-C in `shutdown()`, and then `shutdown(cancel_futures=True)`: 50 futures said cancelled, and 50 jobs ran on.

**Cause.** An interrupted `Thread.join` marks a live thread as ended.

**Fix.** The wait is on an event. Ctrl-C that ends a `with` block or the program now cancels the calls, as it ends a pool's processes.

**Test.** `test_ctrl_c_leaves_no_job_running`.

**Cost.** None.
