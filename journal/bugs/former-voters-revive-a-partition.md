# Servers that a partition had left revived it

Found by a tester, a model, who ran six servers with three replicas, and mended each fault before the next.

**How it showed.** A partition on a, b and c moved to d, e and f: a stayed down, b was declared lost, and c returned with a new disk. After a power cut, a and c booted first.
They served a's old log, 30 of 40 acknowledged jobs got 404, and the servers with the real data stopped when they returned.

**Cause.** The poll asks the voters of the best log, and counts on one of them to know that the group has moved. The rule is safe while a minority of the voters has lost data, but a former voter may lose its disk with no copy at stake.
So over time all that knew can forget, one by one. The model had at most two spare servers, and did not search this.

**Fix.** If those that take part are no majority, the poll needs an answer from every listed server. A trust stands in for those too, and then skips terms as for any absent member.
The tester proposed to wait only if most voters have forgotten. That misses a lost server beside an old disk, which cannot be told from a whole one after a reboot, and the tests show that form too.

**What failed.** The first fix only put the loss off, and made it final. The same tester saw the former voters end their polls once the real ones answered, with the real log as their floor. They then polled each other again, counted as a majority that takes part,
gave that floor up as lost, and won in a later term: 3 runs of 4. Now no floor is lowered until every listed server has answered.
The second fix waited only beside a voter that was lost, empty or known to be old. Another tester, a model, revived the partition with two old disks, only one of them a current voter's. So that condition went too.

**Test.** `FormerVotersTest`. Without the fix, each of its four forms loses an acknowledged command or elects two leaders in one term. The model checker was not run on this clause, which only adds to whom a poll waits for.

**Cost.** With more servers than replicas, reboots that leave no sure majority now wait for servers that hold no copy. An empty disk cannot be trusted, so if it is needed for a majority, the absent server must return or be declared lost; the status first offers a trust there, in vain. So does a replica whose floor was an unsynced tail that is gone. A process restart does not, nor does a reboot while a majority takes part. A server that was added and never started counts too, as a third tester, a model, showed. No format changes.
