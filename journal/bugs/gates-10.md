# `results --follow` never ended after a waiver

Found by the models that searched 0.2.0 for bugs.

It stopped when it had written as many jobs as the filter selected at the end, and a waiver changes that number. The same rule could stop it early.

It now stops when all jobs have ended and a later poll is empty and not behind, as a resumed one did. `--state waived` is refused, since a job is waived after it has ended.

Test: `ResultsTest.followingEndsThoughAWaiverChangesWhatItSelects`. Cost: a last poll of 200 ms.
