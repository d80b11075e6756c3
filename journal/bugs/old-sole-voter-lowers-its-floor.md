# An old disk of a single server led alone, though it had heard the others

Found by a model, who ran a case of `OldDisksTest` on seeds 1 to 30. It passed on its own seed, and failed on three to five others. Release b9309d5a has the bug too.

**How it showed.** A single server was copied, grew to three, and rebooted on the copy. Within 0.2 s of hearing the others it led a group alone. It lacked answered commands, or another server halted with "leader lacks committed entry".

**Cause.** We first suspected the 3 s that a sole voter listens, but the failures came before those had passed. The restart poll ended rightly, with the others' log as the floor.
A replica below its floor polls on, in order to lower it. That poll first judged its own answer alone, which named itself as the only voter. So everyone had answered, and the floor fell to the old log.
Only the leader's entries, which mostly came before the next tick, hid this. A process restart before they came had the same effect.

**Fix.** A sole voter whose log is below its floor never takes its own word that it is alone. It needs an answer from every listed server, as it does after a reboot.

**Tests.** `OldDisksTest.aDiskFromBeforeTheClusterGrewKeepsItsFloor…` holds the entries back, with and without a restart. `…ThoughItsLinksComeUpLate` now runs 30 seeds.

**Cost.** A true sole voter whose floor is a tail that no log holds waits for the listed servers, or for `cluster trust`. No format changes.
A copy that hears nobody in its first 3 s [still serves old data](restart-rule-limits.md).
