# The autoscaler passed its machine-hours while the cluster was down

Found by a tester, a model, with `--every 5`: 56 machine-seconds were used of 37.

**Cause.** It reserved three times `--every`, but a call to a dead cluster took 15 s, and it then judged by the hours from before that call.

**Fix.** It counts again after a failed look. In the budget's last 45 s, a call gives up after `--every`, or 2 s if that is more. A larger reserve was ruled out, as a small budget would then start no machine.

**Test.** `test_calls_to_a_dead_cluster_do_not_pass_the_machine_hours`.

**Cost.** In those 45 s a slow cluster may not be heard.

**Again,** as inherited-62, which a model found by reading. With `--every` under 2 s, the reserve was less than two such calls take. It now covers them, and the same test has those periods.

## After the autoscaler's end

Also inherited-62. Ctrl-C, a closed terminal or a kill left the machines running with no limit.

**Fix.** With a limit, the autoscaler starts a standby in a session of its own, which waits for the end of a pipe. That then counts on, and empties the group by the same code. It gives up once the count's file is deleted or written by another, so it enforces no limit that was since raised or dropped.

**Not taken.** Workers could be told the deadline, and power off. But a group replaces a machine that powers off, so the bill would go on. Only a caller with rights in the cloud can lower the size, and workers have none by design.

**Tests.** `faults/test_autoscaler.py`.

**Cost.** One idle process. An autoscaler with no limit goes on with an earlier count. A standby that is left on another machine still empties the group at its limit, which costs the jobs a hand-back.

**Open.** If the autoscaler's whole machine, container or unit is down, nothing with those rights is left. Only a timer in the cloud could act. On AWS a scheduled action spares the group's machines, which are protected from scale-in, and none of the three scripts has run on a real cloud. `test_the_machine_hours_hold_though_the_autoscalers_machine_dies` is expected to fail.
