# Getting past a silent server

## The problem

No submission may wait over 5 s, even when a server freezes with its sockets open. Nothing fails then: the kernel still
accepts connections and acknowledges bytes. Worse, a healthy server is just as silent while it waits for a frozen leader.

| Option | Why not |
|---|---|
| Keepalive pings | gRPC's shortest interval is 10 s, and a healthy front answers them while the call is stuck. |
| A short deadline, then the next server | It kills large calls that are only slow. At 2 s, a call that meets the stuck front and then the frozen server has used 4 s. |
| gRPC's built-in hedging | It needs one channel over all servers, and we want one connection, to a server that we choose. |

These were reasoned about, not measured.

## The design

After 1 s of silence a call starts a second attempt at another server and keeps the first; the first answer wins. Keys
make the copy harmless. Calls that move megabytes or scan get more patience, unless their connection was never greeted,
which is what a frozen server looks like to a new process.

Servers are kept in a list, and one that lets a call down goes to the back. That remembers a bad server with no timers. A
server that answered other calls meanwhile keeps its place, or one partition's election would push the client onto the
frozen server itself.

Single submissions are batched by a 2 ms timer, not by "send when the last batch is answered", because a batch that is
stuck would then hold up all those behind it.

A refusal is reported as "not saved" only if no earlier attempt of that call has an unknown outcome.

## Measured

One Java 17 process submitted 5,000 single jobs a second for 25 s to three servers, and the one that it used was stopped
with SIGSTOP for about 7 s. The worst wait, from the moment a job was due, was 1,047 ms; in the other seconds it was at
most 46 ms. The servers held exactly the jobs whose IDs were returned.

The price is up to three copies of a call while a cluster takes over a second to answer.

## Under a second

That left a silent leader costing 1.2 to 1.7 s. Each client that called seldom then spent a second of its own finding out, which kept the p99 high for 7 s.

**Elections** now begin after 0.5 s, by both the replica's clock and the control loop's. Lowering the library's timeout would also have made leaders step down sooner, so the replica lets that timeout pass instead.
One voter stands first, and the others 0.2 s later, since a split vote costs up to 0.3 s. Half a second is over twice what TCP takes to resend a pulse.

**A small call is copied as soon as its whole server is silent,** and the client stays with the winner. How soon depends on what the client knows:

| The server last answered | Patience | Why |
|---|---|---|
| Within 1.5 s | 250 ms | A client that calls often meets every pause, and must not copy each |
| Before that | 40 ms | It may have died long ago. Such calls are few, so their copies are too |
| Never, on this connection | 500 ms | A handshake, perhaps in a cold process |

It is never under twice the client's usual latency. Heartbeats on idle connections would spare those 40 ms, but cost every server two messages a second for each client, and Python has no thread for them.
A ping beside each call would tell a dead server from a slow one, but only in Java. Neither was built.

In `bench/healing` with TLS, a server's links were cut at 300 submissions a second (one run). The longest call took 766 ms in Java and 491 ms in Python.
From 2 s on, Java's worst p99 of a second was 97 ms. Python's p99 was 159 ms, before the last mend below.

At x0.25 of `release-day-short.toml`, with no zone lost, on three servers of 2 cores with TLS, the longest submission after a silent death took 765 ms (one run). From 2 s on each second's p99 was 42 to 62 ms,
but for 100 and 103 ms in the sixth and seventh, probably as the dead server's workers moved. The 72 s before, with their cold start, had no false election and named no server. We have not run an hour.

Behind a balancer with no health check, a frozen server cost at most 1.3 s, and from 2 s on the p99 was 31 ms (one run). Those clients could also reach the servers directly.

### What failed

- **Dialling again until a server greets** got past a frozen server behind a load balancer. But on a crowded start every handshake took over a second, and was begun again. Only a spare connection does that now,
  and a client with three URLs opens no spare before it has heard a list.
- **Python took 130 to 190 ms to find out,** not 40 and a call. It had counted its first handshake as usual latency, and made two handshakes with each new server to fetch the same certificate.

## Where connections are scarce

In [run 14](nine-servers.md#the-fourth-round) calls took over half a second for minutes. A client that calls twice a second takes that for a silent server, so nearly every call got a copy, and a copy needs a new connection.
Each full server then took 400 to 590 connections a second, with a quarter of a core, to refuse most and evict others' for the rest. The longest submission, of 12.9 s, had seven tries fail: five at full servers and two at dead ones.

A server that is nearly full already tells quiet clients only which servers are well. The Java client takes that as the sign. It then pings its server in place of the first copy, and keeps waiting while pings are answered, for up to 2 s.

| Option | Why not |
|---|---|
| Ping first on every cluster | A server that is cut off from its peers answers pings. Its callers would leave after 2 s and not 250 ms, even where a connection costs nothing |
| Refuse before the handshake | The caller could not be told why, or when to try again |

The cost is 250 ms more to leave a frozen server, on such a cluster only. In run 15 no server took over 53 connections a second after the first 40 s of the loss, but that run was never slow, so it does not show this change's gain.

## After a long outage

An idle worker's patience grows to 32 s, for the sake of handshakes on starved machines. TCP's own backoff then ran within it. A connection that nobody accepts is now given up after 3.5 s.

Eight idle workers had work again within 1.6 s of the network's return, after 300 s in which their packets were dropped. Before, the last took 11.3 s (one run each).
Where the servers' machines came back first and refused connections for 12 s, both took about 2 s, so our first trial showed nothing.
