# A tear-down removed busy machines whose workers had yet to reconnect

Found by a tester, a model, who started a stopped cluster while `autoscale.py --tear-down` waited for it.

**How it showed.** Two or three of six busy machines were removed at the cluster's first answer, with no chance to save.

**Cause.** Workers take up to 2 s to reconnect. Leases that no visible worker held counted only while a server was out of reach.

**Fix.** While emptying, any such lease keeps the machines that show no worker, for the usual two minutes at most.

**Test.** `test_emptying_waits_for_workers_that_it_cannot_see_at_first`.

**Cost.** Beside another group's lost machines, a tear-down can take those two minutes.
