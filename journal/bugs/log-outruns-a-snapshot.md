# A server is sent snapshots without end

inherited-46, found by the simulation. In seed 131001012, shortly before 43dda547, a server that returned from a cut installed a snapshot of each partition every 6 s for five minutes, and never applied an entry. The others served on.

**Cause.** A leader keeps its log for a follower only up to four times the cap, and only while the disk has room. That seed sends snapshots at 64 KiB/s and caps the log at 16 KiB, so the entries after each snapshot were gone before it had arrived.
With the defaults, the log must grow by 64 GiB, or fill its disk, during one rebuild.

**Fix.** Once the kept log is about half way to being cut, snapshots are no longer held to `repair_mib_per_s`, at either end. So a rebuild ends on any link that can carry it in the other half.

**Set aside.** To hold commands back would cost leases, and to keep the log beyond its limit would put the leader's disk at risk.

**Test.** `SlowSnapshotsTest`. On real servers under load, with 1 MiB/s and a log of 4 MiB, a rebuild took 6 s. Under 0.4.0 it had not ended after two minutes.

**Cost.** Such a rebuild may take all that its link and disks can give.
