# A dead server's place went to a spare of another zone

admin-5, found by a model that tested the operator's tools. **Partly open.**

**How it showed.** A spare waited in each of three zones, and the first to ask won. Two times in three one zone then had most copies, and its loss stopped the cluster.

**Fix.** A spare whose zone already has another server waits 5 s longer for a vacancy.

**What is left.** If the whole zone is down, another's spare is rightly taken, and nothing moves the copy back when the zone returns. To admit a spare for its zone alone would let any join token in without a vacancy, by naming a new zone. `cluster remove` of a server in the crowded zone, after `cluster add` in the other, mends it.

**Cost.** Healing across zones starts 5 s later.

**Tests.** `HealingTest.aVacancyGoesToItsOwnZoneIfASpareWaitsThere`, and one there that is expected to fail.
