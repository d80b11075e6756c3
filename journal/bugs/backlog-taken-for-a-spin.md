# The simulation took a paused server's backlog for a spinning loop

Found by seed 770135 at 1510461e, which broke `BOUNDED` with 121,738 tasks in a second. The fault was the check's.

**Cause.** Server B had been paused for 620 s. On waking it read the 52,000 messages that had waited, and handed each to its replica. A count of tasks by loop showed that: B's network and replicas made 105,000, and no loop of the other servers over 700. Simulated links hold any number of messages, where a socket's buffer would fill.

**Fix.** `SpinWatch` leaves out each task that waited for a pause or a stall, and one more for its handing on. The limit is the same.

**Test.** `SpinWatchTest`, which also shows that a spin is caught in the very second of such a backlog. The seed passes at its own commit with this check.
