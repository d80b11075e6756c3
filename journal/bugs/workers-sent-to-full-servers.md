# Workers were sent to full servers, and lost their leases

Found by the rig, in [run 14 at 130,000 machines](../nine-servers.md#the-fourth-round).

**How it showed.** Two healthy machines lost 46 leases, four minutes after a zone had gone. The trace has each leave a working server and then try seven others in 20 s. Four were full, and three were dead and took 3.5 s each. A backoff followed every try.

**Cause.** A server whose partition stalls sends its workers away if it may be cut off, which it took from any server being out of reach. With a zone gone that always holds, and the stall was an overload's. It did not ask whether the others had room.
No record shows the order itself: we infer it from the pause before each machine's first try, which only an order causes. The rule for slow servers did ask about room, but judged the fleet by its own workers. So one that had few filled most of the others to their limit.

**Fix.** A server that reaches a majority sends workers away only if the others have room, and the census counts toward the fleet's size. A worker that holds leases may take a few places that new ones may not. It does not back off after a try that has already cost that long.

**Cost.** On a nearly full cluster, a server that is cut off from one partition keeps workers that have free slots. Callers may have to do with 7 places in 64, and not 8.

**What is left.** A worker still hangs up before it has another server. [Run 16](../nine-servers.md#run-16-and-what-stands-in-the-way) lost leases so in its cold start, where the others had room but were starved.

**Tests.** `NearlyFullServersTest` and the worker's `FailoverTest.andPastFiveThatAcceptNoConnectionAfterTheirOwnHasHungUp` failed without it. `ScarceConnectionsTest` covers the places.
