# The autoscaler passed its machine-hours while the cluster was down

Found by a tester, a model, with `--every 5`: 56 machine-seconds were used of 37.

**Cause.** It reserved three times `--every`, but a call to a dead cluster took 15 s, and it then judged by the hours from before that call.

**Fix.** It counts again after a failed look. In the budget's last 45 s, a call gives up after `--every`, or 2 s if that is more. A larger reserve was ruled out, as a small budget would then start no machine.

**Test.** `test_calls_to_a_dead_cluster_do_not_pass_the_machine_hours`.

**Cost.** In those 45 s a slow cluster may not be heard. With `--every` under 2 s the limit can still be passed by those seconds.
