# gRPC and JSON on bare Netty

## The problem

A release day submits and follows in frames, and reads by gRPC. Under async-profiler, which sees the kernel too, callers' threads took 30% of the servers' CPU at x0.5, and the replicas 26%.
A read by gRPC cost 49 µs more than one in frames. Armeria makes a context, a log and two reactive streams for each call, and Squall already had its own admission, budgets and accepting.
Three classes did little but undo its defaults, and the server had to connect to its own port to find the listening socket.

## Options

| | |
|---|---|
| Netty for the hot calls, and Armeria for the rest | Two servers on one port, and each connection may carry both. Not built |
| **Netty's codecs for all of it** | Built. A `Request` is the same to a call in either version of HTTP |
| Our own HTTP/2 on Netty's frame reader | Netty's streams and flow control are about 2.5% of the CPU. Not worth owning them and their defences |

## What it gained

`bench/campaign/calls.sh`, one run of each in turn, in µs. Frames did not change, and show the noise.

| | Submission: frames | gRPC | JSON | Read: frames | gRPC | JSON |
|---|---|---|---|---|---|---|
| Armeria | 347 | 465 | 493 | 130 | 179 | 192 |
| Netty | 380 | 422 | 402 | 135 | 139 | 146 |

Under `release-day-short.toml` at x0.5 on servers of 2 cores, callers' threads fell from 0.25 to 0.20 cores a server, and their garbage by 28%. The servers lost 23 jars.

## What changed for callers

- An offer to upgrade plain HTTP/1.1 to HTTP/2 is declined, as RFC 9113 allows. Clients that begin in HTTP/2, or choose it in TLS, get it.
- gRPC over HTTP/1.1 gets 505.
- A refused request that goes on arriving is reset after 2 s with NO_ERROR, where it was CANCEL.

Doubled slashes are still collapsed, since a base URL often ends in one. A trailing slash is not dropped: `/v1/sweeps/` with an empty ID would list all sweeps.
