# Under a cap, two broken machines confirm each other at once

Found by a tester, a model, who ran 200 sound jobs of 30 s under `--max-running 6`, on one sound and two broken machines of 4 slots. Open.

**How it shows.** 184 jobs fail, and neither machine is quarantined. With one broken machine 2 fail, and with no cap none does.

**Cause, from reading `Judge`.** Busy machines speak against one that holds four failures or more, and the cap keeps it below four. The jobs' neighbours have failed too. So each takes the other's doubt for a second opinion.

**Not tried.** Busy machines could count against fewer failures. Then true failures under a cap would wait for any full machine, [which was rejected before](cap-hides-a-broken-machine.md).

**Test.** `BadMachineTest.twoBrokenMachinesUnderACap…` is expected to fail.
