# Limits that are the safe outcome

inherited-7, inherited-30, inherited-53 and inherited-64. The manual admits them, and a model listed them. None loses confirmed data or passes a job falsely.
A model that reviewed the checks, and wrote none of the arguments, gave the verdicts.

| What happens | Why it stays | Verdict |
|---|---|---|
| A failure stands without its files or its last large save, as its machine went during the upload | The bytes were only on that machine, and were never confirmed. To run the job again in its place could turn the failure into a pass | It stands |
| An `--at-most-once` job fails as interrupted, though it never ran | A lost grant and a lost machine leave the same log, and so does a restore. Another round of messages only moves the moment of doubt | It stands. [A worker that knows now says so](unstarted-job-with-a-setup-is-interrupted.md) |
| With zones of three, one and one, the loss of both small ones stops changes | [Two sides that share no server cannot both decide](directory-in-one-zone.md) | It stands, as a proof. `MembershipTest.withoutBothSmallZones…` therefore rightly asks for the wait |
| A server reboots beside a dead one, and the cluster waits for `cluster trust` | A disk that was put back during the reboot looks the same, and to serve from it would lose jobs | It stands while servers are the only witnesses. `RestartLimitsTest` has the wait and its end |
| One of two that are left had missed the other's reboot, and they wait | [Three fixes were tried, and each could lose data](restart-rule-limits.md) | It stands as a failed attempt, not as a proof |
| Epochs skip | A partition that may have forgotten a grant must not repeat its epoch | It stands. `ManyPartitionsTest` allows a skip and does not demand one |
| The backlog passes its limit by some percent | An exact limit needs one counter that every submission waits for. The extra jobs are saved and run | It stands |
| A hold that comes just before a consolidation stops that job | [The hold and the hand-back race](leases-3.md). The job has saved, and uses no retry, as if the hold had come a moment later | It stands |
