# A spare with a short disk kept the vacancy

Found by a tester, a model, who started a spare whose disk was below its reserve, killed a server, and then started a sound spare.

**How it showed.** The first spare was admitted and took no replica. The second was told that there was no vacancy, so every partition stayed on two live copies.

**Fix.** A spare asks for a vacancy only while its reserve is free.

**Test.** `test_joining`: `test_a_spare_with_a_short_disk_leaves_the_vacancy_to_another`.

**No room for its replicas,** inherited-48. A spare with its reserve, but no more, was admitted too, and kept the place until `cluster remove`. It is still admitted, since some replicas are better than none.
But a spare now says how much room it has, and one with room for all takes the place of a joined server that leaves a partition short (`Vacancies`). Without that figure two short spares would replace each other for ever.

**Tests.** `HealingTest.aSpareWithNoRoomGivesWayToOneThatHasIt`, and `test_a_spare_with_no_room_for_its_replicas_leaves_the_vacancy_to_another`.

**Cost.** A join token finds a vacancy for as long as that partition is short.
