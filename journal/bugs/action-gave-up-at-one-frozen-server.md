# `--cancel-on-exit` cancelled nothing if its server had just frozen

Found by models that tested the clients and the verdicts (clients-9, verdicts-15).

**How it showed.** The command hung for 22 to 28 s, and left its jobs. It had tried one server.

**Cause.** An action, a count or a rerun waited 10 s before it asked a second server, and the command gives up after 10 s.

**Fix.** Such a call pings its server each second, and asks another once a ping goes unanswered, so after 2 s.

**Test.** `FailoverTest.anActionMovesOnFromAServerThatHasFrozenSinceItGreeted`.

**Cost.** A server that pauses for a second has its scans repeated at another.
