# Repeats of a setting with no key held up all others

Found by a tester, a model, in a run of the audit. It was not tried on 0.2.0.

**How it showed.** On crowded cores, callers timed out and repeated `SetPool` and `SetQueue` with no key. For five minutes no cap, pool size or action on a queue was answered, at any server. Nothing was lost.

**Cause.** Each copy adds a notice for all partitions to partition 0's outbox, which had no limit and delivers one such notice in each parcel. Every caller waits for all earlier ones.

**Fix.** Partition 0 counts the policies that have yet to reach every partition, and refuses a setting while there are 32. The caller gets 429 with a hint. The bound is in the partition, and not in the server that takes the call,
so that it holds across servers, outlasts callers that have left, and comes after the look-up of the key: a repeat of a setting that was saved is never refused.

A hold, a release and the brake are always taken, since they are how an operator stops trouble. At first repeats of those with no key still took a parcel each, and holds counted towards the 32,
so they kept settings out. Nobody needs a figure back from them, so up to 256 now share a parcel, and they are not counted. To drop a repeat that changes nothing would not have helped against
holds of many queues, or a brake that is turned on and off. That needs the entry format 6.

**Tests.** `MemoryShortageTest.aSettingIsAnsweredBehindManyRepeatsWithNoKey`, which failed, and `SettingsUnderWayTest`.

**Cost.** A field in the saved image. Callers that make over 32 settings at once must repeat some. While a partition is down, the first 32 settings take effect in the others, and later ones are refused.
