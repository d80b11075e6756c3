# After a few brief cuts, a sound server is called slow for minutes

Seen by a model that tested outages, and traced in the simulation. **Open.**

**How it shows.** A server is cut off for 2.5 s whenever the cluster is healthy. After every second cut it was kept out, for 14, 25, 45, 85 and then 165 s. The other two lead and serve meanwhile.

**Cause.** Probes that waited out a cut count as slow round trips, and [probation doubles](../slow-links.md) at each relapse, up to five minutes.

**Left to try.** Leave out a probe that spans a silence. A link that is so narrow that it loses pulses must still be named.

**Test.** `OneSlowServerTest.aServerIsTakenBackWithinAMinuteOfItsLastBriefCut`, which is expected to fail.
