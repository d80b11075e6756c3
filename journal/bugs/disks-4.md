# A replica that was known to differ led, and was copied

Found by the models that searched 0.2.0 for bugs.

A follower compared its hash with the leader's and only logged a mismatch, since two cannot tell which is wrong.

Replicas now put their last four hashes in their pulses. One that sees most voters agree on another hash for the same entry is outvoted (`Dissent`). It hands over,
answers nothing, and gives no snapshot or backup. It may still win an election, after the others have had their turn, since it may have the best log: it passes that on
and hands over. The verdict is noted in `identity` and lasts until the copy is replaced, or `cluster trust --accept-loss` overrules it. At first nothing did, and an
outvoted survivor never served again. Nothing is deleted on this evidence.

Reports of mismatches by name were rejected: a replica that replays its log would blame a server for a copy that has since been rebuilt.

Test: `DissentTest`. Cost: about 60 bytes for each busy replica in a pulse.

Left: hashes are of samples, taken while jobs run. Until one shows the difference, and while fewer than a majority can be compared, a wrong copy can answer.
