# t-core-5: a server that returned after `--accept-loss` undid later changes

Found by a tester, a model, who put two of three servers back from old copies while the third was down, accepted the loss, revoked a token and started the third.
The token worked again, a new one was gone, and that server exited at every start.

**Cause.** The absent server held the history that had been given up. It was of the same era, and its directory had a higher version.

**Fix.** A loss is accepted only while every listed server is within reach or declared lost. One that runs gives the entries back, and one that is lost is believed about nothing.
Beginning an era instead would throw away entries that starting a server could save, and would be a new clause of the restart rule.

**Test.** `OldDisksTest.noLossIsAcceptedUntilAnAbsentServerIsDeclaredLost`. The script that showed it now stops at the refusal.

**Cost.** One more command, `remove --lost`, when such a server is gone for good.
