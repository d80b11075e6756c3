# After a trust, the status blames a server that answers

Found by a tester, a model, after the last fix was merged. No fix was tried. It is in f32f5017 too.

**How it shows.** All lose power, b stays away, and c, whose log is behind, is trusted. The status then says that replicas wait for a, asks you to check the network, and offers `trust c` again.
The true advice, `trust a`, comes below that and ends the wait. No data is at risk.

**Cause, from reading.** C takes part below its floor, so it polls again in each tick. Its report is made just after each poll begins, before any answer, and so names every member.

**A likely fix.** Name those that such a poll waits for only once it is overdue.

**Test.** `RestartLimitsTest.afterATrustTheStatusBlames…` is expected to fail.

**Closed** by that fix. The test now passes.
