# outages-2: `drain --wait` said "Safe to stop." while the machine ran jobs

Found by the models that searched 0.2.0 for bugs.

`GetFleet` counts only workers that have missed no renewal, and the command took an empty list as safe. So a pause of a few
seconds, or a move between servers, ended the wait.

`GetFleet` now says `unaccounted` if a matching machine may hold leases without being counted: its stream is late, or ended less
than a lease ago while it was not safe to stop. After a start, or a partition's outage, a server cannot tell who is absent, and
says so of every machine for a lease. With no job running anywhere, none is unaccounted for. The command waits for the flag to
clear, unless it names one machine and sees that one safe. Having the command remember what it saw would miss a machine that it
never saw.

Tests: `DrainsTest` and `DrainTest`. Cost: the wait lasts up to 35 s longer after a matching machine vanishes or moves while busy,
or after an outage.

Workers that make only single calls have no stream, and were missed at first. Each server now remembers the leases that it has granted or renewed in that way (`SingleLeases`),
and their workers are unaccounted for until those end. A renewal does not name its worker, so one at a server that did not grant the lease holds up the wait for any machine.
Test: `DrainsTest.aWorkerThatMakesSingleCallsIsUnaccountedForWhileItHoldsALease`.
