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
