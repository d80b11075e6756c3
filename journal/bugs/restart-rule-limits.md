# Three cases that the restart rule cannot tell from others

Open. Found by comparing [the rule's limits](../../docs/replication.md#the-restart-rule) with the outcomes that the design requires. `RestartLimitsTest` shows each, marked as a known issue.

| Case | What happens | It is the same, to every server that runs, as |
|---|---|---|
| One virtual machine is rolled back with its memory, while the only current copy is away | It leads with a stale one, and acknowledged work is lost | A pause, after which it must serve. Only the hypervisor knows better |
| A copy of a single server from before its cluster grew boots, and no other server reaches it for 3 s | It serves alone, from old data | The reboot of a single server, which must serve |
| A server missed another's reboot. That one's process then restarts, and the third is gone | They wait for the third, or for `cluster trust`, not 10 s | A second move of that disk, which the first missed too, and a start of the copy that it left |

In the last, waiting keeps the data. The other limits break no promise, since they need most copies to be old.
