# Dating a renewal

## The problem

Promise 5 requeues a vanished machine's jobs within 60 s. A proxy that holds messages back can deliver a renewal long after its machine has gone. 0.5.0 compared
each renewal's delay with the quickest on the same stream. A stream's first renewal had nothing to be compared with, and a worker that hears no answer opens one new
stream after another. `LateRenewalsTest.soIsOneWhoseRenewalsWereEachTheFirstOnAStream` took over 60 s at each of its three gaps.

## The options

| Option | Why it won or lost |
|---|---|
| Echo a stamp from this stream, so that a first renewal waits for the server's greeting | It adds a round trip to every failover. Worse, a worker leaves a server that takes over 4 s to answer. Today its renewal still counts when that server gets to it. With this, an overloaded cluster would renew nothing. It was not built |
| The worker's wall clock | One wrong clock would cost a machine all its leases |
| **Echo [the cluster's time](cluster-time.md), counted on by the worker's steady clock** | A stamp from one server means the same at the next, so a failover costs nothing more |

A renewal that is over 20 s old, or dated over 5 s ahead, renews nothing. It is answered as unconfirmed, with the time, and the worker renews again at once. Closing
the stream, as before, would make a whole fleet connect again whenever the servers' clocks are set.

## The cost, and what stays

Each renewal, and each message that answers one, has about eight more bytes. Servers' times may differ by up to 5 s before one is outvoted, which can add that much to
the first renewal after a failover. Plain calls, and workers of 0.5.0, send no such date, so their renewals count from their arrival.
