# The autoscaler passed its machine-hours while the cluster was down

Found by a tester, a model, with `--every 5`: 56 machine-seconds were used of 37.

**Cause.** It reserved three times `--every`, but a call to a dead cluster took 15 s, and it then judged by the hours from before that call.

**Fix.** It counts again after a failed look. In the budget's last 45 s, a call gives up after `--every`, or 2 s if that is more. A larger reserve was ruled out, as a small budget would then start no machine.

**Test.** `test_calls_to_a_dead_cluster_do_not_pass_the_machine_hours`.

**Cost.** In those 45 s a slow cluster may not be heard.

**Again,** as inherited-62, which a model found by reading. With `--every` under 2 s, the reserve was less than two such calls take. It now covers them, and the same test has those periods.

**Open.** An autoscaler that dies leaves its machines running past the limit. They would have to know the deadline and power off by themselves, though it moves with the group's size. `faults/test_autoscaler.py` is expected to fail.
