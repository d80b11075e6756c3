# A replica that did not fit was sent again every 30 s

Suspected by a tester, a model, who read the fix of [t4-operator-1](t4-operator-1.md), and then shown in the simulation and by another on real servers.

**How it showed.** One of four servers died, and the others had less room than the estimate had promised. All three were then below their reserves for nearly all the time, where submissions are refused.

**Cause.** The leader stopped the snapshot at the reserve. Half a minute later the learner dropped what it had received, which gave it the same room as before, and the leader began anew.

**Fix.** The leader sends it again once the server has an eighth more room than at the last try, or after a wait that doubles from five minutes to an hour. Meanwhile its pulses name the server,
so that the steward looks for another and the status says that room is lacking. See `Crowding`. More room alone would not do as the rule: other files may have taken the room for a while, and given it back.

**What failed.** Seed 90013800 of the simulation filled a disk for a second while a new replica was sent to it. With a terabyte free again, the repair waited five minutes, and broke `RECOVERS`.
A copy that had taken under a 64th of the room now causes no wait. If the room is truly gone, the next try begins with little, and does.

**Tests.** `RoomTest.aReplicaThatDidNotFit…` and `aReplicaIsSentAgainAtOnce…`.

**Cost.** A large replica whose room was taken only for a while comes five minutes later. The wait is kept in memory, so each new leader tries once for itself. A pulse gains a field, within peer protocol 6.

**Leads.** By a tester's reading, a model's, the room includes the log that can be trimmed, so beside a log of several GiB a copy that does not fit may never cause a wait. Its two runs saw no such loop.
In one, three servers with logs of 1.4 GiB on disks of 3 GiB ended about 30 MiB below their reserves after their copies, and refused submissions while the status said healthy. That was not repeated or traced.
