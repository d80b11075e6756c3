# Repeats of a setting with no key held up all others

Found by a tester, a model, in a run of the audit. Open, and no fix has been tried. It was not tried on 0.2.0.

**How it shows.** On crowded cores, callers timed out and repeated `SetPool` and `SetQueue` with no key. For five minutes no cap, pool size or action on a queue was answered, at any server. Nothing was lost. With keys it does not happen.

**Cause, by reading.** Each copy adds a notice for all partitions to partition 0's outbox, which has no limit and delivers one such notice in each parcel. Every caller waits for all earlier ones.

**Left to try.** Refuse a setting with 429 while that outbox is long.

**Test.** `MemoryShortageTest.aSettingIsAnsweredOrRefused…`, marked as a known issue.
