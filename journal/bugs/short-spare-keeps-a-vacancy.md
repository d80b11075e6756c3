# A spare with a short disk kept the vacancy

Found by a tester, a model, who started a spare whose disk was below its reserve, killed a server, and then started a sound spare.

**How it showed.** The first spare was admitted and took no replica. The second was told that there was no vacancy, so every partition stayed on two live copies.

**Fix.** A spare asks for a vacancy only while its reserve is free.

**Test.** `test_joining`: `test_a_spare_with_a_short_disk_leaves_the_vacancy_to_another`.

**Open,** as inherited-48. A spare does not know how large its replicas will be. One with its reserve, but no room for them, is still admitted, and waits for `cluster remove`.
It could send its free space when it asks, or a vacancy that makes no progress could open again. `test_a_spare_with_no_room_for_its_replicas_leaves_the_vacancy_to_another` is expected to fail.
