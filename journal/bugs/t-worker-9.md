# Failures that a worker held for a minute went with its machine

Found by a tester, a model, who ran tests that fail after 4 s on one slot, and then killed the worker.

**How it showed.** 13 failed tests ran again and ended as clean passes.

**Cause.** Each quick failure made `Judge` hold all earlier ones for longer, up to 24 of them, and the servers knew of none.

**Fix.** A failure that is held for 2 s goes to the servers as a provisional result, which the next holder records. A fleet's only machine then reports it outright. A shorter hold was
rejected: a broken machine with one slot would never gather enough failures to doubt itself.

**Tests.** `VerdictsTest.failuresThatAMachineHoldsBack…` and `aFleetsOnlyMachineHolds…`.

**Cost.** One more report for such a failure. If a broken machine vanishes before it has doubted itself, the failures that it held stand.
