# Outliving the servers

## The problems

Servers were replaced one at a time, at new addresses. Workers knew only the URLs that they began with, so a healthy cluster had none. Of a name's addresses only the first was used.
And with two dead servers still listed, the directory grew to five voters, so the third death stopped it.

## The list travels with the connection

A frame, or a header in JSON, and only to a valid token. A call for it would need polling by 40,000 workers, and a field in the workers' stream would do nothing for clients.

A learned address may lie behind NAT, where it is silent or somebody else's. Trying each in turn would cost a client a second, and a worker 6 s of its lease.

- **Clients** greet learned addresses in the background after a failure, and send calls only to those that answered with a list, which proves that they know the token.
- **Workers** keep one connection, since a lost server's 13,000 workers must not each begin nine handshakes. A round tries the given URLs and one learned one. Until a worker has reached a server at its own URL, that try gets 2 s, in place of a backoff.
- **A name's addresses** are tried inside the connection, which sends no call until it is greeted. Racing TCP connections would pick a frozen server, whose kernel still accepts.

Two things were wrong at first, and `faults/test_gone_back.py` now holds both on real processes.

- **The Python client learned nothing.** It greeted with `GET /v1/fleet`, which its test's scripted server answered, and a real one refuses with 405 and no list. It now asks for a job that cannot exist, and the list comes with refusals too.
- **The latest list replaced the last.** A copy from before growth listed only itself, so its worker, a Python client and the command forgot the real servers for good. Numbering the lists would not help across a restore. Callers now keep earlier lists as spares,
  and a server that was found out sends idle workers away.

A client that makes no call while every server that it knows is replaced learns nothing. A DNS name covers that.

Behind a balancer with TLS and no health check, with the servers' own addresses out of reach, each server was frozen in turn for 33 s. The worker kept its lease. But 3 of 9 new commands gave up, and Python waited 30 s.
So clients now dial a given URL a second time. That can still land on the frozen server, which only the balancer's health check prevents.

## Replaced servers

Sizing the directory by the servers that answer would let silence shrink five voters to three. So the directory notes that a silent server's partitions have all been rebuilt. Such a server makes no group grow, and keeps any place that it has.
Fronts leave it out too: they hold grants while they hear no more than half of the members, which three dead servers of six would have made permanent.

Probes moved a test's timing, which showed that `remove --lost` was answered before any server had it on disk. It now waits for that.

## When a worker moves

A worker talks to one server, picked at random. It moves to another when the connection breaks, when the server is silent
for 4 s (or a quarter of the lease, if that is less), or when two renewals in a row are not confirmed: three, or half a lease, if the server says that it is busy. A slow or stopping server sends it away. There it sends again
whatever was not answered. A new worker gives its first server only 0.7 s. A worker stops a job only when a server says that
the lease is lost or the job cancelled.

A worker holds checkpoints back while its server is overloaded, or their queue is [over its share](../docs/jobs.md#heavy-checkpoints), and then sends
each job's newest. It never holds back a result, or the last save of a job that is stopping.

A server with 500 workers or more points some of them to emptier servers. A worker follows that at most every two minutes, so their numbers
even out after a restart. One that has reached servers only through NAT or a load balancer stays.
