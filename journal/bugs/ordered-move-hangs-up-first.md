# A worker that is ordered to move hangs up before it has another server

Found by the model that ran 130,000 machines on separate hosts. **Open.**

**How it showed.** In [run 16](../nine-servers.md#run-16-and-what-stands-in-the-way), several servers lacked half their cores in the cold start, and healthy machines lost 6,859 leases.
Of three machines that were traced, two had left a working server. They then spent 25 to 30 s on servers that dropped them, or kept them in line for a handshake. No record shows the order itself.

**Cause.** A slow server sends its workers away if the others have room. `Connection.move` then closes the stream, and only afterwards opens another. That breaks the rule that [being slow cancels nothing](../being-slow-cancels-nothing.md).

**What a fix needs.** A worker with leases should send a scout, and leave once that has had a renewal confirmed. The trap is that its own server's confirmations now end the search.
A server that has gone back in time, or lacks the store, must still lose its workers. This has not been tried.

**Test.** `OrderedMoveTest.itKeepsItsStreamWhileNoOtherAnswers` is expected to fail.
