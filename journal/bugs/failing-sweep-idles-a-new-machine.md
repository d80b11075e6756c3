# A failing sweep idles a new machine

inherited-50. A machine fails sixteen jobs or more in a row, while every other machine that fits is full. It takes no work of any kind for up to an hour, or until one of them has room.

**Cause.** It looks just like a broken machine, so its failures wait for a second run. [No rule can tell the two apart](leases-5.md).

**Left to try.** Bar the machine only from like work. A server's lines mix the sweeps of a queue, so it cannot yet leave one out.

**Test.** `TrueFailuresTest.aFailingSweepOnANewMachineStillWaitsForAFullOne`.
