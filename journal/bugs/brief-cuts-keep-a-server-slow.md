# After a few brief cuts, a sound server is called slow for minutes

Seen by a model that tested outages, and traced in the simulation.

**How it shows.** A server is cut off for 2.5 s whenever the cluster is healthy. After every second cut it was kept out, for 14, 25, 45, 85 and then 165 s. The other two lead and serve meanwhile.

**Cause.** Probes that waited out a cut count as slow round trips, and [probation doubles](../slow-links.md) at each relapse, up to five minutes.

**Fix.** A probation that begins within ten seconds of a silence lasts at most 40 s. The long ones are for a server that is slow only while it leads, of which a cut says nothing.

**Set aside.** To leave out the probes that span a silence. A server that is cut off every few seconds would then be given partitions between its cuts.

**Test.** `OneSlowServerTest.aServerIsTakenBackWithinAMinuteOfItsLastBriefCut`. On real servers the longest wait was 48 s, against 169 s under 0.4.0.

**Cost.** A link that loses pulses only under a leader's load is tried again after 40 s, not five minutes.
