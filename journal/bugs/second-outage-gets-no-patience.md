# In a second outage, a broken machine's failure stood after 5 s

Found by reading, and noted in the README with no test.

**How it showed.** On simulated time, a machine waits out a dead server for one true failure. Minutes later it breaks, while the only sound machine is out of touch for 22 s. A sound job failed.

**Cause.** A machine waits 20 s for late servers and machines once, and 5 s after that. Only a finding that nobody is late ended that outage in `TrackRecord.lateSinceMs`. But a machine with no open failure gets no findings.

**Fix.** An outage also ends when no finding has told of it for 20 s.

**Cost.** Beside a server that stays dead, a machine that fits a job alone waits 20 s for it, not 5, if its last failure of that work was over 20 s ago.

**Test.** `BrokenMachinesTest.soDoTheyAfterAnEarlierWaitHasRunOut`, which failed before the fix.
