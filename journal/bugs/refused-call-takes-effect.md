# A call that was refused took effect later, and jobs were made twice

clients-1. Found by a model that tested the clients.

**How it showed.** A server paused with a batch in its socket. Another refused the second copy, since one job named an unknown webhook. The program added the webhook and went on. When the first server woke, all 21 jobs existed twice.
A team's limit went back to a value that had been refused.

**Cause.** Both clients had a list of the refusals that hold for every copy of a call, with all bad input on it. But many checks read the cluster's state. The batcher then split the batch under new keys.

**Fix.** The lists are gone. A refusal of a change is the answer only once every other copy is refused too, and otherwise the outcome is unknown. We did not have the servers mark the refusals that follow from the request alone:
that is a new field in three transports, and one wrong mark brings the bug back.

An unknown outcome must not fail a batch's sound jobs, and a lost copy may never be settled. So the batcher sends the parts one by one under the batch's *own* key. Only one request can have a key, so the first part that is saved shuts out the late copy.
If a part finds the key taken, the late copy has won, and repeating it gives its IDs.

A repeat whose own checks fail asks whether its key is used. Java took an outage for "no", and reported bad input. It now reports the outage.

**Cost.** Bad input that meets a silent server or an election is reported as `UNAVAILABLE`, after up to 5 s, with the refusal in its message. A repeat gives the plain refusal.

**What is left.** A delete frees a key. If the part that holds it is deleted before the late copy arrives, that copy is saved.

**Tests.** `OutcomesTest.aLostCopyOfARefusedBatchMakesNoJobTwice`, `soIsOneForBadInputOrRightsWhichALaterCopyMayNotGet` and `aKeyIsNotCalledNewWhileTheServersCannotTell`, and their like in `test_outcomes`.
