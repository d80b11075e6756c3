# Shedding load before it costs anything

## The problem

Nothing bounded the number of open calls. Under `poll-storm.toml` no job ever ran, nothing was refused, and all three servers died of
`OutOfMemoryError`. Workers shared their event loops with callers, so a harness that polled twice as fast cost 13,609 healthy leases.

## What was built

Connections are sorted by their first bytes, ahead of Armeria. Calls of every protocol then wait, unparsed, in one fair queue for each class.
`docs/architecture.md` has the rest. Armeria's gRPC service is gone: with the body already in our hands it only framed it again.

| Option for deciding when a call may begin | Verdict |
|---|---|
| A fixed limit on calls in progress | Not built. Calls that wait for a dead partition, and long polls, would fill it and shut out the healthy ones |
| Credit that an empty task renews by passing through the server's loops | Built first. It paces a cold or starved server with no tuning |
| That, and a window which a call leaves after 200 ms | Kept. See the third failure below |

## What failed

Each figure is one run, on three servers of 2 cores with TLS.

1. **Answers dwindled as the storm grew.** On separate VMs, 21,000 reads a second were answered of 30,000 offered, 15,000 of 60,000, and 900 of 300,000,
   while submissions took 13 s. A paused socket was supposed to stop that. But Netty keeps the receive buffer that it chose on the accepting thread, so one
   read brought 1,600 calls, and each refusal costs 19 µs against about 65 for an answer. Input now reaches the decoder a kilobyte at a time, and there is
   one refusal for four answers. The same ladder then gave 31,000 answers a second at 60,000 and 25,000 to 30,000 at 300,000.
2. **The backlog outlasted the storm** by over 10 s, since it lay in sockets. An HTTP/2 client that keeps being paused is now told to open fewer calls.
3. **A flood of submissions made everybody wait 1.7 s.** The round was quick, because a partition applies its backlog in slices and lets the empty task pass.
   With a window, the worst p99 was 90 to 320 ms, by the VM.
4. **Pausing until memory was half free** held up any burst of 32 calls whenever one large body was in hand. A test caught it.
5. **A connection could take no more memory than was free.** That refused a renewal behind its own connection's large message. It may now take four times as much.
6. **The small window for floods throttled everyone.** On cold servers in a poll storm, ordinary submitters' backlog counted as a flood, and about 17,000 of their jobs were refused
   once that window was halved. It now applies only to connections that have had 32 calls waiting, and heavy readers stay unread while others' changes wait. That gave 1,146 to 2,672.
   Letting a change wait 4 s in place of 2 gave 519. For their first four seconds, cold servers still take fewer submissions than are offered.
7. **Every page was made at full size,** parsed on the front's loop, and thrown away with its stalled connection. Others' worst p99 was 113 to 210 ms. Sharing a page's size among
   those who wait gave 55 to 110 ms, and passing jobs on unparsed 27 to 98 ms, in three runs each.

## Wrong guesses

- That less credit for reads would leave submissions more room. Half the credit, and a target of 3 ms for a round in place of 20, cost a third of the answers
  and left the p99 where it was. The collector's pauses set it: 22 ms at the median, and over 40 ms at the 90th percentile.
- That a smaller young generation would shorten those. 64 MiB, 128 MiB with a 10 ms goal, and a tenuring threshold of 1 showed nothing that the VMs' own spread did not.

Leaving the window after a fixed 200 ms proved wrong: see [more load, less work](more-load-less-work.md).

## Large requests held the event loops

With 240 callers each submitting 10,000 named jobs, a renewal over HTTP went unanswered for up to 37 s, and one requeue was seen only after 61 s. We suspected the log and the replicas.
A profile showed otherwise: 44% of the samples were on the callers' loops, checking submissions of which 96% were then refused, and the collector paused for 18 s of 45, copying their objects.
An HTTP call needs about five turns of such a loop.

Now a request over 16 KiB waits as bytes, and one thread for each class parses and checks it. One that has waited past its class's limit is refused unparsed.

| Three servers on ten busy cores | Longest gap between renewals | Calls accepted in 50 s |
|---|---|---|
| Before, two runs | 16 s, 10 s | 81, 89 |
| After | 4 s | 227, and orphans were requeued after 30.3 to 31.2 s |

## One signal

Credit, a fixed window and followers all shared one limit of 128 reads on a loop. A call spends most of its time waiting for a beat, so 3,000 reads a second filled it at 43 ms, on a server with processor to spare.

Now `Load` is the one signal, and each class's window is a function of it: wide while work waits under 60 ms (120 for changes), and falling as the square of the delay, to 32 reads and 96 changes.
That needs no state, so it cannot stay shut after a pause. Changes may also [earn more room](cold-start.md#where-a-cold-starts-seconds-go). Credit is gone: a call behind a stuck loop keeps its place, since the round's age counts as delay. Followers have a window of their own, and leave it once they have passed the loops.
A flood's share of changes is what it was, and a connection with 96 in progress counts as one, since in a wide window its calls might never wait.

`release-day-short.toml` at x0.5 on three servers of 2 cores, one run: of 823,387 reads none timed out, and their worst p99 was 82 ms. 42,146 were refused in the cold start, and 133 in the second after a server died.
The election had narrowed the window, and a paused reader was refused after only 125 ms. Its first pause now lasts as long as a read may wait; `LastingOverloadTest` shows that, but the run was not repeated.

## The bounds on memory

| Limit | Past it |
|---|---|
| For each class, a twentieth of the heap (12 to 512 MiB) for open calls | 429, for the connections and tokens that hold most. A worker moves to another server with its jobs |
| A tenth of the heap's size for replies to reads that have not been taken | Pages get shorter, and then 429. A connection that has taken nothing for 5 s is closed |
| A fifth of the heap's size for other replies, such as leases | The slowest connections are closed, and the leases that they had not received run out |
| A tenth of the heap's size for refusals, health checks and the dashboard; a fortieth without a valid token | The connections that hold most are closed |
| 32 settings of queues and pools that have yet to reach every partition | 429. A hold, a release or the brake is always taken |
| 10 KiB and a minute for a request that is no call | 413 or 503 |
| One connection without a valid token for each 128 KiB of heap | The oldest is closed |
| 1,000,000 values in a request, and fewer with a heap under 512 MiB | 413 |
