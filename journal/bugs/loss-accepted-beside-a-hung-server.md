# A loss was accepted beside a hung server that had the entries

Found by a tester, a model, who put two disks of three back from old copies while the third server's replicas hung. It was a gap in the fix of [t-core-5](t-core-5.md).

**How it showed.** The hung server still sent pulses, so `cluster trust --accept-loss` succeeded for the other two. Nothing served until the hung one was stopped. Then they served their old history,
and it exited with 70 at every start: "leader b lacks committed entry 13 of group 0".

**Cause.** `Trust` asked only whether every server was reachable. The replica then gave up all that it had lost, whoever had it, and from then on passed over any server out of reach.
So the same could follow if the third had answered, and died before it had given the entries back.

**Fix.** A replica gives up only what lies beyond the best log, and only while its poll waits for that reason and every listed server that is not lost has answered.
It goes on missing the rest, so its disk counts as old until it has caught up, and it excuses nobody. The command is refused while such a poll is unanswered.

**Tests.** `OldDisksTest.noLossIsAcceptedWhile…` (two) and `entriesThatAServerHasShown…`. [The model](../restart-rule.md#marks-that-prove-a-loss) breaks the old rule and not the new.

**Cost.** A server that hangs must be restarted, or stopped and declared lost, before a loss is accepted. No format changes.
