# After hundreds of failed set-ups in one job, no rerun passes

A lead from a model that read the code of reports. **Open.**

**Cause.** What a rerun owes must fit in 2 KiB. Past that, it is a digest of the names that were listed. A mended set-up is listed under its cases' names, so the digest is never met.

**What was set aside.** A count of passes, as for bats, would let a rerun leave out a whole module. A Bloom filter of the scopes would do so about once in a thousand such reruns. Both trade a failure that names itself for a false pass.

**Test.** `EarlierFailuresTest.aSuitePassesOnceHundredsOfItsSetUpsAreMended`, which is expected to fail.
