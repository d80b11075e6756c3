# A waiver covered a loss that came after it

Found by a model, who read the fix of [a pass over a lost rerun](pass-over-a-lost-rerun.md).

**How it showed.** In a test, `waive --loss` for a spread sweep failed with 503, as one partition was down. That partition then went on from an older copy, and the gate passed with no further waiver.

**Cause.** The sweep's home had committed the waiver, and kept its notice for the absent partition. That one applied it to whatever loss was its latest.

**Fix.** A partition greets the others from each new branch, and notices come in order. So a waiver that comes before its home's welcome was sent in ignorance, and is ignored.
Before a server sends a waiver, it carries all partitions' greetings to the home. So one that is given right after a loss counts, and none is saved while a partition is down.

**Tests.** `LostRerunTest.aWaiverThatDidNotReach…` takes the partition down at twelve moments of the call. With only the second half of the fix, three of them still passed the gate.
`aWaiverRightAfterALossCoversIt` guards the other side.

**Cost.** The entry format 7. A waiver that is under way as a partition's servers all reboot is ignored there too, and the gate asks for it again.

**What that missed.** A tester, a model, sent a waiver just after a reboot. In 4 of 13 tries it got 200, but some partitions ignored it. A new leader answers reads before its roll call is applied,
so there was no greeting to carry yet. Now each partition first gets an empty order, which comes after its roll call. That costs a waiver one entry in each partition.
`LostRerunTest.soDoesOneThatComesAfterAReboot…` failed without it.

**What is no bug.** A waiver for a queue goes straight to each partition, and is kept nowhere. A call that is still being repeated when a loss comes, for 10 s by default, may cover it:
its sender has no answer yet. A repeat by key gets its first answer and changes nothing, unless the loss took the key. Then it is a new waiver.
