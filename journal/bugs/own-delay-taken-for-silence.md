# A server took its own delay for its workers' silence

limits-7, found by a model that tested the limits. A model that reviewed the design found the second form (`Session:94`).

**How it showed.** A server whose workers filled over three quarters of its connections paused for 3 s, and then cut off 200 of 1,400 live workers.
And a renewal that had waited over 20 s in a server's own inbox was thrown away, with no grace.

**Cause.** Lateness went by the clock, while the renewals still lay in the sockets.

**Fix.** Twice a second a mark goes the way of a worker's message (`ReadingMark`). Silence counts only up to the last mark that has arrived, and a mark that is 5 s late starts a grace. No renewal is dropped for its age.
A worker that waits for its handshake is no longer evicted as a stranger.

**The case that showed it** gives each server 1,500 connections for 1,333 workers. Workers may now hold only 1,312 of those, so 61 machines are refused over and over, and the case counts those refusals.
With 1,600 it ended the streams of 200 workers before the fix, and of none after it.

**Cost.** A dead worker keeps its place up to a second longer on a server that is behind.

**Tests.** `StarvedClusterTest.aNearlyFullServerDoesNotTakeItsOwnPauseForItsWorkersSilence` and `leasesOutlastFrontsThatStandStillForMostOfALease`, and `ScarceConnectionsTest.aWorkersTimeToShowItsTokenBeginsWithItsHandshake`.
