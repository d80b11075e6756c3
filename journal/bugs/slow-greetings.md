# With hundreds of partitions, new sweeps skip epochs for minutes after all servers reboot

It is what the fix of [t-core-4](t-core-4.md) left, which a tester, a model, found.

**How it shows.** A spread sweep that is submitted after the reboot has first epochs of up to eight digits, as if it were older. None repeats. Until two partitions have met, a loss of notices between them is not repaired either.

**Cause.** Each partition greets every other and is welcomed by it, at two log entries for each notice. The work grows as the square of the partitions, and a part of a sweep counts as new only after its home's welcome.

**What was tried.** Sending all greetings at once is what stopped submissions in t-core-4. Greeting only the partitions that have exchanged notices fails, since one that has gone back does not know which those are.
Going by clocks repeated epochs in [hosts-1](hosts-1.md). One entry that greets all of a server's partitions would need notices that are not numbered for each pair, and was not built.

**To avoid it.** Count attempts, not epochs. With the default number of partitions the greetings are over at once.

**Test.** `ManyPartitionsTest` has 192 partitions.

**Closed.** Epochs need only rise. The guarantees state the skip, and the test now holds that they rise and that attempts count from 1.
