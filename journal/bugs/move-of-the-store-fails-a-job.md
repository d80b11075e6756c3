# A move of the store failed jobs whose inputs were whole

steward-5 and steward-6, found by a model that tested the operator's tools.

**How it showed.** The old store was removed, as the manual says, while a worker read from it. Or it was away for seconds, and the copy had half of an object. The job failed for good.

**Cause.** A reader took damage at one address for the object's loss.

**Fix.** It asks again with `after_damage`, which the servers answer only once they have seen every store. Damage is final only if they name the same place (`Sources`). Lists of cases are read likewise.

**Tests.** `TransferTest.aDownloadFollowsAStoreThatIsMovedAndRemoved`, and `test_a_job_waits_while_only_half_a_copy_of_its_input_is_there` in `faults/test_store.py`.

**Cost.** One more call before an object is called damaged. Workers of 0.4.0 do not ask again.
