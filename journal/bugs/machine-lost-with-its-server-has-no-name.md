# A machine that dies together with its server is not named

pages-3. Found by a model that tested the dashboard.

**How it showed.** A worker and its server were killed together. The dashboard showed no loss for 20 s, and then a loss with no name.

**Cause.** `MissingMachines` asks each server for the machines that it has lately lost, and the one that knew is dead.

**Fix.** **Open,** and not tried. The leases of a busy machine have its name.

**Test.** `FleetsServiceTest.aMachineThatDiesWithItsServerIsNamedToo`, which is expected to fail. It does not judge the delay.
