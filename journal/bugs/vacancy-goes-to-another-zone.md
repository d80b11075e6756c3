# A dead server's place went to a spare of another zone

admin-5, found by a model that tested the operator's tools.

**How it showed.** A spare waited in each of three zones, and the first to ask won. Two times in three one zone then had most copies, and its loss stopped the cluster.

**Fix.** A spare whose zone already has another server waits 5 s longer for a vacancy.

If the whole zone was down, another's spare was rightly taken, but nothing moved the copy back when the zone returned. The directory now notes for which zone such a server stands in. It gives way to a spare of that zone which has room, if that evens the zones (`Vacancies`).

A model that tested healing across zones (zoner-7) found that this missed a server that was declared lost or retired, and a second replacement. Now any server's note counts, a retired server leaves one too, and so does an empty zone whose server was declared lost.
At first any joined server of the crowded zone could then go, which the fault test caught. Stand-ins go first.

**Set aside.** To admit any spare whose zone would even the zones. A join token could then always get in, by naming a new one.

**Cost.** Healing across zones starts 5 s later. A zone's vacancy stays open to join tokens until a spare of that zone has filled it.

**Tests.** `HealingTest.aVacancyGoesToItsOwnZoneIfASpareWaitsThere`, `aZoneThatReturnsGetsItsCopiesBack` and `soItDoesIfItsServerWas`, and `test_a_zone_that_returns_gets_its_place_back`.
