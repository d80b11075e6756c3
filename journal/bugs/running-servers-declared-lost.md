# A cut-off server had the running majority declared lost

repair-3, found by a model that tested the operator's repairs.

**How it showed.** Server a was cut off from b and c, and the operator reached all three. Two runs in nine of `cluster status` showed a's view, and advised `remove --lost` for both others. The command was accepted whenever it happened to pick a. After the cut, 20 of 20 acknowledged jobs got 404.

**Cause.** One server's pulses decide, and the command took the first server that answered.

**Fix.** `remove --lost` asks every given and listed server, and goes to one that hears the server in question, which may be that one itself. So the one rule in `LossGuard` still decides, also for a running server that was emptied. `cluster status` looks for a wider view when the first has no majority.

**What it cannot see.** A running server that neither the operator nor any server in their reach can hear. A program that makes the call itself chooses its server, and must show the cluster's secret there.

**Cost.** `remove --lost` takes up to 3 s longer, as does a status with no majority.

**Test.** `test_a_cut_off_server_gets_no_running_one_declared_lost`.
