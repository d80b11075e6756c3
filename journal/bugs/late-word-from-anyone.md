# A refused call under epoch 0 failed another worker's sound job

rights-3. Found by a model that tested rights.

**How it showed.** `Owe` got 409, and yet the job's pass was thrown away, and its usual skip then failed it.

**Cause.** Late word was taken for any epoch up to the job's own, from any worker.

**Fix.** A job keeps the epoch and secret of each lease that it has lost, up to 100. Late cases, `failed_unheard` and `outlived` all pass
that one fence.

**Cost.** 10 bytes for each lost lease. One that was lost before the upgrade, or was taken by single calls, has no secret, so only its epoch
is checked.

**Test.** `LateWordsTest.itCountsOnlyFromTheHolderOfALeaseThatWasLost`.
