# A step of the clocks counted as a reboot

Found by a model that reviewed the fixes against the promises. No release had it.

**How it showed.** Most servers' clocks were set forward by over 2 s, or a lone server's machine woke from sleep. Epochs then skipped by millions at each election for an hour, and earlier garbage stayed for a week.

**Cause.** A fix for [epochs that repeat after a snapshot](ids-repeat-after-a-snapshot.md) took every such step for a snapshot's, and the guarantees were reworded to allow that. It broke two promises to cover a case that they leave out.

**Fix.** That rule is deleted, and the guarantees have their words back. A leader whose clock jumps still ends its term, which skips only IDs.

**Test.** `ClockStepsTest`.

**Cost.** As in 0.4.0, servers that resume from snapshots of their memory can repeat an epoch after their clocks are set.
